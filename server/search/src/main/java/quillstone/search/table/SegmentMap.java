package quillstone.search.table;

import org.apache.lucene.util.ArrayUtil;

/**
 * A table's numbers for the documents of one segment, or of one write buffer as it grows. Only the
 * thread that may write the table changes it. A merge reads it meanwhile, and what it misses is
 * added to the table a second time.
 */
final class SegmentMap {
  static final int NONE = -1;

  /** Each number plus one. */
  private volatile int[] numbers = new int[0];

  /** Each document before this one is in the table, or was dead when it was passed. */
  int checked;

  /**
   * The table lacks documents that are live in a view with fewer deletions than this. A segment's
   * deletions only grow, so their count tells older views from newer.
   */
  volatile int minDeletions;

  /** Whether it has any of the segment's documents. */
  boolean isStarted() {
    return numbers.length > 0;
  }

  int get(int local) {
    int[] known = numbers;
    return local < known.length ? known[local] - 1 : NONE;
  }

  void put(int local, int doc) {
    int[] known = numbers;
    if (local >= known.length) {
      known = ArrayUtil.grow(known, local + 1);
      numbers = known;
    }
    known[local] = doc + 1;
  }
}
