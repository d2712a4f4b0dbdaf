package quillstone.index.buffer;

import org.apache.lucene.util.ArrayUtil;

/**
 * Room for many short lists in a few large arrays, so that a collection has no object to copy for
 * each. An <em>address</em> is a page's number above an offset in it. One thread allocates, and
 * others may read an address that it has handed them safely.
 */
final class IntPages {
  private static final int OFFSET_BITS = 19;

  /**
   * With its header such a page just fills a region of the collector, which then never copies it.
   */
  private static final int MAX_SHARED_INTS = (1 << OFFSET_BITS) - 16;

  /** A mapping may have thousands of fields that few documents use. */
  private static final int FIRST_INTS = 64;

  private volatile int[][] pages = new int[0][];
  private int pageCount;
  private int sharedPage;
  private int sharedInts;
  private int usedInts;
  private long heapBytes;

  static int offsetOf(int address) {
    return address & ((1 << OFFSET_BITS) - 1);
  }

  int[] pageOf(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  /** Returns the address of so many ints, which lie in one page. */
  int allocate(int ints) {
    if (usedInts + ints > sharedInts) {
      int nextInts = Math.clamp(2L * sharedInts, FIRST_INTS, MAX_SHARED_INTS);
      if (ints > MAX_SHARED_INTS / 4) {
        return addPage(ints);
      }
      nextInts = Math.max(nextInts, ints);
      sharedPage = addPage(nextInts);
      sharedInts = nextInts;
      usedInts = 0;
    }
    usedInts += ints;
    return sharedPage + usedInts - ints;
  }

  long heapBytes() {
    return heapBytes;
  }

  private int addPage(int ints) {
    if (pageCount == 1 << (Integer.SIZE - OFFSET_BITS)) {
      throw new IllegalStateException("the write buffer is full");
    }
    int[][] grown = ArrayUtil.grow(pages, pageCount + 1);
    grown[pageCount] = new int[ints];
    pages = grown;
    heapBytes += (long) Integer.BYTES * ints;
    return pageCount++ << OFFSET_BITS;
  }
}
