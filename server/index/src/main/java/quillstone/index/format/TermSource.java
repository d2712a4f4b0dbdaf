package quillstone.index.format;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Walks over the terms of a new segment's field in order, with each term's postings in the new
 * order of documents. It skips the terms that only dropped documents hold. What it gives is good
 * until it moves.
 */
interface TermSource extends PositionsWriter.Source {
  boolean next();

  BytesRef term();

  /** How many postings the term has. */
  int size();

  int[] docs();

  /** For a text field. */
  int[] frequencies();

  /** The term's entry in the {@link CarriedField}, if there is one and it keeps the term. */
  default @Nullable TermEntry carriedEntry() {
    return null;
  }

  /** Its positions, of which the finder sees those that are not carried. */
  default PositionsWriter.Source watchedBy(PairFinder finder, int[] docs, int[] counts) {
    return finder.watch(this, docs, counts);
  }
}
