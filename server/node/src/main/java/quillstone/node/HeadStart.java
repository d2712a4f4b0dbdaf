package quillstone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.regex.Pattern;

/**
 * The processor time for which a new node's optimizing compilers come before all other work, while
 * it searches. That work must be done once, and each search before then costs several times as
 * much. A bulk load would only pay for it. The JVM has at most half as many such threads as cores,
 * so the rest still serve. Not thread-safe.
 */
final class HeadStart {
  /** About what the code of loads, writes and searches needs. See journal/warming-up.md. */
  private static final long NANOS = SECONDS.toNanos(75);

  private static final Pattern SEARCHERS = Pattern.compile("index-search|searches-|relay-|warm-up");

  /** In a second. Idle loops take a tenth of it. */
  private static final long LEAST_SEARCHING_NANOS = MILLISECONDS.toNanos(50);

  private long leftNanos;
  private long searchedNanos;
  private boolean searching;

  /** A node of one core has none, since it could serve nothing meanwhile. */
  HeadStart(int cores) {
    leftNanos = cores > 1 ? NANOS : 0;
  }

  static boolean searches(String thread) {
    return SEARCHERS.matcher(thread).lookingAt();
  }

  boolean isSpent() {
    return leftNanos <= 0;
  }

  /** Takes, once a second, how long the live threads that {@link #searches search} have run. */
  void noteSearching(long totalNanos) {
    // It falls when a warm-up's thread ends.
    searching = totalNanos - searchedNanos >= LEAST_SEARCHING_NANOS;
    searchedNanos = totalNanos;
  }

  /** Notes time that a compiler has run, and tells whether it comes first now. */
  boolean spend(long nanos) {
    leftNanos -= nanos;
    return searching && !isSpent();
  }
}
