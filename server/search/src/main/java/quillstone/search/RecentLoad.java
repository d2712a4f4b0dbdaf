package quillstone.search;

import java.util.concurrent.TimeUnit;

/**
 * How many search threads have lately been at work, on average. Guarded by the scheduler's lock.
 */
final class RecentLoad {
  private static final double MEMORY_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(200);

  private double busyThreads;
  private long atNanos;

  RecentLoad(long nowNanos) {
    atNanos = nowNanos;
  }

  void add(long workedNanos, long nowNanos) {
    busyThreads = busyThreads(nowNanos) + (double) workedNanos / MEMORY_NANOS;
    atNanos = nowNanos;
  }

  /** As of the end of the last turn. */
  double lastBusyThreads() {
    return busyThreads;
  }

  double busyThreads(long nowNanos) {
    return busyThreads * Math.exp((double) (atNanos - nowNanos) / MEMORY_NANOS);
  }
}
