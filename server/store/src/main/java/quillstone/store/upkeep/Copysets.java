package quillstone.store.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import quillstone.model.cluster.ShardSet;
import quillstone.store.state.MaskedSource;

/**
 * The sets of a store's shards that are searched together. A large store gives each its own large
 * segments, so that a search binds only those, and a rewrite is short. Small segments are
 * <em>shared</em> by all the sets until they are <em>divided</em>.
 *
 * @param sets none if the store is not divided
 * @param documents how many the store has, up to a full segment for each set
 */
record Copysets(List<ShardSet> sets, long documents) {
  static final Copysets UNDIVIDED = new Copysets(List.of(), 0);

  /** A merge with such a part of the store divides its result. */
  private static final int LARGE_PART = 8;

  /** A smaller part is not worth the rewriting of all the others. */
  private static final int SLIGHT_PART = 128;

  /** A load is divided as it is first merged, if each set gets so many documents of that. */
  private static final int LEAST_PIECE = 1 << 15;

  /** A merge reads its sources' dictionaries once for each, so more sets share segments. */
  private static final int MOST = 4;

  /** With no groups, as at a start, it keeps apart what is so already. */
  static Copysets of(List<ShardSet> groups, List<MaskedSource> segments, MergeLimit limit) {
    long documents = documentsOf(segments);
    List<ShardSet> ordered =
        (groups.isEmpty() ? keptApart(segments) : groups)
            .stream()
                .filter(group -> !group.isEmpty())
                .sorted(Comparator.comparingInt(group -> group.next(0)))
                .toList();
    int count = Math.min(MOST, ordered.size());
    boolean small = documents < 2L * count * LEAST_PIECE && limit.admits(segments);
    return count < 2 || small
        ? UNDIVIDED
        : new Copysets(
            IntStream.range(0, count)
                .mapToObj(
                    i ->
                        ordered.subList(
                            ordered.size() * i / count, ordered.size() * (i + 1) / count))
                .map(some -> ShardSet.unionOf(some, group -> group))
                .toList(),
            Math.min(documents, (long) count * limit.documents()));
  }

  /**
   * The segments that may be merged with each other: those of several sets, and then each set's.
   */
  List<List<MaskedSource>> families(List<MaskedSource> segments) {
    var families = new ArrayList<List<MaskedSource>>();
    families.add(segments.stream().filter(masked -> placeOf(masked.shards()) < 0).toList());
    for (int place = 0; place < sets.size(); place++) {
      int own = place;
      families.add(segments.stream().filter(masked -> placeOf(masked.shards()) == own).toList());
    }
    return families;
  }

  /** The part of the store's searches that read the segment. */
  double shareOf(MaskedSource segment) {
    return placeOf(segment.shards()) < 0 ? 1 : 1.0 / sets.size();
  }

  boolean isLarge(List<MaskedSource> sources) {
    return documentsOf(sources) * LARGE_PART >= documents;
  }

  /** Whether a rewrite of it alone would divide it. */
  boolean divides(MaskedSource segment) {
    return filesOf(List.of(segment)).size() > 1;
  }

  /**
   * The shards of each file that a rewrite of the sources is to write. Those of no set, such as are
   * leaving, go with the first.
   */
  List<ShardSet> filesOf(List<MaskedSource> sources) {
    ShardSet all = ShardSet.unionOf(sources, MaskedSource::shards);
    long count = documentsOf(sources);
    long largest = sources.stream().mapToLong(MaskedSource::keptVersions).max().orElse(0);
    boolean ofALoad = count > 2 * largest && count >= (long) sets.size() * LEAST_PIECE;
    boolean worthIt = count * (sources.size() == 1 ? SLIGHT_PART : LARGE_PART) >= documents;
    if (count == 0 || !(ofALoad || worthIt)) {
      return List.of(all);
    }
    List<ShardSet> later =
        sets.stream().filter(all::intersects).skip(1).map(all::intersect).toList();
    var parts = new ArrayList<>(later);
    parts.addFirst(all.minus(ShardSet.unionOf(later, part -> part)));
    return parts;
  }

  private static List<ShardSet> keptApart(List<MaskedSource> segments) {
    long least = Math.max(LEAST_PIECE, documentsOf(segments) / LARGE_PART);
    List<ShardSet> sets =
        segments.stream()
            .filter(masked -> masked.hasIndex() && masked.keptVersions() >= least)
            .map(MaskedSource::shards)
            .distinct()
            .toList();
    int shards = sets.stream().mapToInt(ShardSet::size).sum();
    return ShardSet.unionOf(sets, set -> set).size() == shards ? sets : List.of();
  }

  private static long documentsOf(List<MaskedSource> segments) {
    return segments.stream()
        .filter(MaskedSource::hasIndex)
        .mapToLong(MaskedSource::keptVersions)
        .sum();
  }

  /** That of the one set which has any of the shards, or -1. */
  private int placeOf(ShardSet shards) {
    int[] places =
        IntStream.range(0, sets.size()).filter(i -> sets.get(i).intersects(shards)).toArray();
    return places.length == 1 ? places[0] : -1;
  }
}
