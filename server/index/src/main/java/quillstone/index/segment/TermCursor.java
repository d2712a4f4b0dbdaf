package quillstone.index.segment;

import org.apache.lucene.util.BytesRef;

/** Walks over some terms of a field. Owned by one thread. */
public interface TermCursor {
  /** Moves to the next term, which at first is the first. False if there is none. */
  boolean next();

  /** Good until the cursor moves. */
  BytesRef term();

  Postings postings();
}
