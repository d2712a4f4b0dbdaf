package quillstone.index.segment;

/** Where a term of a text field stands in its documents. Owned by one thread. */
public interface Positions {
  /** Brings into the cache most of what it takes to read the postings of so many ranks. */
  default void prefetch(int[] ranks, int count) {}

  /** Turns to the posting of this rank, and returns its frequency. */
  int seek(int rank);

  /**
   * Copies the first so many of that posting's positions, which ascend. It is quicker with room for
   * 16 more after them, and may spoil those.
   */
  void read(int count, int[] into, int at);

  /**
   * Of the ascending starts from one index up to another, keeps those that the posting follows at
   * this offset. It moves them to the target, which is no later than the first, and returns where
   * they then end.
   */
  int retain(int[] starts, int from, int to, int offset, int target);
}
