package quillstone.engine.search.facet;

import quillstone.model.search.FacetCounts;

/** Counts one facet in one segment. It reserves the bytes of each bucket before it keeps it. */
interface SegmentCounter {
  /** Counts the first so many documents. */
  void count(int[] docs, int size);

  /** About the heap that it holds. */
  long heapBytes();

  FacetCounts finish();
}
