package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Sets how fast bulks may go while searches come. Priorities alone let a load fill the processors,
 * and its garbage, flushes and merges then make searches and takedowns late. So the rate falls
 * quickly while searches are slow, and rises gently while they are not. Thread-safe.
 */
final class LoadPacer {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);

  /** Fewer searches in a step say too little, and leave the processors to the load. */
  private static final int SEARCHES_TO_JUDGE = 5;

  /** With no step judged for this long, bulks go at full speed. */
  private static final long UNSEARCHED_NANOS = SECONDS.toNanos(2);

  /** A step is bad if more than one search in so many was slow. */
  private static final int SEARCHES_PER_SLOW = 10;

  /** The rate holds steady where one step in 22 is bad. */
  private static final double FALL = 0.5;

  private static final double RISE = 1.033;

  /** After a rest this long the next documents may be far dearer, so the rate starts again. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(300);

  /** It then rises faster, until the first bad step. */
  private static final double FIRST_RISE = 1.1;

  /** So that a load still ends beside searches that are slow for reasons of their own. */
  private static final double LEAST_BYTES_PER_SECOND = 384 << 10;

  /** Well within the shortest patience of a bulk, however large one document is. */
  private static final long LONGEST_REST_NANOS = SECONDS.toNanos(1);

  private double bytesPerSecond = LEAST_BYTES_PER_SECOND;
  private double rise = FIRST_RISE;
  private long busyUntilNanos;
  private long stepNanos;
  private long judgedNanos;
  private int searches;
  private int slowSearches;
  private boolean heldBack;

  LoadPacer(long nowNanos) {
    stepNanos = nowNanos;
    busyUntilNanos = nowNanos;
    judgedNanos = nowNanos - UNSEARCHED_NANOS;
  }

  synchronized void noteSearch(boolean slow, long nowNanos) {
    if (nowNanos - stepNanos >= STEP_NANOS) {
      if (searches >= SEARCHES_TO_JUDGE) {
        boolean bad = slowSearches * SEARCHES_PER_SLOW > searches;
        rise = bad ? RISE : rise;
        double factor = bad ? FALL : heldBack ? rise : 1;
        bytesPerSecond = Math.max(LEAST_BYTES_PER_SECOND, bytesPerSecond * factor);
        judgedNanos = nowNanos;
      }
      stepNanos = nowNanos;
      searches = 0;
      slowSearches = 0;
      heldBack = false;
    }
    searches++;
    slowSearches += slow ? 1 : 0;
  }

  /** A write waits for this pace. A rate that holds nothing back must not rise untried. */
  synchronized void noteHeldBack() {
    heldBack = true;
  }

  synchronized boolean isBesideSearches(long nowNanos) {
    return nowNanos - judgedNanos < UNSEARCHED_NANOS;
  }

  /** How much of one window's time a write of this size takes up. */
  synchronized long nanosFor(int bytes, long nowNanos) {
    if (nowNanos - busyUntilNanos > IDLE_NANOS) {
      bytesPerSecond = LEAST_BYTES_PER_SECOND;
      rise = FIRST_RISE;
    }
    long nanos =
        !isBesideSearches(nowNanos)
            ? 0
            : Math.min(LONGEST_REST_NANOS, (long) (SECONDS.toNanos(1) * (bytes / bytesPerSecond)));
    busyUntilNanos = nowNanos + nanos;
    return nanos;
  }
}
