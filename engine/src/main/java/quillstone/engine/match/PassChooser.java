package quillstone.engine.match;

import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Postings;

/**
 * Picks the pass that lowers the query's bound most for its cost. Costs are in candidates: what it
 * takes to look one document up in another list.
 */
final class PassChooser {
  /** Stands for any greater number of passes. */
  static final int MAX_REPEATS = 1 << 10;

  /** If it takes more, the query has so many clauses that each candidate needs many lookups. */
  private static final int FEW_PASSES = 6;

  private static final int PASS_COST = 60;
  private static final int RANGE_COST = 15;
  private static final double SCAN_COST = 0.05;

  /** A tier that leaves its list to be read as well is preferred only if it gains clearly. */
  private static final double PART_PENALTY = 1.5;

  private final double share;
  private final int ranges;

  @Nullable PostingsMatcher driver;
  @Nullable Postings source;

  /** About how many lookups the chosen pass takes. */
  double work;

  private double least;

  /** The searched documents are this share of the segment, and lie in so many ranges. */
  PassChooser(double share, int ranges) {
    this.share = share;
    this.ranges = ranges;
  }

  /** Whether reading across the gaps between the ranges costs less than seeking each range. */
  boolean readsAcrossGaps(Postings list) {
    return list.size() / 2 < ranges * RANGE_COST;
  }

  void reset() {
    driver = null;
    least = Double.POSITIVE_INFINITY;
  }

  /**
   * Weighs a pass.
   *
   * @param candidates about how many of the list's postings have a high enough impact
   * @param passes how many passes like it would take the bound below the bar
   * @param whole whether nothing is left of the clause after it
   */
  void consider(
      PostingsMatcher clause, Postings list, int candidates, double passes, boolean whole) {
    double seeks = Math.min(list.size() / 2, ranges * RANGE_COST);
    double own = PASS_COST + seeks + share * (candidates + SCAN_COST * list.size());
    double cost = own * passes * (whole ? 1 : PART_PENALTY);
    if (cost < least) {
      least = cost;
      driver = clause;
      source = list;
      work = own * (whole ? passes * Math.max(1, passes / FEW_PASSES) : 1);
    }
  }
}
