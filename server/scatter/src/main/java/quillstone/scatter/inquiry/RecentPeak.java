package quillstone.scatter.inquiry;

/** The highest of some values, each of which counts for one to two periods. Not thread-safe. */
final class RecentPeak {
  private final long periodNanos;
  private long startNanos;
  private long current;
  private long previous;

  RecentPeak(long periodNanos, long nowNanos) {
    this.periodNanos = periodNanos;
    startNanos = nowNanos;
  }

  /** Adds a value, and returns the highest that still counts. */
  long with(long value, long nowNanos) {
    long periods = (nowNanos - startNanos) / periodNanos;
    if (periods > 0) {
      startNanos += periods * periodNanos;
      previous = periods == 1 ? current : 0;
      current = 0;
    }
    current = Math.max(current, value);
    return Math.max(current, previous);
  }
}
