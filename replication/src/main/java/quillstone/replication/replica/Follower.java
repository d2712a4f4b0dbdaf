package quillstone.replication.replica;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.Conversation.Purpose;

/**
 * Follows one serving peer's log: often while writes arrive, seldom when idle, at once if urged.
 */
final class Follower {
  /** How many periods an idle follower lets pass. */
  private static final int IDLE_PERIODS = 30;

  private final Local local;
  private final Scope scope;
  private final NodeId peer;
  private final Proofs proofs;
  private final Runnable onProgress;
  private @Nullable Pull pull;
  private Loop.@Nullable Timer timer;
  private ShardSet caughtUp = ShardSet.EMPTY;
  private boolean urged;
  private boolean idle;

  Follower(Local local, Scope scope, NodeId peer, Proofs proofs, Runnable onProgress) {
    this.local = local;
    this.scope = scope;
    this.peer = peer;
    this.proofs = proofs;
    this.onProgress = onProgress;
    pullAfter(0);
  }

  /** Sees to it that a pull begins after this call, as soon as one can. */
  void urge() {
    if (!urged) {
      urged = true;
      if (pull == null) {
        pullAfter(0);
      } else {
        pull.conversation().hurry();
      }
    }
  }

  /** Notes that writes are arriving. */
  void wake() {
    if (idle) {
      pullAfter(local.settings.followNanos());
    }
  }

  void close() {
    if (pull != null) {
      pull.conversation().close();
    }
    if (timer != null) {
      timer.cancel();
    }
  }

  private void pullAfter(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    idle = delayNanos > local.settings.followNanos();
    timer = local.loop.schedule(delayNanos, this::pull);
  }

  private void pull() {
    Purpose purpose = urged ? Purpose.CATCH_UP : Purpose.BACKGROUND;
    urged = false;
    idle = false;
    long latestQuery = proofs.latestQuery();
    pull = new Pull(local, scope, peer, purpose, result -> pulled(latestQuery, result));
    pull.start(caughtUp);
  }

  private void pulled(long latestQuery, Pull.Result result) {
    pull = null;
    caughtUp = caughtUp.union(result.caughtUp());
    boolean complete = caughtUp.equals(scope.shards());
    if (complete) {
      caughtUp = ShardSet.EMPTY;
    }
    if (urged || !complete) {
      pullAfter(0);
    } else {
      pullAfter(local.settings.followNanos() * (result.anyNews() ? 1 : IDLE_PERIODS));
    }
    proofs.provenByPeer(result.withServingPeer(), latestQuery);
    onProgress.run();
  }
}
