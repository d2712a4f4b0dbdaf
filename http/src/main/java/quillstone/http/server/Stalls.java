package quillstone.http.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The longest that a request has lately waited to be read. Guarded by the {@link Door}'s lock. */
final class Stalls {
  /** A longer stall was a pause of the whole process, which says nothing of the next. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(100);

  /** A stall is forgotten at 2 ms a second. */
  private static final int FADES_BY = 500;

  private long worstNanos;
  private long seenNanos;

  void note(long waitedNanos, long nowNanos) {
    if (waitedNanos < LONGEST_NANOS && waitedNanos > recentNanos(nowNanos)) {
      worstNanos = waitedNanos;
      seenNanos = nowNanos;
    }
  }

  long recentNanos(long nowNanos) {
    return worstNanos == 0 ? 0 : Math.max(0, worstNanos - (nowNanos - seenNanos) / FADES_BY);
  }
}
