package quillstone.engine.segment;

/** Where a term of a text field stands in its documents. Owned by one thread. */
public interface Positions {
  /** Turns to the posting of this rank, and returns its frequency. */
  int seek(int rank);

  /** One of that posting's positions, which ascend. */
  int at(int index);
}
