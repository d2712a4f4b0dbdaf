package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Tells lasting overload from a hiccup, by the share of searches refused. Not thread-safe. */
final class Strain {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** A period is bad if more than one search in so many was refused. */
  private static final int SEARCHES_PER_REFUSAL = 10;

  /** Each bad period is two steps up, and each other one step down. */
  private static final int STEPS = 7;

  private long periodNanos;
  private int searches;
  private int refusals;
  private int step;
  private long refusedNanos;

  Strain(long nowNanos) {
    periodNanos = nowNanos;
    refusedNanos = nowNanos - PERIOD_NANOS;
  }

  void note(boolean refused, long nowNanos) {
    advance(nowNanos);
    refusedNanos = refused ? nowNanos : refusedNanos;
    searches++;
    refusals += refused ? 1 : 0;
  }

  /** From 0, while few are refused, to 1. */
  double level(long nowNanos) {
    advance(nowNanos);
    return Math.min(1, (step + (isBad() ? 2 : 0)) / (double) STEPS);
  }

  /** Whether even one was refused in the last 100 ms. */
  boolean hasRefusedAny(long nowNanos) {
    return nowNanos - refusedNanos < PERIOD_NANOS;
  }

  boolean hasJustRefused(long nowNanos) {
    advance(nowNanos);
    return step > 0 || isBad();
  }

  /** One burst can spoil two periods, and so is never overload. */
  boolean isOverload(long nowNanos) {
    advance(nowNanos);
    return step > 4;
  }

  private boolean isBad() {
    return refusals * SEARCHES_PER_REFUSAL > searches;
  }

  private void advance(long nowNanos) {
    long periods = (nowNanos - periodNanos) / PERIOD_NANOS;
    if (periods > 0) {
      int bad = isBad() ? 1 : 0;
      step = Math.clamp(step + 2L * bad - (periods - bad), 0, STEPS);
      periodNanos += periods * PERIOD_NANOS;
      searches = 0;
      refusals = 0;
    }
  }
}
