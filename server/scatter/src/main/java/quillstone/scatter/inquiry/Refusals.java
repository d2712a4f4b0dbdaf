package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How many searches a coordinator has lately refused. Not thread-safe. */
final class Refusals {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);
  private static final long RECENT_NANOS = MILLISECONDS.toNanos(200);
  private static final double MEMORY_NANOS = MILLISECONDS.toNanos(1_000);

  /** A paused replica leaves two thirds of its copyset's capacity, and for a second at most. */
  private static final double OVERLOAD_SHARE = 0.3;

  private long periodNanos;
  private int served;
  private int refused;
  private long refusedNanos;

  /** Each period counts alike, so that a flood is forgotten as soon as a trickle. */
  private double share;

  Refusals(long nowNanos) {
    periodNanos = nowNanos;
    refusedNanos = nowNanos - RECENT_NANOS;
  }

  void note(boolean isRefused, long nowNanos) {
    long gapNanos = nowNanos - periodNanos;
    if (gapNanos >= PERIOD_NANOS) {
      share *= Math.max(0, 1 - (double) gapNanos / MEMORY_NANOS);
      share += PERIOD_NANOS / MEMORY_NANOS * refused / Math.max(1, served + refused);
      periodNanos = nowNanos;
      served = 0;
      refused = 0;
    }
    served += isRefused ? 0 : 1;
    refused += isRefused ? 1 : 0;
    refusedNanos = isRefused ? nowNanos : refusedNanos;
  }

  /** Whether far more has been offered than can be served, and still is. */
  boolean showOverload(long nowNanos) {
    return share > OVERLOAD_SHARE && areRecent(nowNanos);
  }

  boolean areRecent(long nowNanos) {
    return nowNanos - refusedNanos < RECENT_NANOS;
  }
}
