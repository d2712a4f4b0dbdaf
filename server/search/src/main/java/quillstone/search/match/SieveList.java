package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;

/** One step of a {@link Sieve}: a list of postings or a set, and what it adds to a candidate. */
final class SieveList {
  final Matcher leaf;

  /** Null for a set, which gives no candidates of its own. */
  final @Nullable Postings postings;

  /** Steps go in this order. */
  final int size;

  /** A bit for each required clause that a document satisfies by being in it. */
  final int clauses;

  /** A posting with a lower impact counts as absent. */
  final int minImpact;

  /** It gives a posting this weight times x / (1 + x), where x is the density times the factor. */
  final float weight;

  final float densityFactor;

  // After this step: the most that a candidate can still gain, and the required clauses that it
  // must have satisfied.
  float rest;
  int closed;

  /** The list that carries a term's or a phrase's score. */
  SieveList(PostingsMatcher leaf, Postings postings, int minImpact, int clauses) {
    this(
        leaf,
        postings,
        postings.size(),
        clauses,
        minImpact,
        leaf.bm25.weight,
        leaf.addsParts ? Float.POSITIVE_INFINITY : leaf.bm25.densityFactor);
  }

  private SieveList(
      Matcher leaf,
      @Nullable Postings postings,
      int size,
      int clauses,
      int minImpact,
      float weight,
      float densityFactor) {
    this.leaf = leaf;
    this.postings = postings;
    this.size = size;
    this.clauses = clauses;
    this.minImpact = minImpact;
    this.weight = weight;
    this.densityFactor = densityFactor;
  }

  /** Another part of a required phrase. */
  static SieveList unscored(Matcher leaf, Postings postings, int minImpact, int clauses) {
    return new SieveList(leaf, postings, postings.size(), clauses, minImpact, 0, 1);
  }

  static SieveList of(DocSetMatcher set, int clauses) {
    return new SieveList(
        set,
        null,
        Integer.MAX_VALUE,
        clauses,
        ImpactScale.MIN,
        set.maxScore,
        Float.POSITIVE_INFINITY);
  }
}
