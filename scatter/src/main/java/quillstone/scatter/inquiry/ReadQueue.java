package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Judges the searches that wait in the coordinator's sockets, which no window can count. The queue
 * that a stall leaves shrinks, and is served. One that grows is refused. Not thread-safe.
 */
final class ReadQueue {
  /** A shorter wait than this, or than a tenth of the timeout, is no queue. */
  private static final long HARMLESS_NANOS = MILLISECONDS.toNanos(25);

  /** A queue gets this long to shrink. */
  private static final long TRIAL_NANOS = MILLISECONDS.toNanos(60);

  private boolean queued;
  private long sinceNanos;
  private long firstWaitNanos;

  /** Whether to refuse a search that has waited so long to be read, for the sake of later ones. */
  boolean isBehind(long waitedNanos, long timeoutNanos, boolean overload, long nowNanos) {
    if (waitedNanos <= Math.max(HARMLESS_NANOS, timeoutNanos / 10)) {
      queued &= waitedNanos > HARMLESS_NANOS;
      return false;
    }
    if (!queued) {
      queued = true;
      sinceNanos = nowNanos;
      firstWaitNanos = waitedNanos;
    }
    long allowedNanos = Math.clamp(firstWaitNanos, timeoutNanos / 3, 2 * timeoutNanos / 3);
    return overload || (nowNanos - sinceNanos > TRIAL_NANOS && waitedNanos > allowedNanos);
  }
}
