package quillstone.replication.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/** Decides how long to wait for a third replica once two have replied. */
final class Grace {
  /** However slow the first two were, a write must have time left for its mark. */
  private static final int MAX_GRACES = 32;

  /** A node that misses one grace may just have been unlucky. */
  private static final int MISSES_OF_THE_SILENT = 3;

  /**
   * On a full machine nine marks in ten are overtaken by the reply, and each still costs several ms
   * of processor time and keeps the replica from searches. So a node gets this many times the grace
   * unless its last mark was quicker than it was.
   */
  private static final double PATIENCE = 2.5;

  private final Loop loop;
  private final long graceNanos;
  private final Map<NodeId, Integer> missesInARow = new HashMap<>();
  private final Set<NodeId> slowerThanMarks = new HashSet<>();

  Grace(Loop loop, long graceNanos) {
    this.loop = loop;
    this.graceNanos = graceNanos;
  }

  /** Runs the task once waiting for the seat's reply is no longer worth while. */
  Loop.Timer after(Seat third, long askedNanos, Runnable task) {
    return after(third, askedNanos, 0, task);
  }

  /** The same, where a mark would cost so much that a live replica gets {@code leastNanos}. */
  Loop.Timer after(Seat third, long askedNanos, long leastNanos, Runnable task) {
    boolean silent = missesInARow.getOrDefault(third.node(), 0) >= MISSES_OF_THE_SILENT;
    long ownNanos =
        slowerThanMarks.contains(third.node()) ? graceNanos : (long) (PATIENCE * graceNanos);
    long usualNanos = Math.min(ownNanos + loop.nanos() - askedNanos, MAX_GRACES * graceNanos);
    long waitNanos = silent || !third.serving() ? 0 : Math.max(leastNanos, usualNanos);
    return loop.schedule(
        waitNanos,
        () -> {
          missesInARow.merge(third.node(), 1, (a, b) -> Math.min(a + b, MISSES_OF_THE_SILENT));
          task.run();
        });
  }

  /** Notes which came first: a mark against the node, or its reply. */
  void raced(NodeId node, boolean markWon) {
    if (markWon) {
      slowerThanMarks.add(node);
    } else {
      slowerThanMarks.remove(node);
    }
  }

  /** The node has stored something, if perhaps too late, or says that it is about to. */
  void keptUp(NodeId node) {
    missesInARow.remove(node);
  }
}
