package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces the rounds of a busy event loop, so that each serves several requests. Beside searches a
 * loop that wakes for every request finds its code and data gone from the caches, which costs more
 * than the request itself. It reads no clock. Owned by its event loop.
 */
final class RoundPacer {
  /** Higher, and the median would be slow to come down for quick requests. */
  private static final double MAX_MEDIAN_NANOS = 24_000_000;

  /**
   * A request waits half of the spacing on its way in, and half on its way out. So this is the most
   * that pacing adds to the median while cores are idle, and takes from a client that waits for
   * each answer.
   */
  private static final double SHARE_OF_LATENCY = 0.125;

  /** Once cores are short, a client gains more from the time that is saved than it loses. */
  private static final double SHARE_WHEN_FULL = 0.45;

  // The share grows from the one to the other between these loads.
  private static final double BUSY_LOAD = 0.65;
  private static final double FULL_LOAD = 0.85;

  /** With fewer requests in a round than this, nothing is gained. */
  private static final double LEAST_BATCH = 1.5;

  private static final int GAPS_IN_MEAN = 128;
  private static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(1_000);
  private static final double NUDGE = 1.02;

  /** A median that starts from here, or sinks to it, can still climb soon. */
  private static final double LEAST_NANOS = 100_000;

  private double medianNanos = LEAST_NANOS;
  private double meanGapNanos = (double) MAX_GAP_NANOS / GAPS_IN_MEAN;
  private long answeredNanos;

  RoundPacer(long nowNanos) {
    answeredNanos = nowNanos;
  }

  void answered(long tookNanos, long nowNanos) {
    double nudged = tookNanos > medianNanos ? medianNanos * NUDGE : medianNanos / NUDGE;
    medianNanos = Math.clamp(nudged, LEAST_NANOS, MAX_MEDIAN_NANOS);
    double gapNanos = Math.min(nowNanos - answeredNanos, MAX_GAP_NANOS);
    meanGapNanos += (gapNanos - meanGapNanos) / GAPS_IN_MEAN;
    answeredNanos = nowNanos;
  }

  /**
   * The least time from the start of one round to that of the next, or 0.
   *
   * @param load the share of the machine's cores that is in use
   */
  long spacingNanos(double load) {
    double fullness = Math.clamp((load - BUSY_LOAD) / (FULL_LOAD - BUSY_LOAD), 0, 1);
    double share = SHARE_OF_LATENCY + fullness * (SHARE_WHEN_FULL - SHARE_OF_LATENCY);
    double spacingNanos = share * medianNanos;
    return spacingNanos < LEAST_BATCH * meanGapNanos ? 0 : (long) spacingNanos;
  }
}
