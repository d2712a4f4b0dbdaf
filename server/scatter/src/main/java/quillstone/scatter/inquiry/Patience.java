package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a search may wait in one queue. That is nearly all of its time, but it shrinks for as
 * long as the queue stands. What a burst or a stall leaves drains faster, and is served. Not
 * thread-safe.
 */
final class Patience {
  /** A search with more than the usual time may wait that much longer. */
  private static final double USUAL_NANOS = MILLISECONDS.toNanos(250);

  // How fast it falls and rises, against the clock.
  private static final double FALL = 0.75;
  private static final double RISE = 0.25;

  /** A queue that has not been seen for this long is gone, and the rise is far faster. */
  private static final long GONE_NANOS = MILLISECONDS.toNanos(5);

  private static final double RISE_ONCE_GONE = 2;

  /** A longer gap between two searches was a stall itself, and not its queue. */
  private static final long LONGEST_FALL_NANOS = MILLISECONDS.toNanos(5);

  private final long leastNanos;
  private double allowedNanos = USUAL_NANOS;
  private long lastNanos;
  private long lastQueuedNanos;

  /**
   * @param leastNanos a shorter wait is no queue
   */
  Patience(long leastNanos, long nowNanos) {
    this.leastNanos = leastNanos;
    lastQueuedNanos = nowNanos;
    lastNanos = nowNanos;
  }

  /** Notes a search's wait, and gives whether to refuse it for the sake of later ones. */
  boolean isExceeded(long waitNanos, long timeoutNanos, long nowNanos) {
    long gapNanos = nowNanos - lastNanos;
    lastNanos = nowNanos;
    long queuedNanos = waitNanos > leastNanos ? Math.min(gapNanos, waitNanos) : 0;
    lastQueuedNanos = waitNanos > leastNanos ? nowNanos : lastQueuedNanos;
    double rise = nowNanos - lastQueuedNanos > GONE_NANOS ? RISE_ONCE_GONE : RISE;
    allowedNanos +=
        rise * (gapNanos - queuedNanos) - FALL * Math.min(queuedNanos, LONGEST_FALL_NANOS);
    allowedNanos = Math.clamp(allowedNanos, (double) leastNanos, USUAL_NANOS);
    return waitNanos > allowedNanos * Math.max(1, timeoutNanos / USUAL_NANOS);
  }
}
