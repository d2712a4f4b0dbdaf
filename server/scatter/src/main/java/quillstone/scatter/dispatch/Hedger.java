package quillstone.scatter.dispatch;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import quillstone.model.cluster.ShardSet;
import quillstone.scatter.message.Level;

/**
 * Finds the attempts that will not come in time, queues their shards again, and blames the peers
 * that were slow where a fellow was not.
 */
final class Hedger {
  /** An attempt is overdue once it has taken this many times as long as its gather's others. */
  private static final int PACES = 2;

  private final ShardRouter router;
  private final Counter hedgesRefused;
  private final Counter silences;

  Hedger(ShardRouter router, MeterRegistry meters) {
    this.router = router;
    hedgesRefused = meters.counter("quillstone.search.hedges.refused");
    silences = meters.counter("quillstone.search.silences");
  }

  /** After its review, queues again all that a silent peer owes, or a live one is overdue with. */
  void repeatOverdue(Peer peer, long tick, long nowNanos) {
    boolean silent = peer.isSilent(nowNanos);
    boolean rerouted = false;
    for (Call call : peer.calls()) {
      for (Attempt attempt : call.open()) {
        if (!attempt.unrepeated.intersects(attempt.pending)) {
          continue;
        }
        if (silent) {
          reroute(attempt, nowNanos);
          rerouted = true;
        } else {
          judge(attempt, call, tick, nowNanos);
        }
      }
    }
    if (rerouted) {
      silences.increment();
    }
  }

  /** Gives up on an attempt whose peer is silent, or never got it. */
  void reroute(Attempt attempt, long nowNanos) {
    ShardSet shards = attempt.unbacked();
    attempt.unrepeated = ShardSet.EMPTY;
    if (attempt.gather.wants(shards)) {
      attempt.gather.noteFailure(attempt.peer, shards, false, nowNanos);
      router.enqueue(attempt.gather, shards, Reason.REROUTE, attempt.peer.level() == Level.RELAY);
    }
  }

  /** Hears of a gather's first answer. An attempt that a scout has outrun was slow, not costly. */
  void blameOutrun(Gather gather, ShardSet answered, long nowNanos) {
    for (Attempt attempt : gather.hedges().attempts()) {
      if (attempt.pending.intersects(answered)) {
        divide(attempt, attempt.pending, (queue, slow) -> blame(attempt, queue, slow, nowNanos));
      }
    }
  }

  private void judge(Attempt attempt, Call call, long tick, long nowNanos) {
    long ageNanos = nowNanos - call.sentNanos();
    Gather gather = attempt.gather;
    if (gather.hasAnswer() && (attempt.repeated || ageNanos > Peer.PATIENCE_NANOS)) {
      strandIfStuck(attempt, tick, nowNanos);
    }
    if (gather.isOver()) {
      return;
    }
    if (attempt.repeated && attempt.isQueued() && ageNanos > Peer.PATIENCE_NANOS) {
      attempt.peer.missedHedge();
    }
    if (attempt.peer.level() == Level.RELAY) {
      // It hedges slow leaves for itself, so only its own links and loop count against it.
      if (ageNanos > Peer.PATIENCE_NANOS && attempt.peer.lags(nowNanos)) {
        hedge(attempt, /* blame= */ true, _ -> true, nowNanos);
      } else if (ageNanos > Peer.PATIENCE_NANOS && attempt.peer.outlook(nowNanos).unreached() > 0) {
        hedge(
            attempt, /* blame= */ true, queue -> queue.hasNearer(attempt.peer, nowNanos), nowNanos);
      }
    } else if (gather.hasAnswer() && isBehindOthers(attempt, ageNanos)) {
      hedge(attempt, /* blame= */ true, _ -> true, nowNanos);
    } else if (!gather.hasAnswer() && gather.hedges().isScoutDue(attempt, ageNanos)) {
      int before = attempt.unbacked().size();
      hedge(
          attempt,
          /* blame= */ false,
          queue -> queue.findQuicker(attempt.peer, call.id(), nowNanos),
          nowNanos);
      int scouted = before - attempt.unbacked().size();
      if (scouted > 0) {
        gather.hedges().noteScout(call.id(), scouted);
      }
    }
  }

  /** A gather that waits only for stuck copysets must not keep other queries from starting. */
  private void strandIfStuck(Attempt attempt, long tick, long nowNanos) {
    if (attempt.peer.isStuck(nowNanos)) {
      divide(
          attempt,
          attempt.unbacked(),
          (queue, shards) -> {
            if (queue.isStuck(nowNanos)) {
              attempt.gather.strand(shards, /* mayRecover= */ true, tick);
            }
          });
    }
  }

  /**
   * A shard is compared with the same task's other shards, never with other tasks. A costly task is
   * slow on every replica, and a hedge would only double it.
   */
  private static boolean isBehindOthers(Attempt attempt, long ageNanos) {
    if (attempt.partlyAnswered) {
      return true;
    }
    long paceNanos = attempt.gather.paceNanos();
    if (attempt.overtaken && paceNanos > 0 && attempt.asked.size() <= Hedges.FEW_SHARDS) {
      // A hedge is small and passes the queue, so it should be far quicker than the others were.
      return ageNanos > (attempt.repeated ? paceNanos / PACES : PACES * paceNanos);
    }
    return ageNanos > Math.max(PACES * paceNanos, Peer.PATIENCE_NANOS);
  }

  /** Leaves out the shards of any queue that has no better peer for them. */
  private void hedge(
      Attempt attempt, boolean blame, Predicate<ShardQueue> hasBetter, long nowNanos) {
    Gather gather = attempt.gather;
    divide(
        attempt,
        attempt.unbacked(),
        (queue, shards) -> {
          if (!hasBetter.test(queue)) {
            return;
          }
          // Where every peer is late none is worse than its fellows, and a hedge would only wait.
          boolean room = queue.hasRoom(nowNanos) || (attempt.partlyAnswered && !queue.isRelayed());
          if (room && blame) {
            blame(attempt, queue, shards, nowNanos);
          }
          if (room && queue.tryHedge(shards)) {
            gather.hedges().add(attempt, shards);
            gather.noteFailure(attempt.peer, shards, false, nowNanos);
            queue.add(gather, shards, Reason.HEDGE);
          } else {
            hedgesRefused.increment();
          }
        });
  }

  private static void blame(Attempt attempt, ShardQueue queue, ShardSet shards, long nowNanos) {
    if (!attempt.blamed.intersects(shards)) {
      attempt.blamed = attempt.blamed.union(shards);
      queue.blame(attempt.peer, shards);
      if (attempt.isQueued()) {
        attempt.peer.satOnWork(nowNanos);
      }
    }
  }

  /** Hands the shards to the action by their queues, at the level of the attempt's peer. */
  private void divide(Attempt attempt, ShardSet shards, BiConsumer<ShardQueue, ShardSet> action) {
    var _ = router.topology().divide(shards, attempt.peer.level() == Level.RELAY, action);
  }
}
