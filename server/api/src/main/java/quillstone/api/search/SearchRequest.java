package quillstone.api.search;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.api.aggregation.SearchAggregations;
import quillstone.http.ApiException;
import quillstone.model.search.Answer;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SearchWeight;

/**
 * A parsed search: what the shards are asked, and how the answer is shown.
 *
 * @param scroll the id that this page of a scroll was asked for with
 * @param unfiltered the client's own query, if an alias's filter has been added to the search's
 * @param parts if it names several indices, the request as each of them reads it. Its own queries
 *     and fields are then of no index: they only say how the answers are joined.
 */
record SearchRequest(
    Search search,
    int from,
    boolean showTotal,
    boolean showsVersions,
    boolean showsRevisions,
    boolean showsShards,
    Sorting sorting,
    SearchAggregations aggregations,
    SearchPolicy policy,
    @Nullable ApiException refusalIfNoMatch,
    @Nullable HitFields fields,
    @Nullable ScrollId scroll,
    @Nullable PitId pit,
    @Nullable Grouping grouping,
    List<InnerHits> topHits,
    @Nullable Query unfiltered,
    List<SearchRequest> parts) {
  /** One with no sort, aggregations or pages. */
  static SearchRequest plain(
      Search search, SearchPolicy policy, @Nullable ApiException refusalIfNoMatch) {
    return new SearchRequest(
        search,
        0,
        true,
        true,
        search.fetch().revisions(),
        true,
        Sorting.NONE,
        SearchAggregations.NONE,
        policy,
        refusalIfNoMatch,
        null,
        null,
        null,
        null,
        List.of(),
        null,
        List.of());
  }

  SearchRequest joining(List<SearchRequest> byIndex) {
    return new SearchRequest(
        search,
        from,
        showTotal,
        showsVersions,
        showsRevisions,
        showsShards,
        sorting,
        aggregations,
        policy,
        refusalIfNoMatch,
        fields,
        scroll,
        pit,
        grouping,
        topHits,
        unfiltered,
        byIndex);
  }

  /** About its heap on all its indices, with the search for one bucket's top hits. */
  long weight() {
    if (!parts.isEmpty()) {
      return parts.stream().mapToLong(SearchRequest::weight).sum();
    }
    long bytes = SearchWeight.of(search) + aggregations.listBytes();
    if (grouping != null) {
      bytes += grouping.innerHits().stream().mapToLong(this::weightOf).sum();
    }
    return topHits.isEmpty() ? bytes : bytes + bucketWeight();
  }

  /** The most that the search for one bucket's top hits adds. */
  long bucketWeight() {
    return parts.isEmpty()
        ? readTopHits().stream().mapToLong(this::weightOf).max().orElse(0)
        : parts.stream().mapToLong(SearchRequest::bucketWeight).sum();
  }

  /** Within filters, one stands many times. */
  private Set<InnerHits> readTopHits() {
    Set<InnerHits> different = Collections.newSetFromMap(new IdentityHashMap<>());
    different.addAll(topHits);
    return different;
  }

  private long weightOf(InnerHits further) {
    return SearchWeight.of(search.query()) + SearchWeight.of(further.fetch());
  }

  InnerHits innerHits(int place) {
    return requireNonNull(grouping).innerHits().get(place);
  }

  /** Throws if the answer shows that the query was not read as it was meant. */
  void requireUnderstood(Answer.Found found) {
    boolean wouldShowAMatch =
        search.countUpTo() > 0 || (search.limit() > 0 && search.after() == null);
    if (refusalIfNoMatch != null
        && wouldShowAMatch
        && found.ranked().total() == 0
        && found.ranked().hits().isEmpty()
        && !found.coverage().partial()) {
      throw refusalIfNoMatch;
    }
  }
}
