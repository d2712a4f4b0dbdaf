package quillstone.postings.segment;

import org.apache.lucene.util.FixedBitSet;

/**
 * The documents of one segment that may meet one condition, each with an impact from 1 to {@link
 * Impacts#MAX}. Dead documents are among them. One search owns it.
 */
public interface Postings {
  /** About how many documents a whole scan yields, with the scan's own work counted alike. */
  int cost();

  int maxImpact();

  /** Starts a scan at this document. */
  void rewind(int from);

  /**
   * Refills the batch with the scan's next documents that are below {@code to} and have at least
   * this impact, which is 1 or more. Returns whether any may remain.
   */
  boolean scan(int to, int minImpact, Batch batch);

  /** Writes the impact of each document of the batch, or 0 for one that is not here. */
  void probe(Batch batch, int[] impacts);

  /** Loads the start of a scan, and returns some of it. See {@link Segment#touchWords}. */
  default int touchStart() {
    return 0;
  }

  /** Loads what a probe of the batch is likely to read, and returns some of it. */
  default int touch(Batch batch) {
    return 0;
  }

  /**
   * The postings of one term. For these, a document that is here does hold the term, and the cost
   * is exactly the number of such documents.
   */
  interface OfTerm extends Postings {
    /** The term's number in the segment's rows. */
    int term();

    /** How many documents hold the term and are not in the set. */
    int countExcept(FixedBitSet dead);
  }
}
