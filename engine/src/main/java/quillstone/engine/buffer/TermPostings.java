package quillstone.engine.buffer;

import java.util.function.IntFunction;
import quillstone.engine.segment.Postings;

/** The postings in one snapshot of a field, by the numbers of their terms. Thread-safe. */
interface TermPostings {
  Postings of(int term);

  /** Gives each document's row. */
  IntFunction<int[]> rows();

  /** Loads the start of a term's postings, and returns some number that depends on it. */
  int touch(int term);
}
