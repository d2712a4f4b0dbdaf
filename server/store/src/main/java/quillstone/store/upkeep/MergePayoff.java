package quillstone.store.upkeep;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import quillstone.store.state.MaskedSource;

/**
 * Whether searches have made a merge worth its cost. Nobody knows how many will come, so it is the
 * rule for renting skis: merge once the separate segments and the dead documents have cost past
 * searches twice what the merge would. So a node with hundreds of searches for each write keeps one
 * or two segments, and one that is mostly written merges no more for this.
 *
 * <p>The costs are µs on standard documents, from journal/segment-sizes.md. Only their ratio
 * matters, and the total cost changes little if that is wrong by half.
 *
 * @param searchesOf how many searches a segment has served
 * @param crowdedOut whether a segment is partly out of memory. Replacing it would then slow
 *     searches for seconds, which no such gain is worth.
 */
record MergePayoff(ToLongFunction<MaskedSource> searchesOf, Predicate<MaskedSource> crowdedOut) {
  /** A merge also costs disk writes, and memory for its result. */
  private static final double MARGIN = 2;

  /** Takes segments of documents, the largest last. */
  boolean pays(List<MaskedSource> bySize) {
    MaskedSource largest = bySize.getLast();
    // Its dead documents came one by one, so on average half of them were there.
    double wasted =
        searchesOf.applyAsLong(largest)
            * (searchCost(largest.file().size()) - searchCost(largest.keptVersions()))
            / 2;
    long documents = largest.keptVersions();
    for (MaskedSource smaller : bySize.subList(0, bySize.size() - 1)) {
      wasted += searchesOf.applyAsLong(smaller) * searchCost(smaller.file().size());
      documents += smaller.keptVersions();
    }
    return wasted >= MARGIN * mergeCost(documents) && !crowdedOut.test(largest);
  }

  /** The more documents a segment has, the greater the share that a search skips. */
  private static double searchCost(long documents) {
    return 2.5 + 0.11 * Math.sqrt((double) documents);
  }

  /** The second part is for the dictionary, and the third for the file and its commit. */
  private static double mergeCost(long documents) {
    return 16.0 * documents + 400 * Math.sqrt((double) documents) + 10_000;
  }
}
