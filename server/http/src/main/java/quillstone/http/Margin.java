package quillstone.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The end of a timeout, which is kept for getting the response out. */
public final class Margin {
  /**
   * Writing most responses takes microseconds. This is for a collection that meets one, which
   * commonly takes 10 to 40 ms, and for the kernel's coarse record of the request's arrival.
   */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(50);

  private Margin() {}

  /** Enough for a stall, but from a tenth to a fifth of the timeout. */
  public static long nanos(long timeoutNanos) {
    return Math.clamp(STALL_NANOS, timeoutNanos / 10, timeoutNanos / 5);
  }
}
