package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Postings;

/** A list that a pass can read: a term's postings or a copy of its best, and the better copies. */
final class Tier {
  /** Going down from a known point of a list, its postings double about every so many impacts. */
  private static final int IMPACTS_PER_DOUBLING = 6;

  final Postings postings;
  final int size;

  /** It has all the term's postings with this impact or more. */
  final int minImpact;

  final @Nullable Tier better;

  /** About so many of its postings have the impact {@link #knownImpact} or more. */
  private final int known;

  private final int knownImpact;

  Tier(Postings postings) {
    this.postings = postings;
    size = postings.size();
    minImpact = postings.minImpact();
    Postings best = postings.best();
    better = best == null ? null : new Tier(best);
    known = better == null ? 2 : better.size;
    knownImpact = better == null ? postings.maxImpact() : better.minImpact;
  }

  /** About how many postings have this impact or more, which no better tier has all of. */
  int estimate(int impact) {
    int doublings = Math.clamp((knownImpact - impact) / IMPACTS_PER_DOUBLING, 0, 30);
    return (int) Math.min(size, (long) known << doublings);
  }
}
