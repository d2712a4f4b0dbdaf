package quillstone.scatter.dispatch;

/**
 * The part of a wait that has lasted. It falls with the wait at once, and rises only as fast as the
 * clock. Among a hundred copysets some always show a wait for a moment, and only one that stands
 * means that a copyset has no time to spare.
 */
final class StandingQueue {
  private long standingNanos;
  private long seenNanos;

  /** Notes the wait of this moment, and returns what stands. */
  long with(long waitNanos, long nowNanos) {
    long sinceNanos = Math.clamp(nowNanos - seenNanos, 0, WaitEstimate.LATE_NANOS);
    seenNanos = nowNanos;
    standingNanos = Math.min(waitNanos, standingNanos + sinceNanos);
    return standingNanos;
  }
}
