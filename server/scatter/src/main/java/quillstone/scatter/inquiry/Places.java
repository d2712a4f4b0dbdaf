package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Counts queries against a limit. One with more than the usual time takes that much less of a
 * place, and may join a queue that is that much longer. Not thread-safe.
 */
final class Places {
  static final double USUAL_NANOS = MILLISECONDS.toNanos(250);

  private int queries;
  private double taken;

  static double sizeOf(long timeoutNanos) {
    return USUAL_NANOS / Math.max(USUAL_NANOS, (double) timeoutNanos);
  }

  int queries() {
    return queries;
  }

  double taken() {
    return taken;
  }

  boolean hasRoom(double limit, long timeoutNanos) {
    return Math.min(taken, queries * sizeOf(timeoutNanos)) < limit;
  }

  void take(long timeoutNanos) {
    queries++;
    taken += sizeOf(timeoutNanos);
  }

  void free(long timeoutNanos) {
    taken = --queries == 0 ? 0 : taken - sizeOf(timeoutNanos);
  }
}
