package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Judges the searches that wait in one thread's sockets, which no window can count. One may have
 * waited for nearly all of its time, but that allowance shrinks for as long as a queue stands. The
 * queue that a stall leaves shrinks faster, and is served. Not thread-safe.
 */
final class ReadQueue {
  // A wait of this length is a queue: while few are refused, and once many are. Both must
  // be longer than a round of a busy socket thread, which rests between them.
  private static final double QUEUE_NANOS = MILLISECONDS.toNanos(50);
  private static final double QUEUE_IN_OVERLOAD_NANOS = MILLISECONDS.toNanos(14);

  // How fast the allowance falls and rises, against the clock.
  private static final double FALL = 0.75;
  private static final double RISE = 0.25;

  /** A thread that has found no queue for this long has caught up, and the rise is far faster. */
  private static final long CAUGHT_UP_NANOS = MILLISECONDS.toNanos(5);

  private static final double RISE_ONCE_CAUGHT_UP = 2;

  /** A longer gap between two searches was the stall itself, and not its queue. */
  private static final long LONGEST_FALL_NANOS = MILLISECONDS.toNanos(5);

  private double allowedNanos = Places.USUAL_NANOS;
  private long lastNanos;
  private long lastQueuedNanos;

  ReadQueue(long nowNanos) {
    lastQueuedNanos = nowNanos;
    lastNanos = nowNanos;
  }

  /**
   * Whether to refuse a search that has waited so long to be read, for the sake of later ones.
   *
   * @param strain from 0, while few are refused, to 1
   */
  boolean isBehind(long waitedNanos, long timeoutNanos, double strain, long nowNanos) {
    double queueNanos = QUEUE_NANOS + (QUEUE_IN_OVERLOAD_NANOS - QUEUE_NANOS) * strain;
    long gapNanos = nowNanos - lastNanos;
    lastNanos = nowNanos;
    long queuedNanos = waitedNanos > queueNanos ? Math.min(gapNanos, waitedNanos) : 0;
    lastQueuedNanos = waitedNanos > queueNanos ? nowNanos : lastQueuedNanos;
    double rise = nowNanos - lastQueuedNanos > CAUGHT_UP_NANOS ? RISE_ONCE_CAUGHT_UP : RISE;
    allowedNanos +=
        rise * (gapNanos - queuedNanos) - FALL * Math.min(queuedNanos, LONGEST_FALL_NANOS);
    allowedNanos = Math.clamp(allowedNanos, queueNanos, Places.USUAL_NANOS);
    return waitedNanos * Places.sizeOf(timeoutNanos) > allowedNanos;
  }
}
