package quillstone.engine.match;

import quillstone.engine.segment.DocWindow;

/**
 * One clause of a query, in one segment. Owned by one thread at a time.
 *
 * <p>A <em>need</em> is the score that the clause must give for a document to be of interest. One
 * of 0 or less asks for every match. It has been lowered by more than any rounding error.
 */
abstract class Matcher {
  static final float NO_MATCH = Float.NEGATIVE_INFINITY;

  /** No document scores more, to the last bit. */
  final float maxScore;

  /** About how many documents match. */
  final long estimate;

  /** Whether {@link #narrow} with no need leaves only matches. */
  final boolean narrowsExactly;

  Matcher(float maxScore, long estimate, boolean narrowsExactly) {
    this.maxScore = maxScore;
    this.estimate = estimate;
    this.narrowsExactly = narrowsExactly;
  }

  /** Removes documents that surely do not match with the need. It reads no positions. */
  abstract void narrow(DocWindow window, double need);

  /**
   * Adds to {@code found} what {@link #narrow} would leave of {@code among}, and perhaps documents
   * that are not among those.
   */
  void collect(DocWindow among, double need, DocWindow found) {
    DocWindow left = found.spareCopyOf(among);
    narrow(left, need);
    found.addAll(left);
  }

  /** Removes exactly the documents that do not match. */
  void retainMatches(DocWindow window) {
    narrow(window, 0);
    if (!narrowsExactly) {
      window.retainIf(this::matches);
    }
  }

  /** Sets the batch's bounds to no less than each document's score. It reads no positions. */
  abstract void bound(DocBatch batch);

  /** The document's score, or {@link #NO_MATCH}. */
  abstract float score(int doc);

  boolean matches(int doc) {
    return score(doc) != NO_MATCH;
  }
}
