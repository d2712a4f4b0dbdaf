package quillstone.search.facet;

import quillstone.model.search.FacetCounts;

/** Counts one facet in one segment. It reserves the bytes of each bucket before it keeps it. */
interface SegmentCounter {
  /** A segment's documents fall into blocks of this many. */
  int BLOCK_DOCS = 4096;

  /** Counts the first so many documents. */
  void count(int[] docs, int size);

  /** Whether it can count a block by the documents that are left out. */
  default boolean knowsBlocks() {
    return false;
  }

  /** Counts all of a whole block but the first so many documents. */
  default void countAllBut(int block, int[] docs, int size) {
    throw new UnsupportedOperationException();
  }

  /** About the heap that it holds. */
  long heapBytes();

  FacetCounts finish();
}
