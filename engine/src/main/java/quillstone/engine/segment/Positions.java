package quillstone.engine.segment;

/** Where a term of a text field stands in its documents. Owned by one thread. */
public interface Positions {
  /** Brings into the cache most of what it takes to read the postings of so many ranks. */
  default void prefetch(int[] ranks, int count) {}

  /** Turns to the posting of this rank, and returns its frequency. */
  int seek(int rank);

  /** One of that posting's positions, which ascend. */
  int at(int index);

  /** Stands for the posting that it has turned to. */
  long mark();

  /** Turns back to a posting, at less cost than {@link #seek}. */
  void reset(long mark);
}
