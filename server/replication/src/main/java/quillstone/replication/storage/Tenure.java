package quillstone.replication.storage;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;

/**
 * The views in which this process has had a shard's seat without a break, and so knows its
 * promises.
 *
 * <p>A <em>break</em> is a view in which any of the shard's seats recovers, other than by a move.
 * It may then lose a write that is not settled. Invariant: two seats know of the latest break, or
 * name a later one. The one that recovers and its source both see it, and a newcomer asks two of
 * the three old members.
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
  private long lastBreak;

  /** The last break that was known as it began to serve. */
  private long unbrokenSince;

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
      noteBreak(view);
    }
    if (!served) {
      unbrokenSince = lastBreak;
    }
    sinceView = Math.min(sinceView, view);
    served = true;
  }

  /** What it knows of earlier views stays true until it serves again. */
  void end() {
    ended = served;
  }

  void noteBreak(long view) {
    lastBreak = Math.max(lastBreak, view);
  }

  /** One that has not served knows of no view without a break, up to the present one. */
  long lastBreak(long presentView) {
    return served ? lastBreak : presentView;
  }

  /**
   * Whether it has served all along since that view, or else took over before the shard had any
   * further break.
   */
  boolean isUnbrokenSince(long view) {
    return served && !ended && unbrokenSince <= view;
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
