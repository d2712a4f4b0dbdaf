package quillstone.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Added;

/**
 * What a client wants to find.
 *
 * @param limit how many of the best hits: from + size
 * @param sort empty for best score first; ties always go to the id with the lower UTF-8 bytes
 * @param after one value for each sort key: only hits strictly after them are wanted
 * @param countUpTo matches must be counted exactly up to this many; 0 asks for no count
 * @param statistics what to score on, so that a page has the scores of the page before it; null for
 *     the collection's own. They hold every one of the {@link ScoredTerms}.
 * @param from so many of the best hits will not be shown, and may come without their text
 * @param slice the only documents to search, or null for all. Other shards count as covered.
 * @param refinement null if the hits are simply the best matches
 * @param sharesCount whether some shards may stop counting at {@link #countLimitIn their share}
 * @param closesLists whether no shard may be sent {@link Query.LaterTerms}
 * @param outdatedBy a shard that has any of these answers {@link Finding.Rejected#OUTDATED}
 */
public record Search(
    Query query,
    int limit,
    List<SortKey> sort,
    @Nullable List<Value> after,
    long countUpTo,
    List<Facet> facets,
    Fetch fetch,
    @Added(1) @Nullable Statistics statistics,
    @Added(2) int from,
    @Added(3) @Nullable Slice slice,
    @Added(4) @Nullable Refinement refinement,
    @Added(20) boolean sharesCount,
    @Added(21) boolean closesLists,
    @Added(22) @Nullable NewFields outdatedBy) {
  /** A part counts so many standard deviations past its share, and then some more. */
  private static final int COUNT_DEVIATIONS = 5;

  private static final int SPARE_COUNT = 16;

  /** A search on the collection's own statistics. */
  public Search(
      Query query,
      int limit,
      List<SortKey> sort,
      @Nullable List<Value> after,
      long countUpTo,
      List<Facet> facets,
      Fetch fetch) {
    this(
        query, limit, sort, after, countUpTo, facets, fetch, null, 0, null, null, false, false,
        null);
  }

  public Search scoredOn(Statistics given) {
    var copy = new Draft(this);
    copy.statistics = given;
    return copy.build();
  }

  public Search shownFrom(int first) {
    var copy = new Draft(this);
    copy.from = first;
    return copy.build();
  }

  public Search paged(@Nullable List<Value> last, int hits) {
    var copy = new Draft(this);
    copy.after = last;
    copy.limit = hits;
    return copy.build();
  }

  public Search matching(Query other) {
    var copy = new Draft(this);
    copy.query = other;
    return copy.build();
  }

  public Search sortedBy(List<SortKey> keys) {
    var copy = new Draft(this);
    copy.sort = keys;
    return copy.build();
  }

  public Search fetching(Fetch text) {
    var copy = new Draft(this);
    copy.fetch = text;
    return copy.build();
  }

  public Search withFacets(List<Facet> others) {
    var copy = new Draft(this);
    copy.facets = others;
    return copy.build();
  }

  /** The same search for only its hits, with no counts. */
  public Search uncounted() {
    var copy = new Draft(this);
    copy.countUpTo = 0;
    copy.facets = List.of();
    return copy.build();
  }

  public Search within(@Nullable Slice part) {
    var copy = new Draft(this);
    copy.slice = part;
    return copy.build();
  }

  /** With a query that matches only its slice's documents, in a collection of so many shards. */
  public Search keptToSlice(int shardCount) {
    return slice == null ? this : matching(slice.narrow(query, shardCount));
  }

  public Search withClosedLists() {
    var copy = new Draft(this);
    copy.closesLists = true;
    return copy.build();
  }

  public Search unlessOutdatedBy(@Nullable NewFields fields) {
    var copy = new Draft(this);
    copy.outdatedBy = fields;
    return copy.build();
  }

  /** Whether it was planned without a field of this mapping that it would have used. */
  public boolean isOutdatedIn(Mapping mapping) {
    return outdatedBy != null && !outdatedBy.in(mapping).isEmpty();
  }

  public Search refinedBy(@Nullable Refinement other) {
    var copy = new Draft(this);
    copy.refinement = other;
    return copy.build();
  }

  /** The same for documents that are chosen already, so that a function may give any of them 0. */
  public Search withForgivingScores() {
    Rescoring rescoring = rescoring();
    return rescoring == null
        ? this
        : refinedBy(new Refinement(postFilter(), collapse(), rescoring.forgiving()));
  }

  public Search sharingCount(boolean shared) {
    var copy = new Draft(this);
    copy.sharesCount = shared;
    return copy.build();
  }

  /**
   * This share of the shards may stop counting once it has more matches. Ids are hashed to shards,
   * so if any part stops, all parts together nearly surely pass {@link #countUpTo}.
   */
  public long countLimitIn(double share) {
    double own = countUpTo * share;
    return sharesCount
        ? Math.min(countUpTo, (long) (own + COUNT_DEVIATIONS * Math.sqrt(own) + SPARE_COUNT))
        : countUpTo;
  }

  /** As much of it as a shard needs, with this query and this text. */
  public Search forShards(Query other, Fetch text) {
    Draft copy = draftForShards();
    copy.query = other;
    copy.fetch = text;
    return copy.build();
  }

  /** A search for only so many of its hits, with no counts and no text. */
  public Search trial(int hits) {
    Draft copy = draftForShards();
    copy.limit = hits;
    copy.countUpTo = 0;
    copy.facets = List.of();
    copy.fetch = Fetch.NOTHING;
    return copy.build();
  }

  /** Without what only the coordinator needs. */
  private Draft draftForShards() {
    var copy = new Draft(this);
    copy.statistics = null;
    copy.from = 0;
    copy.slice = null;
    copy.closesLists = false;
    return copy;
  }

  /** What its hits and its total must match too, but not its facets. */
  public @Nullable Query postFilter() {
    return refinement == null ? null : refinement.filter();
  }

  public @Nullable Collapse collapse() {
    return refinement == null ? null : refinement.collapse();
  }

  public @Nullable Rescoring rescoring() {
    return refinement == null ? null : refinement.rescoring();
  }

  /** The collection's shards that hold nothing which it wants. */
  public ShardSet skipped(ShardSet collection) {
    return slice == null ? ShardSet.EMPTY : collection.minus(slice.of(collection));
  }

  /** Whether some of its hits need text and others do not, which no shard can tell apart. */
  public boolean skipsText() {
    return from > 0 && from < limit && (fetch.source() || !fetch.highlights().isEmpty());
  }

  /** The best hits by score, and nothing more. */
  public static Search top(Query query, int limit, Fetch fetch) {
    return new Search(query, limit, List.of(), null, 0, List.of(), fetch);
  }

  /**
   * If the shards are cut into parts of this share, about 19 times in 20 no part holds more of the
   * best hits than this: 14 of 20 for halves, and 6 for tenths. Ids are hashed to shards, so each
   * part's number is binomial. This is the Cornish-Fisher approximation of its quantile.
   */
  public int likelyWinners(double share) {
    double deviations = 0.4 + Math.sqrt(-2 * StrictMath.log(share));
    double spread = Math.sqrt(limit * share * (1 - share));
    double skew = (deviations * deviations - 1) * (1 - 2 * share) / 6;
    return (int) Math.min(limit, Math.ceil(limit * share + deviations * spread + skew - 0.5));
  }

  /** What to fetch from this share of the shards: a few, as in a hedge, have fewer winners. */
  public Fetch fetchFrom(double share) {
    return fetch.firstHits() >= limit
        ? fetch
        : fetch.ofFirst(Math.min(fetch.firstHits(), likelyWinners(share)));
  }

  /** Whether it wants the best hits by score, and nothing about the other matches. */
  public boolean ranksOnly() {
    return sort.isEmpty() && facets.isEmpty() && countUpTo == 0 && refinement == null;
  }

  /** A copy that is being changed. */
  private static final class Draft {
    Query query;
    int limit;
    List<SortKey> sort;
    @Nullable List<Value> after;
    long countUpTo;
    List<Facet> facets;
    Fetch fetch;
    @Nullable Statistics statistics;
    int from;
    @Nullable Slice slice;
    @Nullable Refinement refinement;
    boolean sharesCount;
    boolean closesLists;
    @Nullable NewFields outdatedBy;

    Draft(Search original) {
      query = original.query;
      limit = original.limit;
      sort = original.sort;
      after = original.after;
      countUpTo = original.countUpTo;
      facets = original.facets;
      fetch = original.fetch;
      statistics = original.statistics;
      from = original.from;
      slice = original.slice;
      refinement = original.refinement;
      sharesCount = original.sharesCount;
      closesLists = original.closesLists;
      outdatedBy = original.outdatedBy;
    }

    Search build() {
      return new Search(
          query,
          limit,
          sort,
          after,
          countUpTo,
          facets,
          fetch,
          statistics,
          from,
          slice,
          refinement,
          sharesCount,
          closesLists,
          outdatedBy);
    }
  }
}
