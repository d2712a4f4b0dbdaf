package quillstone.node;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The processor time for which a new node's optimizing compilers come before all other work. That
 * work must be done once, and each search before then costs several times as much. The JVM has at
 * most half as many such threads as cores, so the rest still serve. Not thread-safe.
 */
final class HeadStart {
  /** About what the code of loads, writes and searches needs. See journal/warming-up.md. */
  private static final long NANOS = SECONDS.toNanos(75);

  private long leftNanos;

  /** A node of one core has none, since it could serve nothing meanwhile. */
  HeadStart(int cores) {
    leftNanos = cores > 1 ? NANOS : 0;
  }

  /** Notes time that a compiler has run, and tells whether any is left. */
  boolean spend(long nanos) {
    leftNanos -= nanos;
    return leftNanos > 0;
  }
}
