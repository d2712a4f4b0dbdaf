package quillstone.scatter.dispatch;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.ShardReply;

/**
 * Follows the calls that are under way: it hands their results to the gathers, and queues again the
 * shards that will not come, or not in time.
 *
 * <p>Invariant: each missing shard waits in a queue, or is {@link Attempt#unbacked} in some call.
 */
final class CallTracker {
  /** An attempt is overdue once it has taken this many times as long as its gather's others. */
  private static final int PACES = 2;

  /** So few may all be slow by chance. More, with no answer for any, are a job that still runs. */
  private static final int FEW_SHARDS = 2;

  private final ShardRouter router;
  private final Counter hedgesRefused;
  private final Counter silences;

  CallTracker(ShardRouter router, MeterRegistry meters) {
    this.router = router;
    hedgesRefused = meters.counter("quillstone.search.hedges.refused");
    silences = meters.counter("quillstone.search.silences");
  }

  /** Returns whether the reply leaves shards to be asked for again. */
  boolean receive(Peer peer, ShardReply reply, long nowNanos) {
    peer.heard(reply, nowNanos);
    boolean more = false;
    for (long id : reply.unknown()) {
      Call lost = peer.call(id);
      if (lost != null) {
        peer.calls().remove(lost);
        lost.attempts().forEach(attempt -> reroute(attempt, peer, nowNanos));
        more = true;
      }
    }
    Call call = peer.call(reply.call());
    int reached = -1;
    int reachedUrgent = -1;
    for (ShardReply.Result result : reply.results()) {
      if (result.finding() instanceof Finding.Ranked) {
        peer.finishedWork();
      }
      if (call != null && result.item() < call.attempts().size()) {
        Attempt attempt = call.attempts().get(result.item());
        more |= take(attempt, result, peer, call, nowNanos);
        if (result.finding() != null && attempt.isUrgent()) {
          reachedUrgent = Math.max(reachedUrgent, result.item());
        } else if (result.finding() != null) {
          reached = Math.max(reached, result.item());
        }
      }
    }
    if (call != null && reachedUrgent >= 0) {
      peer.overtake(call, reachedUrgent, Attempt::isUrgent);
    }
    if (call != null && reached >= 0) {
      peer.overtake(call, reached, _ -> true);
      peer.timed(call, nowNanos);
    }
    return more;
  }

  /** After its review, queues again all that a silent peer owes, or a live one is overdue with. */
  void repeatOverdue(Peer peer, long nowNanos) {
    boolean silent = peer.isSilent(nowNanos);
    boolean rerouted = false;
    for (Call call : peer.calls()) {
      for (Attempt attempt : call.open()) {
        if (!attempt.unrepeated.intersects(attempt.pending)) {
          continue;
        }
        if (silent) {
          reroute(attempt, peer, nowNanos);
          rerouted = true;
        } else if (isOverdue(attempt, peer, nowNanos - call.sentNanos())) {
          hedge(attempt, peer, nowNanos);
        }
      }
    }
    if (rerouted) {
      silences.increment();
    }
  }

  /**
   * A shard is compared with the same task's other shards, never with other tasks. A costly task is
   * slow on every replica, and a hedge would only double it.
   */
  private static boolean isOverdue(Attempt attempt, Peer peer, long ageNanos) {
    if (peer.level() == Level.RELAY) {
      return false; // It hedges for itself.
    }
    if (attempt.partlyAnswered) {
      return true;
    }
    long paceNanos = attempt.gather.paceNanos();
    if (attempt.overtaken && paceNanos > 0 && attempt.asked.size() <= FEW_SHARDS) {
      // A hedge is small and passes the queue, so it should be far quicker than the others were.
      return ageNanos > (attempt.repeated ? paceNanos / PACES : PACES * paceNanos);
    }
    return paceNanos >= 0 && ageNanos > Math.max(PACES * paceNanos, Peer.PATIENCE_NANOS);
  }

  private boolean take(
      Attempt attempt, ShardReply.Result result, Peer peer, Call call, long nowNanos) {
    ShardSet shards = requireNonNullElse(result.shards(), attempt.asked);
    if (shards.isEmpty() || !attempt.pending.containsAll(shards)) {
      return false; // A duplicate.
    }
    attempt.pending = attempt.pending.minus(shards);
    Gather gather = attempt.gather;
    Finding finding = result.finding();
    // A node with no room for a hedge says nothing of the one that has the first attempt.
    if (finding == null || (attempt.repeated && finding.equals(Finding.Rejected.BUSY))) {
      return declined(attempt, shards, peer, nowNanos);
    }
    attempt.partlyAnswered = true;
    if (gather.wants(shards)) {
      var part = new Part(shards, finding, floor(attempt, result));
      if (!gather.accept(part, nowNanos - call.sentNanos())) {
        // The attempt that has answered the rest may still bring these, but it is slow at them.
        router.enqueue(gather, shards.intersect(gather.missing()), Reason.HEDGE, false);
        return true;
      }
    }
    return attempt.isWanted();
  }

  private boolean declined(Attempt attempt, ShardSet shards, Peer peer, long nowNanos) {
    Gather gather = attempt.gather;
    if (!gather.wants(shards)) {
      return false;
    }
    // What a relay declines has no replica that it can ask, which is no fault of the relay's.
    if (peer.level() == Level.LEAF) {
      peer.declined(nowNanos);
    }
    gather.noteFailure(peer, shards, true, nowNanos);
    ShardSet unbacked = shards.intersect(attempt.unrepeated).intersect(gather.missing());
    router.enqueue(gather, unbacked, Reason.REROUTE, false);
    return true;
  }

  private void reroute(Attempt attempt, Peer peer, long nowNanos) {
    ShardSet shards = attempt.unbacked();
    attempt.unrepeated = ShardSet.EMPTY;
    if (attempt.gather.wants(shards)) {
      attempt.gather.noteFailure(peer, shards, false, nowNanos);
      router.enqueue(attempt.gather, shards, Reason.REROUTE, peer.level() == Level.RELAY);
    }
  }

  private void hedge(Attempt attempt, Peer peer, long nowNanos) {
    Gather gather = attempt.gather;
    var _ =
        router
            .topology()
            .divide(
                attempt.unbacked(),
                false,
                (queue, shards) -> {
                  if (!queue.tryHedge(shards, attempt.partlyAnswered, nowNanos)) {
                    hedgesRefused.increment();
                    return;
                  }
                  attempt.unrepeated = attempt.unrepeated.minus(shards);
                  gather.noteFailure(peer, shards, false, nowNanos);
                  queue.add(gather, shards, Reason.HEDGE);
                  if (attempt.isQueued()) {
                    peer.satOnWork(nowNanos);
                  }
                });
  }

  /** The highest floor that the result's shards may have been searched with. */
  private static ScoreFloor floor(Attempt attempt, ShardReply.Result result) {
    return requireNonNullElse(
        result.floor(), requireNonNullElse(attempt.floor, attempt.gather.ownFloor()));
  }
}
