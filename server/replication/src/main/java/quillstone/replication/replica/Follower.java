package quillstone.replication.replica;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.PullSteps.Purpose;

/** Follows one serving peer's log: the more often the more writes arrive, and at once if urged. */
final class Follower {
  /** How many periods an idle follower lets pass. */
  private static final int IDLE_PERIODS = 30;

  /** And one that few writes reach, as on a wide cluster. */
  private static final int QUIET_PERIODS = 25;

  /** And one whose peer is left out, which learns only from the next pull what the last took. */
  private static final int HANDOVER_PERIODS = 5;

  /** An urged pull passes over so many changes about as quickly as over none. */
  private static final int CHANGES_PER_PULL = 192;

  private final ReplicaContext local;
  private final Scope scope;
  private final NodeId peer;
  private final Proofs proofs;

  /** Called as each pull begins. What it gives takes the result. */
  private final Supplier<Consumer<Pull.Result>> onPull;

  private final Runnable onProgress;
  private final PullShardChooser triage;
  private @Nullable Pull pull;
  private Loop.@Nullable Timer timer;
  private ShardSet caughtUp = ShardSet.EMPTY;
  private boolean urged;
  private boolean idle;
  private boolean peerIsLeftOut;

  /** Between pulls while writes arrive. */
  private int periods = 1;

  Follower(
      ReplicaContext local,
      Scope scope,
      NodeId peer,
      Proofs proofs,
      Supplier<Consumer<Pull.Result>> onPull,
      Runnable onProgress) {
    this.local = local;
    this.scope = scope;
    this.peer = peer;
    this.proofs = proofs;
    this.onPull = onPull;
    this.onProgress = onProgress;
    this.triage = new PullShardChooser(scope.shards());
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
      pullAfter(periods);
    }
  }

  void setPeerIsLeftOut(boolean leftOut) {
    peerIsLeftOut = leftOut;
    if (leftOut) {
      wake();
    }
  }

  /** How long the peer has left this follower's question unanswered. */
  long unansweredNanos() {
    return pull == null ? 0 : pull.conversation().unansweredNanos();
  }

  void close() {
    if (pull != null) {
      pull.conversation().close();
    }
    if (timer != null) {
      timer.cancel();
    }
  }

  private void pullAfter(int periodsToWait) {
    if (timer != null) {
      timer.cancel();
    }
    idle = periodsToWait == IDLE_PERIODS;
    timer = local.loop.schedule(periodsToWait * local.settings.followNanos(), this::pull);
  }

  private void pull() {
    Purpose purpose = urged || triage.hasSuspects() ? Purpose.CATCH_UP : Purpose.BACKGROUND;
    urged = false;
    idle = false;
    long latestQuery = proofs.latestQuery();
    Consumer<Pull.Result> onResult = onPull.get();
    var part = new Scope(scope.view(), triage.next());
    pull =
        new Pull(
            local,
            part,
            peer,
            purpose,
            /* roomClaim= */ null,
            result -> {
              onResult.accept(result);
              pulled(latestQuery, result);
            });
    pull.start(caughtUp);
  }

  private void pulled(long latestQuery, Pull.Result result) {
    pull = null;
    caughtUp = caughtUp.union(result.caughtUp());
    triage.pulled(result);
    boolean complete = triage.isAllButStuck(caughtUp);
    if (complete) {
      caughtUp = ShardSet.EMPTY;
    }
    if (urged || !complete || triage.hasSuspects()) {
      pullAfter(0);
    } else if (result.changes() == 0) {
      pullAfter(peerIsLeftOut ? HANDOVER_PERIODS : IDLE_PERIODS);
    } else {
      periods =
          Math.clamp(
              periods * CHANGES_PER_PULL / result.changes(),
              1,
              Math.min(2 * periods, QUIET_PERIODS));
      pullAfter(periods);
    }
    proofs.provenByPeer(peer, result.withServingPeer(), latestQuery);
    onProgress.run();
  }
}
