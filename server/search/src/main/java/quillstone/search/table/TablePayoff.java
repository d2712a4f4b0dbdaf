package quillstone.search.table;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a store's searches save more by a table than its writes cost it. The figures behind the
 * constants are in journal/young-table.md. Owned by one thread at a time.
 */
final class TablePayoff {
  static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);

  /** With its share of the rebuilding, a write costs what so many searches save. */
  private static final int SEARCHES_PER_WRITE = 40;

  /** So many take a few hundredths of a core. They keep a table through a lull in the searches. */
  private static final int FREE_WRITES_PER_SECOND = 100;

  // A store must have so many searches, with no lull so long between them.
  private static final int MIN_SEARCHES = 100;
  private static final long LULL_NANOS = MINUTES.toNanos(10);

  private static final long BUILD_AFTER_NANOS = MILLISECONDS.toNanos(500);
  private static final long DROP_AFTER_NANOS = SECONDS.toNanos(3);

  private long startNanos;
  private long searches;
  private long changes = -1;
  private long searchedNanos;
  private long searchesSinceLull;

  /** For how long a table has paid without a break, or if negative has not. */
  private long paidNanos;

  /**
   * Takes the store's totals so far.
   *
   * @param isSmall whether a table could cover all of it
   */
  void observe(long nowNanos, long allSearches, long allChanges, boolean isSmall) {
    long nanos = nowNanos - startNanos;
    if (changes >= 0 && nanos < WINDOW_NANOS) {
      return;
    }
    long searched = allSearches - searches;
    searchedNanos = searched > 0 ? nowNanos : searchedNanos;
    searchesSinceLull = nowNanos - searchedNanos > LULL_NANOS ? 0 : searchesSinceLull + searched;
    if (changes >= 0) {
      double affordable =
          FREE_WRITES_PER_SECOND * (nanos / 1e9) + (double) searched / SEARCHES_PER_WRITE;
      boolean pays =
          isSmall && searchesSinceLull >= MIN_SEARCHES && allChanges - changes <= affordable;
      paidNanos = pays ? Math.max(0, paidNanos) + nanos : Math.min(0, paidNanos) - nanos;
    }
    startNanos = nowNanos;
    searches = allSearches;
    changes = allChanges;
  }

  boolean isWorthBuilding() {
    return paidNanos >= BUILD_AFTER_NANOS;
  }

  boolean isWorthAppending() {
    return paidNanos > -BUILD_AFTER_NANOS;
  }

  boolean isWorthKeeping() {
    return paidNanos > -DROP_AFTER_NANOS;
  }
}
