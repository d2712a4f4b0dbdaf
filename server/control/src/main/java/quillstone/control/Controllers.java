package quillstone.control;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Loop;

/**
 * The controllers, as one node sees them. Any thread may call it, and no call blocks. Futures
 * complete on the client's own loop, and fail with a {@link java.util.concurrent.TimeoutException}
 * when their time is up.
 */
public interface Controllers {
  /**
   * What became of a command.
   *
   * @param state includes the command's effect, and perhaps later ones
   */
  record Receipt(ShardOutcome outcome, ClusterState state) {}

  /** A state, and further marks that may or may not take effect. */
  record MarksRead(ClusterState state, List<Mark> unapplied) {}

  /** The last state that this node heard of. It may be stale, but it never goes back. */
  ClusterState state();

  /** Calls the watcher on the loop with the state, now and after changes. It may skip states. */
  void watch(Loop loop, Consumer<ClusterState> watcher);

  /** Gives a state that includes every command that took effect before this call. */
  CompletableFuture<ClusterState> read(long timeoutNanos);

  /**
   * Gives every mark and every change of a seat that took effect before this call. Unlike {@link
   * #read}, it need not wait for a leader to settle the last entries of the log.
   */
  default CompletableFuture<MarksRead> readMarks(long timeoutNanos) {
    return read(timeoutNanos).thenApply(state -> new MarksRead(state, List.of()));
  }

  /**
   * Says where this node's durable log ends, so that an older disk can be told at its next start.
   * The controllers record it within about a second.
   */
  void reportLogEnd(LogPosition end);

  /** Names the replicas that this node's writes do not reach, where health is kept. */
  default void reportUnreached(List<NodeId> replicas) {}

  /** The number of this node's data folder, or 0 while the controllers record none. */
  default long folder() {
    return 0;
  }

  /** Sends the command until it is answered. It may take effect twice, or after the timeout. */
  CompletableFuture<Receipt> submit(ShardCommand command, long timeoutNanos);
}
