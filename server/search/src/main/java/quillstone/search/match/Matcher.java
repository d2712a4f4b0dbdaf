package quillstone.search.match;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;

/**
 * One clause of a query, in one segment or in a {@link SegmentGroup}. Owned by one thread at a
 * time.
 *
 * <p>A <em>need</em> is the score that the clause must give for a document to be of interest. One
 * of 0 or less asks for every match. It has been lowered by more than any rounding error.
 *
 * <p>A clause <em>counts</em> for a document if it matches, and neither it nor a clause around it
 * loses to a rival for the best score. Passes keep this true: if a document that can reach the bar
 * is still to be found, no clause that counts for it gives more than its {@link #bound}.
 */
abstract class Matcher {
  static final float NO_MATCH = Float.NEGATIVE_INFINITY;

  /** A need is below the bar by this share of the highest score, which outweighs all rounding. */
  private static final double ROUNDING = 1e-4;

  /** No document scores more, to the last bit. */
  final float maxScore;

  /** About how many documents match. */
  final long estimate;

  /** Whether {@link #narrow} with no need leaves only matches. */
  final boolean narrowsExactly;

  /**
   * It starts as the highest score, and ends as {@link #NO_MATCH}: the clause is <em>spent</em>.
   */
  float bound;

  @Nullable Matcher parent;

  private @Nullable SumPruner pruner;

  Matcher(float maxScore, long estimate, boolean narrowsExactly) {
    this.maxScore = maxScore;
    this.estimate = estimate;
    this.narrowsExactly = narrowsExactly;
    bound = maxScore;
  }

  /** The need of a whole query whose score can be no higher than this, and must reach the bar. */
  static double needOf(float bar, double maxScore) {
    return bar - ROUNDING * maxScore - Float.MIN_VALUE;
  }

  final double needOf(float bar) {
    return needOf(bar, maxScore);
  }

  final boolean isSpent() {
    return bound == NO_MATCH;
  }

  /** Whether all of its matches have its highest score. */
  boolean isConstant() {
    return false;
  }

  /** Whether each of its matches must match this one of its own clauses. */
  boolean requires(Matcher clause) {
    return false;
  }

  /** False if it and a clause around the other compete for the best score. */
  final boolean mayCountWith(Matcher other) {
    if (!(parent instanceof DisMaxMatcher best && best.takesOnlyBest())) {
      return true;
    }
    Matcher around = other;
    while (around != null && !best.equals(around.parent)) {
      around = around.parent;
    }
    return around == null || equals(around);
  }

  /** Removes documents that surely do not match with the need, 64 at a time. */
  abstract void narrow(DocWindow window, double need);

  /** Sets the score of each document of a batch that is not empty, or {@link #NO_MATCH}. */
  abstract void score(DocBatch batch, Precision precision);

  /** The same for one document. It uses the thread's batch. */
  final float score(int doc, Precision precision) {
    DocBatch batch = DocBatch.ofThread();
    batch.docs[0] = doc;
    batch.size = 1;
    score(batch, precision);
    return (float) batch.scores[0];
  }

  /** Adds its score to the batch's, and 1 to the batch's count, for each document that matches. */
  void addScoresTo(DocBatch batch, Precision precision) {
    DocBatch own = batch.spare();
    score(own, precision);
    for (int i = 0; i < batch.size; i++) {
      long bits = Double.doubleToRawLongBits(own.scores[i]);
      batch.scores[i] += Double.longBitsToDouble(bits & ~(bits >> 63));
      batch.counts[i] += (int) (~bits >>> 63);
    }
  }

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
   * Like {@link #narrow}, but it goes on to look at single documents' impacts. With no need it may
   * leave any document. It may take documents out to offer them itself. It is asked of the
   * outermost clause that adds up scores.
   */
  void prune(DocWindow window, Bar bar, int segmentSize) {
    narrow(window, bar.need());
  }

  /** See {@link SumPruner#prune}. */
  final void pruneBySums(DocWindow window, Bar bar, int segmentSize, boolean isNarrowed) {
    if (pruner == null) {
      pruner = new SumPruner(this, segmentSize);
    }
    pruner.prune(window, bar, isNarrowed);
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

  /**
   * Works its bound out from those of its clauses.
   *
   * @param here whether that is for the current segment alone. Otherwise it keeps the result.
   */
  final float findBound(boolean here) {
    float found = isSpent() ? NO_MATCH : combineBounds(here);
    bound = here ? bound : found;
    return found;
  }

  float combineBounds(boolean here) {
    return bound;
  }

  /**
   * Tells the chooser of the passes that could lower its bound, which meets the need.
   *
   * @param repeats spending so many clauses like this one would spend the whole query
   */
  void propose(PassChooser chooser, double need, int repeats) {}

  /** Adds the checks for the documents for which one of its own clauses counts. */
  void addSiblings(Matcher child, CandidateChecks checks) {}

  /** Adds itself as a check, or else its clauses if that says the same. */
  void addTo(CandidateChecks checks, CandidateChecks.Role role) {
    checks.add(this, role);
  }

  /** Checks go in this order, so that the cheap ones that rule most out come first. */
  long checkOrder() {
    return estimate;
  }

  /** Adds to each document's score a bound on its own, and keeps those that then have the least. */
  void check(DocBatch batch, double least, boolean required) {
    DocBatch own = batch.spare();
    score(own, Precision.IMPACTS);
    batch.addScores(own, required ? NO_MATCH : 0);
    batch.retainFrom(least);
  }

  /** Like {@link #score}. Only documents that have been found can lose by a spent clause. */
  final void scoreUnlessSpent(DocBatch batch, Precision precision) {
    if (isSpent()) {
      batch.setScores(NO_MATCH);
    } else {
      score(batch, precision);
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
