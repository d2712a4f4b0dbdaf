package quillstone.replication.replica;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.PullSteps.Purpose;

/**
 * Pulls from one peer until every shard has caught up or is stuck, or the peer stops answering, or
 * there has long been no room for what it has while another source answers.
 */
final class Copying {
  private static final int MAX_ABANDONED = 16;

  private final ReplicaContext local;
  private final Scope scope;
  private final Purpose purpose;
  private final long firstPatienceNanos;
  private final @Nullable ErasureRoomClaim roomClaim;
  private final ArrayDeque<Exchange> abandoned = new ArrayDeque<>();
  private final Map<NodeId, SourcePatience> patiences = new HashMap<>();
  private @Nullable Pull pull;
  private Loop.@Nullable Timer timer;
  private List<NodeId> others = List.of();
  private @Nullable Exchange callToOthers;
  private @Nullable Runnable onEndAfterView;

  Copying(ReplicaContext local, Scope scope, Purpose purpose, long firstPatienceNanos) {
    this.local = local;
    this.scope = scope;
    this.purpose = purpose;
    this.firstPatienceNanos = firstPatienceNanos;
    this.roomClaim = purpose == Purpose.RECOVER ? new ErasureRoomClaim(local, scope) : null;
  }

  /** The peer that is being copied from, or null. */
  @Nullable NodeId source() {
    return pull == null ? null : pull.conversation().peer;
  }

  /** Starts to copy, and in the end names the shards copied: none if the peer fell silent. */
  void from(NodeId peer, Consumer<ShardSet> onEnd) {
    from(peer, List.of(), onEnd);
  }

  /**
   * Also ends, with no shard, if it has long lacked room and one of the other sources answers. What
   * does not fit may be a put that was never acknowledged, and that only this peer has.
   */
  void from(NodeId peer, List<NodeId> otherSources, Consumer<ShardSet> onEndInView) {
    Consumer<ShardSet> onEnd =
        copied -> {
          if (onEndAfterView == null) {
            onEndInView.accept(copied);
          } else {
            local.loop.execute(onEndAfterView);
          }
        };
    others = otherSources;
    pull(peer, new PullShardChooser(scope.shards()), ShardSet.EMPTY, onEnd);
    watch(patiences.computeIfAbsent(peer, _ -> new SourcePatience(firstPatienceNanos)), onEnd);
  }

  /** Whether a copy is under way that can go on. Its end then runs this, and names no shards. */
  boolean outlastView(ShardSet deleted, Runnable onEnd) {
    onEndAfterView = onEnd;
    return pull != null && pull.conversation().doWithout(deleted);
  }

  void stop() {
    abandoned.forEach(Exchange::close);
    abandoned.clear();
    if (pull != null) {
      pull.conversation().close();
    }
    leaveSource();
  }

  private void leaveSource() {
    pull = null;
    if (timer != null) {
      timer.cancel();
    }
    endCall();
    if (roomClaim != null) {
      roomClaim.release();
    }
  }

  private void pull(
      NodeId peer, PullShardChooser triage, ShardSet before, Consumer<ShardSet> onEnd) {
    pull =
        new Pull(
            local,
            new Scope(scope.view(), triage.next()),
            peer,
            purpose,
            roomClaim,
            result -> {
              ShardSet caughtUp = before.union(result.caughtUp());
              triage.pulled(result);
              if (triage.isAllButStuck(caughtUp) || (onEndAfterView != null && result.failed())) {
                stop();
                onEnd.accept(caughtUp);
              } else {
                pull(peer, triage, caughtUp, onEnd);
              }
            });
    pull.start(before);
  }

  private void watch(SourcePatience patience, Consumer<ShardSet> onEnd) {
    if (pull != null && pull.conversation().unansweredNanos() >= patience.nanos()) {
      patience.ranOut();
      if (purpose == Purpose.MOVE) {
        local.sourceProbes.suspect(pull.conversation().peer, local.carried.present(scope));
      }
      abandoned.add(
          pull.conversation().abandon(took -> patience.answeredLate(took, local.loop.nanos())));
      if (abandoned.size() > MAX_ABANDONED) {
        abandoned.removeFirst().close();
      }
      leaveSource();
      onEnd.accept(ShardSet.EMPTY);
    } else if (onEndAfterView != null && pull != null && pull.room().searchesInVain() > 0) {
      // The next duty can look for another source.
      stop();
      onEnd.accept(ShardSet.EMPTY);
    } else {
      timer = local.loop.schedule(firstPatienceNanos / 4, () -> watch(patience, onEnd));
      if (callToOthers == null && !others.isEmpty() && hasLongLackedRoom(patience)) {
        callToOthers =
            local.exchanges.open(
                others, scope, Request.Hello::new, (_, _) -> otherAnswered(patience, onEnd));
      }
    }
  }

  private boolean hasLongLackedRoom(SourcePatience patience) {
    return pull != null && pull.room().searchesInVain() >= patience.searches();
  }

  private void otherAnswered(SourcePatience patience, Consumer<ShardSet> onEnd) {
    endCall();
    if (pull != null && hasLongLackedRoom(patience)) {
      patience.lackedRoom();
      pull.conversation().close();
      leaveSource();
      onEnd.accept(ShardSet.EMPTY);
    }
  }

  private void endCall() {
    if (callToOthers != null) {
      callToOthers.close();
      callToOthers = null;
    }
  }
}
