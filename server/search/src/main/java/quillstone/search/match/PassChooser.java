package quillstone.search.match;

import org.jspecify.annotations.Nullable;

/**
 * Picks the pass that lowers the query's bound most for its cost. Costs are in candidates: what it
 * takes to look one document up in another list.
 */
final class PassChooser {
  /** Stands for any greater number of passes. */
  static final int MAX_REPEATS = 1 << 10;

  private static final int PASS_COST = 50;
  private static final int SEGMENT_COST = 60;
  private static final int RANGE_COST = 15;
  private static final double GAP_COST = 0.5;
  private static final double SCAN_COST = 0.05;

  /** A tier that leaves its list to be read as well is preferred only if it gains clearly. */
  private static final double PART_PENALTY = 1.5;

  @Nullable GroupMatcher driver;

  /** The tier of the driver's lead that the pass reads. Null if it leaves nothing of the driver. */
  @Nullable Tier tier;

  /** About how many lookups the chosen pass takes. */
  double work;

  /** The same for that pass alone, and not those like it. */
  double ownWork;

  private int ranges;
  private double least;

  /** Whether reading across the gaps between the ranges costs less than seeking each range. */
  static boolean readsAcrossGaps(int postings, int candidates, int ranges) {
    return ranges > 1 && costOfGaps(postings, candidates) < ranges * RANGE_COST;
  }

  private static double costOfGaps(int postings, int candidates) {
    return GAP_COST * candidates + SCAN_COST * postings;
  }

  /** Begins a choice among documents that lie in about so many ranges of each segment. */
  void reset(int rangeCount) {
    ranges = rangeCount;
    driver = null;
    least = Double.POSITIVE_INFINITY;
  }

  /**
   * The cost of a pass over so many segments.
   *
   * @param postings the length of the list that it reads in one of them
   * @param candidates about how many of those have a high enough impact
   * @param scale how many postings it reads in all for each of that list
   */
  double cost(int postings, int candidates, double scale, int segments) {
    double seeks = Math.min(costOfGaps(postings, candidates), ranges * RANGE_COST);
    return PASS_COST
        + SEGMENT_COST * segments
        + seeks
        + scale * (candidates + SCAN_COST * postings);
  }

  /** Rules out every pass of this choice. */
  void decline() {
    driver = null;
    least = Double.NEGATIVE_INFINITY;
  }

  /** Weighs a pass, so many of whose like would take the bound below the bar. */
  void consider(GroupMatcher clause, @Nullable Tier part, double cost, double passes) {
    double total = cost * passes * (part == null ? 1 : PART_PENALTY);
    if (total < least) {
      least = total;
      driver = clause;
      tier = part;
      ownWork = cost;
      work = cost * (part == null ? passes : 1);
    }
  }
}
