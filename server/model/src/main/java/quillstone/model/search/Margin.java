package quillstone.model.search;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The end of a timeout, which is kept for getting the response out. See journal/the-margin.md. */
public enum Margin {
  /**
   * Writing most responses takes microseconds. This is for a loop's round, the way to the client,
   * and the kernel's coarse record of the request's arrival.
   */
  LEAN(25, 2),

  /** It also outlasts a collection, which commonly takes 10 to 40 ms. */
  USUAL(50, 2),

  /** For processors that are full. */
  WIDE(Integer.MAX_VALUE, 3);

  private final long wantedNanos;
  private final int mostTenths;

  Margin(int wantedMillis, int mostTenths) {
    this.wantedNanos = MILLISECONDS.toNanos(wantedMillis);
    this.mostTenths = mostTenths;
  }

  /** It is at least a tenth of the timeout. */
  public long nanos(long timeoutNanos) {
    return Math.clamp(wantedNanos, timeoutNanos / 10, timeoutNanos / 10 * mostTenths);
  }
}
