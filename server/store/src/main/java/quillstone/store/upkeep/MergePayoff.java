package quillstone.store.upkeep;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import quillstone.store.state.MaskedSource;

/**
 * Whether searches have made a merge worth its cost. Nobody knows how many will come, so it is the
 * rule for renting skis: merge once the separate segments and the dead documents have cost past
 * searches about what the merge would. So a node with hundreds of searches for each write keeps one
 * or two segments, and one that is mostly written merges no more for this.
 *
 * <p>The costs are µs on standard documents, from journal/few-large-segments.md. Only their ratio
 * matters, and the total cost changes little if that is wrong by half.
 *
 * @param searchesOf how many searches a segment has served
 * @param crowdedOut whether a segment is partly out of memory. Replacing it would then slow
 *     searches for seconds, which no such gain is worth.
 * @param margin the part of the merge's cost that they must have paid
 */
record MergePayoff(
    ToLongFunction<MaskedSource> searchesOf, Predicate<MaskedSource> crowdedOut, double margin) {
  /** Well under 1, since searches are mostly steady, and a merged segment's count starts afresh. */
  static final double USUAL_MARGIN = 0.4;

  /** Takes segments of documents, the largest last. */
  boolean pays(List<MaskedSource> bySize) {
    List<MaskedSource> smaller = bySize.subList(0, bySize.size() - 1);
    return pays(
        bySize.getLast(),
        smaller.stream().mapToDouble(this::wastedOn).sum(),
        smaller.stream().mapToLong(MaskedSource::keptVersions).sum());
  }

  /** For such a part of a shared segment. */
  boolean paysToTakeIn(MaskedSource own, MaskedSource shared, double part) {
    return pays(own, part * wastedOn(shared), (long) (part * shared.keptVersions()));
  }

  /** For a segment that searches read though they want few of its shards. */
  boolean paysToDivide(MaskedSource shared) {
    return pays(shared, wastedOn(shared), 0);
  }

  private boolean pays(MaskedSource largest, double wastedOnOthers, long ofOthers) {
    // Its dead documents came one by one, so on average half of them were there.
    double wastedOnDead =
        searchesOf.applyAsLong(largest)
            * (searchCost(largest.file().size()) - searchCost(largest.keptVersions()))
            / 2;
    return wastedOnDead + wastedOnOthers >= margin * mergeCost(largest.keptVersions(), ofOthers)
        && !crowdedOut.test(largest);
  }

  private double wastedOn(MaskedSource apart) {
    return searchesOf.applyAsLong(apart) * costOfBeingApart(apart.file().size());
  }

  /** The more documents a segment has, the greater the share that a search skips. */
  private static double searchCost(long documents) {
    return 0.11 * Math.sqrt((double) documents);
  }

  /** Mostly that of finding the query's words once more. */
  private static double costOfBeingApart(long documents) {
    return 3 + 0.025 * Math.sqrt((double) documents);
  }

  /**
   * A source that has most of the documents is carried. The root is for the dictionary, and the
   * last part for the file and its commit.
   */
  private static double mergeCost(long ofLargest, long ofOthers) {
    long carried = ofLargest > ofOthers ? ofLargest : 0;
    long all = ofLargest + ofOthers;
    return 14.0 * carried + 24.0 * (all - carried) + 400 * Math.sqrt((double) all) + 10_000;
  }
}
