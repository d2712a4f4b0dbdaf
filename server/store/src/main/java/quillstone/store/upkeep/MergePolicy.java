package quillstone.store.upkeep;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.model.cluster.ShardSet;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.Rewrite;

/**
 * Which segments are worth merging. Files of documents and of tombstones never merge together, nor
 * do those of two {@link Copysets}.
 *
 * @param fanIn how many segments of a size make a merge
 * @param expiredBeforeMillis a segment with text that died before this time must be rewritten
 */
record MergePolicy(
    int fanIn,
    MergeLimit limit,
    MergePayoff payoff,
    Copysets copysets,
    long expiredBeforeMillis,
    long nowMillis) {
  /**
   * While the node is only written. So many flushes make about a million documents, which few loads
   * need to merge again. See journal/load-speed.md.
   */
  static final int LOADING_FAN_IN = 30;

  /**
   * In its place in a store that is divided, where every search pays for the other copysets' part
   * of a flush. Such a merge takes some ten seconds, so the load's end finds few flushes waiting.
   */
  private static final int DIVIDING_FAN_IN = 12;

  /** While it is searched too, when each segment costs every search. */
  static final int SEARCHED_FAN_IN = 4;

  static final int QUIET_FAN_IN = 2;

  /** Smaller segments count as this large: their cost is that of having a segment at all. */
  private static final int FLOOR_VERSIONS = 100;

  /** A long merge leaves a segment out that is so much smaller than its second largest. */
  private static final int SLIGHT = 16;

  /** The share of documents that may be superseded before their space is won back. */
  private static final double MAX_WASTE = 1.0 / 3;

  /** The segments to merge next, or none. A merge that only tidies may borrow no room. */
  List<MaskedSource> choose(List<MaskedSource> segments, MergeRoom room) {
    return ofAnyFamily(
        segments,
        bySize -> {
          List<MaskedSource> chosen = due(bySize, room);
          chosen = chosen.isEmpty() ? peersThatFit(bySize, room) : chosen;
          chosen = chosen.isEmpty() ? room.lendsTo(limit.firstOf(wasteful(bySize))) : chosen;
          chosen = chosen.isEmpty() ? toDivide(bySize, segments, room) : chosen;
          return chosen.isEmpty() ? room.lendsTo(firstOutdated(bySize)) : chosen;
        });
  }

  /** Like {@link #choose}, but only a merge that speeds searches up. */
  List<MaskedSource> choosePeers(List<MaskedSource> segments, MergeRoom room) {
    return ofAnyFamily(segments, bySize -> peersThatFit(bySize, room));
  }

  /** Like {@link #choose}, but only a rewrite for the sake of old text or of the disk. */
  List<MaskedSource> chooseDue(List<MaskedSource> segments, MergeRoom room) {
    return ofAnyFamily(
        segments,
        bySize -> {
          List<MaskedSource> chosen = due(bySize, room);
          return chosen.isEmpty() ? room.lendsTo(limit.firstOf(wasteful(bySize))) : chosen;
        });
  }

  /**
   * What a rewrite that must take one segment had best take: one of the hosts, which must be
   * rewritten too, and all the smaller segments, if it can carry them. None if there is no such
   * host.
   */
  List<MaskedSource> chooseAround(
      MaskedSource due,
      Predicate<MaskedSource> isHost,
      List<MaskedSource> segments,
      MergeRoom room) {
    return ofAnyFamily(
        segments,
        bySize ->
            smallestOf(bySize)
                .map(MergePolicy::withoutSlight)
                .filter(run -> run.contains(due) && due.hasIndex() && isHost.test(run.getLast()))
                // One that is divided by itself is then taken along by each copyset's own.
                .filter(run -> !copysets.divides(run.getLast()))
                .filter(
                    run ->
                        2 * weight(run.getLast())
                            > run.stream().mapToLong(MergePolicy::weight).sum())
                .filter(run -> limit.admits(run) && room.spares(run))
                .findFirst()
                .orElse(List.of()));
  }

  private List<MaskedSource> due(List<MaskedSource> bySize, MergeRoom room) {
    List<MaskedSource> chosen = room.lendsTo(limit.firstOf(expired(bySize)));
    return chosen.isEmpty() ? room.lendsTo(largestToSplit(bySize)) : chosen;
  }

  private List<MaskedSource> ofAnyFamily(
      List<MaskedSource> segments, UnaryOperator<List<MaskedSource>> choice) {
    List<MaskedSource> bySize =
        segments.stream().sorted(Comparator.comparingInt(MaskedSource::keptVersions)).toList();
    List<MaskedSource> documents = bySize.stream().filter(MaskedSource::hasIndex).toList();
    List<MaskedSource> tombstones = bySize.stream().filter(masked -> !masked.hasIndex()).toList();
    return Stream.concat(copysets.families(documents).stream(), Stream.of(tombstones))
        .map(choice)
        .filter(chosen -> !chosen.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<MaskedSource> peersThatFit(List<MaskedSource> bySize, MergeRoom room) {
    List<MaskedSource> peers = peers(bySize);
    return peers.size() > 1 && room.spares(peers) ? peers : earned(bySize, room);
  }

  /** The most of the smallest segments whose merge searches have earned, or else any one alone. */
  private List<MaskedSource> earned(List<MaskedSource> bySize, MergeRoom room) {
    return Stream.concat(smallestOf(bySize), bySize.stream().map(List::of))
        .filter(run -> run.getFirst().hasIndex() && payoff.pays(run))
        .map(MergePolicy::withoutSlight)
        .filter(run -> limit.admits(run) && room.spares(run))
        .findFirst()
        .orElse(List.of());
  }

  /**
   * A shared segment that searches have paid to divide. Unless it is large, they must also have
   * paid for a copyset's own segment to take in its piece.
   */
  private List<MaskedSource> toDivide(
      List<MaskedSource> bySize, List<MaskedSource> all, MergeRoom room) {
    for (MaskedSource shared : bySize.reversed()) {
      List<MaskedSource> alone = List.of(shared);
      if (copysets.divides(shared) && room.sparesToDivide(alone)) {
        boolean paid =
            copysets.isLarge(alone)
                ? payoff.paysToDivide(shared)
                : all.stream()
                    .filter(own -> copysets.shareOf(own) < 1 && copysets.isLarge(List.of(own)))
                    .anyMatch(own -> payoff.paysToTakeIn(own, shared, copysets.shareOf(own)));
        if (paid) {
          return alone;
        }
      }
    }
    return List.of();
  }

  /** The files of documents that a rewrite of these segments is to write. */
  List<Rewrite.Part> partsOf(List<MaskedSource> sources, MergeRoom room) {
    List<ShardSet> sets = copysets.filesOf(sources);
    if (sets.size() > 1 && room.sparesToDivide(sources)) {
      return sets.stream().map(Rewrite.Part::of).toList();
    }
    return sources.stream().anyMatch(limit::splits) ? Rewrite.Part.HALVES : Rewrite.Part.WHOLE;
  }

  /** All the segments, then all but the largest, and so on down to two. */
  private static Stream<List<MaskedSource>> smallestOf(List<MaskedSource> bySize) {
    return IntStream.range(1, bySize.size())
        .mapToObj(i -> bySize.subList(0, bySize.size() + 1 - i));
  }

  /** While it ran, they could not be merged with the next flushes. */
  private static List<MaskedSource> withoutSlight(List<MaskedSource> bySize) {
    if (bySize.size() < 3 || weight(bySize.getLast()) < MergeLimit.SMALL_DOCUMENTS) {
      return bySize;
    }
    long least = weight(bySize.get(bySize.size() - 2)) / SLIGHT;
    return bySize.stream().filter(masked -> weight(masked) >= least).toList();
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
    int least = dividesALoad() ? DIVIDING_FAN_IN : fanIn;
    for (int from = 0; from + least <= open.size(); from++) {
      long smaller = weight(open.get(from));
      int to = from + 1;
      while (to < open.size() && weight(open.get(to)) <= 2 * smaller && !endsRun(open, from, to)) {
        smaller += weight(open.get(to++));
      }
      if (to - from >= least) {
        return limit.firstOf(open.subList(from, to));
      }
    }
    return List.of();
  }

  /**
   * Many flushes are merged by themselves before they join large segments. They then cost searches
   * for seconds and not for minutes, and a load does not rewrite its first documents over and over.
   */
  private boolean endsRun(List<MaskedSource> bySize, int from, int next) {
    boolean leap =
        weight(bySize.get(next))
            > Math.max(MergeLimit.SMALL_DOCUMENTS, 2 * weight(bySize.get(next - 1)));
    return fanIn == LOADING_FAN_IN
        ? leap || (dividesALoad() && next - from == DIVIDING_FAN_IN)
        : leap && next - from >= Math.max(fanIn, SEARCHED_FAN_IN);
  }

  private boolean dividesALoad() {
    return fanIn == LOADING_FAN_IN && !copysets.sets().isEmpty();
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
