package quillstone.store.upkeep;

import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.store.state.MaskedSource;

/**
 * Which segments are worth merging. Files of documents and of tombstones never merge together.
 *
 * @param fanIn how many segments of a size make a merge
 * @param expiredBeforeMillis a segment with text that died before this time must be rewritten
 */
record MergePolicy(
    int fanIn, MergeLimit limit, MergePayoff payoff, long expiredBeforeMillis, long nowMillis) {
  /**
   * While the node is only written: so many flushes make about the largest segment, in one merge.
   */
  static final int LOADING_FAN_IN = 30;

  /** While it is searched too, when each segment costs every search. */
  static final int SEARCHED_FAN_IN = 4;

  static final int QUIET_FAN_IN = 2;

  /** Smaller segments count as this large: their cost is that of having a segment at all. */
  private static final int FLOOR_VERSIONS = 100;

  /** The share of documents that may be superseded before their space is won back. */
  private static final double MAX_WASTE = 1.0 / 3;

  /** The segments to merge next, or none. A merge that only tidies may borrow no room. */
  List<MaskedSource> choose(List<MaskedSource> segments, MergeRoom room) {
    return ofEitherKind(
        segments,
        bySize -> {
          List<MaskedSource> chosen = due(bySize, room);
          chosen = chosen.isEmpty() ? peersThatFit(bySize, room) : chosen;
          chosen = chosen.isEmpty() ? room.lendsTo(limit.firstOf(wasteful(bySize))) : chosen;
          return chosen.isEmpty() ? room.lendsTo(firstOutdated(bySize)) : chosen;
        });
  }

  /** Like {@link #choose}, but only a merge that speeds searches up. */
  List<MaskedSource> choosePeers(List<MaskedSource> segments, MergeRoom room) {
    return ofEitherKind(segments, bySize -> peersThatFit(bySize, room));
  }

  /** Like {@link #choose}, but only a rewrite for the sake of old text or of the disk. */
  List<MaskedSource> chooseDue(List<MaskedSource> segments, MergeRoom room) {
    return ofEitherKind(
        segments,
        bySize -> {
          List<MaskedSource> chosen = due(bySize, room);
          return chosen.isEmpty() ? room.lendsTo(limit.firstOf(wasteful(bySize))) : chosen;
        });
  }

  private List<MaskedSource> due(List<MaskedSource> bySize, MergeRoom room) {
    List<MaskedSource> chosen = room.lendsTo(limit.firstOf(expired(bySize)));
    return chosen.isEmpty() ? room.lendsTo(largestToSplit(bySize)) : chosen;
  }

  private static List<MaskedSource> ofEitherKind(
      List<MaskedSource> segments, UnaryOperator<List<MaskedSource>> choice) {
    for (boolean ofDocuments : List.of(true, false)) {
      List<MaskedSource> chosen =
          choice.apply(
              segments.stream()
                  .filter(masked -> masked.hasIndex() == ofDocuments)
                  .sorted(Comparator.comparingInt(MaskedSource::keptVersions))
                  .toList());
      if (!chosen.isEmpty()) {
        return chosen;
      }
    }
    return List.of();
  }

  private List<MaskedSource> peersThatFit(List<MaskedSource> bySize, MergeRoom room) {
    List<MaskedSource> peers = peers(bySize);
    return peers.size() > 1 && room.spares(peers) ? peers : earned(bySize, room);
  }

  /** The most of the smallest segments whose merge searches have earned, or else any one alone. */
  private List<MaskedSource> earned(List<MaskedSource> bySize, MergeRoom room) {
    return Stream.concat(
            IntStream.range(1, bySize.size())
                .mapToObj(i -> bySize.subList(0, bySize.size() + 1 - i)),
            bySize.stream().map(List::of))
        .filter(run -> run.getFirst().hasIndex() && payoff.pays(run))
        .filter(run -> limit.admits(run) && room.spares(run))
        .findFirst()
        .orElse(List.of());
  }

  /** A time in the future means that the clock has gone back, and then the age is unknown. */
  private List<MaskedSource> expired(List<MaskedSource> bySize) {
    return bySize.stream()
        .filter(masked -> masked.deadSinceMillis() != 0)
        .filter(
            masked ->
                masked.deadSinceMillis() < expiredBeforeMillis
                    || masked.deadSinceMillis() > nowMillis
                    || masked.keptVersions() == 0)
        .toList();
  }

  /** The smallest run of enough segments in which none outweighs the others by far. */
  private List<MaskedSource> peers(List<MaskedSource> bySize) {
    List<MaskedSource> open = bySize.stream().filter(masked -> !limit.isFull(masked)).toList();
    for (int from = 0; from + fanIn <= open.size(); from++) {
      long smaller = weight(open.get(from));
      int to = from + 1;
      while (to < open.size() && weight(open.get(to)) <= 2 * smaller) {
        smaller += weight(open.get(to++));
      }
      if (to - from >= fanIn) {
        return limit.firstOf(open.subList(from, to));
      }
    }
    return List.of();
  }

  private static List<MaskedSource> wasteful(List<MaskedSource> bySize) {
    long all = bySize.stream().mapToLong(masked -> masked.file().size()).sum();
    long dead = bySize.stream().mapToLong(masked -> masked.deletions().count()).sum();
    return dead <= MAX_WASTE * all
        ? List.of()
        : bySize.stream().filter(masked -> 1 - masked.keptShare() > MAX_WASTE / 2).toList();
  }

  private List<MaskedSource> largestToSplit(List<MaskedSource> bySize) {
    return bySize.reversed().stream().filter(limit::splits).limit(1).toList();
  }

  private static List<MaskedSource> firstOutdated(List<MaskedSource> bySize) {
    return bySize.stream().filter(masked -> masked.file().isOutdated()).limit(1).toList();
  }

  private static long weight(MaskedSource masked) {
    return Math.max(FLOOR_VERSIONS, masked.keptVersions());
  }
}
