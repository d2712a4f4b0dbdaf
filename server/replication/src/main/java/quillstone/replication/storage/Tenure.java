package quillstone.replication.storage;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;

/**
 * The views in which this process has had a shard's seat without a break, and so knows its
 * promises.
 */
public final class Tenure {
  private static final long NEVER = Long.MAX_VALUE;

  /** The last member to serve in the seat before, and a view in which it had left. */
  public record Predecessor(NodeId node, long leftBy) {}

  private long sinceView = NEVER;
  private long briefedAt = NEVER;
  private @Nullable Predecessor predecessor;
  private boolean served;
  private boolean ended;
  private boolean first;

  /**
   * The seat is this node's, and does not count yet.
   *
   * @param neverServed whether nobody has served in it, and so nothing is forgotten
   */
  void await(@Nullable Predecessor former, boolean neverServed) {
    first = neverServed;
    sinceView = former == null ? NEVER : former.leftBy;
    briefedAt = NEVER;
    predecessor = former;
    served = false;
    ended = false;
  }

  void serve(long view) {
    if (ended) {
      await(null, /* neverServed= */ false);
    }
    sinceView = Math.min(sinceView, view);
    served = true;
  }

  /** What it knows of earlier views stays true until it serves again. */
  void end() {
    ended = served;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean beganBy(long view) {
    return sinceView <= view;
  }

  /** From this moment on it knows of every rival from before its time that can still win. */
  void brief(long moment) {
    briefedAt = Math.min(briefedAt, moment);
  }

  boolean wasBriefedBy(long moment) {
    return !ended && briefedAt <= moment;
  }

  /** Whether it knew by then of every write that the seat had cleared, and that can still win. */
  boolean knewAllBy(long moment) {
    return (first && !ended) || wasBriefedBy(moment);
  }

  @Nullable Predecessor predecessor() {
    return predecessor;
  }
}
