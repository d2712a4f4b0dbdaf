package quillstone.control;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.control.state.ClusterState;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.ReplicaReport;
import quillstone.model.runtime.Loop;

/**
 * The controllers, as one node sees them. Any thread may call it, and no call blocks. Futures
 * complete on the client's own loop, and fail with a {@link java.util.concurrent.TimeoutException}
 * when their time is up.
 */
public interface Controllers {
  /**
   * The outcome of a command.
   *
   * @param number unique to this command, and above that of every earlier one
   * @param state includes the command's effect, and perhaps later ones
   */
  record Receipt(boolean accepted, long number, ClusterState state) {}

  /** The last state that this node heard of. It may be stale, but it never goes back. */
  ClusterState state();

  /** Calls the watcher on the loop with the state, now and after changes. It may skip states. */
  void watch(Loop loop, Consumer<ClusterState> watcher);

  /** Gives a state that includes every command that took effect before this call. */
  CompletableFuture<ClusterState> read(long timeoutNanos);

  /** Sets what this node's heartbeats say of its replicas. */
  void report(ReplicaReport report);

  /** Asks who is alive, and what each node last reported. Any one controller can answer. */
  CompletableFuture<ClusterStatus> status(long timeoutNanos);
}
