package quillstone.index.buffer;

import java.util.function.IntFunction;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.Postings;

/** The postings in one snapshot of a field, by the numbers of their terms. Thread-safe. */
interface TermPostings {
  Postings of(int term);

  /** Asks for what {@link #of} will read. */
  default void prefetch(int term, Prefetcher prefetcher) {}

  /** Gives each document's row. */
  IntFunction<int[]> rows();

  /** Loads the start of a term's postings, and returns some number that depends on it. */
  int touch(int term);
}
