package quillstone.engine.segment;

/** Where a term of a text field stands in its documents. Owned by one thread. */
public interface Positions {
  /** Turns to the posting of this rank, and returns its frequency. */
  int seek(int rank);

  /** One of that posting's positions, which ascend. */
  int at(int index);

  /**
   * Brings the first positions of the postings with these ranks into the processor's cache. The
   * result means nothing, but the caller must keep it or the loads may be dropped.
   */
  default int touch(int[] ranks, int count) {
    int touched = 0;
    for (int i = 0; i < count; i++) {
      touched += seek(ranks[i]) + at(0);
    }
    return touched;
  }
}
