package quillstone.engine.match;

import java.util.List;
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

  /** Removes documents that surely do not match with the need, 64 at a time. */
  abstract void narrow(DocWindow window, double need);

  /** Sets the score of each document of a batch that is not empty, or {@link #NO_MATCH}. */
  abstract void score(DocBatch batch, Precision precision);

  /**
   * Adds to {@code found} what {@link #narrow} would leave of {@code among}, and perhaps documents
   * that are not among those.
   */
  void collect(DocWindow among, double need, DocWindow found) {
    DocWindow left = found.spareCopyOf(among);
    narrow(left, need);
    found.addAll(left);
  }

  /**
   * Like {@link #narrow} with a need above 0, but it goes on to look at single documents' impacts.
   * It is asked of the outermost clause that adds up scores.
   */
  void prune(DocWindow window, double need, int segmentSize) {
    narrow(window, need);
  }

  /** Removes exactly the documents that do not match. */
  void retainMatches(DocWindow window) {
    narrow(window, 0);
    if (!narrowsExactly) {
      retainScoring(window, Precision.MATCHES, 0);
    }
  }

  /** The clauses whose scores, added up, are no less than this one's. A leaf has none. */
  List<Matcher> addends() {
    return List.of();
  }

  /** Adds a bound on its score to the sum of each document of the window, and perhaps of others. */
  void accumulate(DocWindow among, ScoreSums sums) {
    DocWindow found = among.spareCopyOf(among);
    narrow(found, 0);
    DocBatch batch = DocBatch.ofThread();
    for (batch.start(); batch.takeNext(found); ) {
      score(batch, Precision.IMPACTS);
      batch.retainFrom(0);
      sums.add(batch);
    }
  }

  final void retainScoring(DocWindow window, Precision precision, double least) {
    DocBatch batch = DocBatch.ofThread();
    for (batch.start(); batch.takeNext(window); ) {
      score(batch, precision);
      batch.retainFrom(least);
      batch.addTo(window);
    }
  }
}
