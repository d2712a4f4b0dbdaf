package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces the rounds of a busy event loop, so that each serves several requests. Beside searches a
 * loop that wakes for every request finds its code and data gone from the caches, which costs more
 * than the request itself. It reads no clock. Owned by its event loop.
 */
final class RoundPacer {
  static final long MAX_SPACING_NANOS = MILLISECONDS.toNanos(3);

  /**
   * A request waits half of the spacing on its way in, and half on its way out. So this is the most
   * that pacing adds to the median, and takes from a client that waits for each answer.
   */
  private static final double SHARE_OF_LATENCY = 0.125;

  /** With fewer requests in a round than this, nothing is gained. */
  private static final double LEAST_BATCH = 1.5;

  private static final int GAPS_IN_MEAN = 128;
  private static final double NUDGE = 1.02;

  /** A median that starts from here, or sinks to it, can still climb soon. */
  private static final double LEAST_NANOS = 100_000;

  private double medianNanos = LEAST_NANOS;
  private double meanGapNanos = MAX_SPACING_NANOS;
  private long answeredNanos;

  RoundPacer(long nowNanos) {
    answeredNanos = nowNanos;
  }

  void answered(long tookNanos, long nowNanos) {
    double nudged = tookNanos > medianNanos ? medianNanos * NUDGE : medianNanos / NUDGE;
    // Higher, and it would be slow to come down for quick requests.
    medianNanos = Math.clamp(nudged, LEAST_NANOS, MAX_SPACING_NANOS / SHARE_OF_LATENCY);
    double gapNanos = Math.min(nowNanos - answeredNanos, GAPS_IN_MEAN * MAX_SPACING_NANOS);
    meanGapNanos += (gapNanos - meanGapNanos) / GAPS_IN_MEAN;
    answeredNanos = nowNanos;
  }

  /** The least time from the start of one round to that of the next, or 0. */
  long spacingNanos() {
    double spacingNanos = SHARE_OF_LATENCY * medianNanos;
    return spacingNanos < LEAST_BATCH * meanGapNanos ? 0 : (long) spacingNanos;
  }
}
