package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.Conversation.Purpose;

/** Pulls from one peer until every shard has caught up or is stuck, or the peer stops answering. */
final class Copying {
  private static final long FIRST_PATIENCE_NANOS = MILLISECONDS.toNanos(1500);

  /** Silence alone earns a peer no more than this. */
  private static final long LONGEST_PATIENCE_NANOS = MILLISECONDS.toNanos(24_000);

  private static final int MAX_ABANDONED = 16;

  private final Local local;
  private final Scope scope;
  private final Purpose purpose;
  private final ArrayDeque<Exchange> abandoned = new ArrayDeque<>();
  private long patienceNanos = FIRST_PATIENCE_NANOS;
  private @Nullable Pull pull;
  private Loop.@Nullable Timer timer;

  Copying(Local local, Scope scope, Purpose purpose) {
    this.local = local;
    this.scope = scope;
    this.purpose = purpose;
  }

  /** The peer that is being copied from, or null. */
  @Nullable NodeId source() {
    return pull == null ? null : pull.conversation().peer;
  }

  /** Starts to copy, and in the end names the shards copied: none if the peer fell silent. */
  void from(NodeId peer, Consumer<ShardSet> onEnd) {
    pull(peer, new Triage(scope.shards()), ShardSet.EMPTY, onEnd);
    watch(onEnd);
  }

  void stop() {
    abandoned.forEach(Exchange::close);
    abandoned.clear();
    if (pull != null) {
      pull.conversation().close();
      pull = null;
    }
    if (timer != null) {
      timer.cancel();
    }
  }

  private void pull(NodeId peer, Triage triage, ShardSet before, Consumer<ShardSet> onEnd) {
    pull =
        new Pull(
            local,
            new Scope(scope.view(), triage.next()),
            peer,
            purpose,
            result -> {
              ShardSet caughtUp = before.union(result.caughtUp());
              triage.pulled(result);
              if (triage.isAllButStuck(caughtUp)) {
                stop();
                onEnd.accept(caughtUp);
              } else {
                pull(peer, triage, caughtUp, onEnd);
              }
            });
    pull.start(before);
  }

  private void watch(Consumer<ShardSet> onEnd) {
    if (pull != null && pull.conversation().unansweredNanos() >= patienceNanos) {
      // The peer may just be slow, and the only one, so the next try gets longer.
      patienceNanos = Math.max(patienceNanos, Math.min(2 * patienceNanos, LONGEST_PATIENCE_NANOS));
      if (purpose == Purpose.MOVE) {
        local.sourceProbes.suspect(pull.conversation().peer, scope);
      }
      abandoned.add(pull.conversation().abandon(this::answeredLate));
      if (abandoned.size() > MAX_ABANDONED) {
        abandoned.removeFirst().close();
      }
      pull = null;
      onEnd.accept(ShardSet.EMPTY);
    } else {
      timer = local.loop.schedule(FIRST_PATIENCE_NANOS / 4, () -> watch(onEnd));
    }
  }

  /**
   * The link is slow, but carries the copy. Only its own answers show that: a peer that cannot hear
   * this node may well send it other things. One answer, as after a pause, only doubles the time.
   */
  private void answeredLate(long nanos) {
    if (nanos >= patienceNanos) {
      patienceNanos *= 2;
    }
  }
}
