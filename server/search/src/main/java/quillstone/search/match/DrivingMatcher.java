package quillstone.search.match;

import org.jspecify.annotations.Nullable;

/** A leaf in one segment from which a {@link Pass} can take its candidates. */
abstract class DrivingMatcher extends Matcher {
  DrivingMatcher(float maxScore, long estimate, boolean narrowsExactly) {
    super(maxScore, estimate, narrowsExactly);
  }

  /** The shortest list that has every match in the scope with this impact or more. */
  abstract Tier source(int minImpact, Scope scope);

  /** No document with a lower impact in that list meets the need. */
  abstract int minImpact(double need);

  /** The lowest impact whose bound is above this score. It may be more than the highest. */
  abstract int firstImpactAbove(float score);

  /** Takes postings of that list, and leaves those that may match, each with its bound. */
  abstract void nominate(DocBatch batch);

  /** Promises that, until it is given null, it is asked only about documents of this source. */
  void lookUpIn(@Nullable Tier tier) {}
}
