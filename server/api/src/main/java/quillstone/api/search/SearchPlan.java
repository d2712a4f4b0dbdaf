package quillstone.api.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.query.LikenessSource;
import quillstone.api.query.RegularExpressions;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Collapse;
import quillstone.model.search.Gate;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.SearchWeight;
import quillstone.model.search.Searches;
import quillstone.model.search.SortKey;

/**
 * A request, parsed for the indices that it names. The shards of several are numbered on through
 * them all, in order of name.
 *
 * @param searches runs the request's search on all of them
 * @param notes gives what to add to each hit of the page
 */
record SearchPlan(
    List<Index> indices,
    SearchRequest request,
    Searches searches,
    Function<Hit, HitNotes> notes,
    SkippedSearches skipped) {
  /** Each takes a place in the coordinator's window, and a copy of the query. */
  private static final int MAX_INDICES = 200;

  private static final long MAX_QUERY_BYTES = 16 << 20;

  SearchPlan(List<Index> indices, SearchRequest request, Searches searches) {
    this(indices, request, searches, _ -> HitNotes.NONE, SkippedSearches.NONE);
  }

  static SearchPlan of(
      List<Index> indices,
      Caller caller,
      Gate gate,
      Function<Index, LikenessSource> likenesses,
      Function<SearchParser, SearchRequest> parse) {
    var regexps = new RegularExpressions();
    if (indices.size() == 1) {
      Index only = indices.getFirst();
      SearchRequest request =
          parse.apply(
              new SearchParser(
                  () -> namesOf(only, caller),
                  only.spec().mapping(),
                  only.filter(),
                  only.secret(),
                  regexps,
                  likenesses.apply(only)));
      return new SearchPlan(indices, request, PlaceCheck.around(only.searches(), request, 1));
    }
    if (indices.size() > MAX_INDICES) {
      throw ApiException.badRequest(
          "a search may name at most %d indices, not %d".formatted(MAX_INDICES, indices.size()));
    }
    // A field that one of them maps matches nothing in the others. Any other must pass the rule of
    // each, so that a lenient index never hides a mistyped name from a strict one.
    Iterator<Mapping> unions = MappingUnions.of(indices);
    long clockMillis = System.currentTimeMillis();
    Function<Mapping, SearchRequest> check =
        union ->
            parse.apply(
                new SearchParser(
                    () -> List.of(""),
                    union,
                    union,
                    "",
                    /* secret= */ false,
                    regexps,
                    LikenessSource.NOTHING,
                    clockMillis,
                    null));
    Mapping all = unions.next();
    SearchRequest whole = check.apply(all);
    unions.forEachRemaining(
        union -> {
          var _ = check.apply(union);
        });
    if (whole.search().after() != null
        && whole.scroll() == null
        && whole.search().sort().stream().anyMatch(key -> key.field().equals(SortKey.SCORE))) {
      throw ApiException.badRequest(
          "[search_after] by [_score] needs a single index, whose scores it keeps steady");
    }
    var parts = new ArrayList<JoinedSearches.Part>();
    var requests = new ArrayList<SearchRequest>();
    long bytes = 0;
    for (Index index : indices) {
      SearchRequest own =
          parse.apply(
              new SearchParser(
                  () -> namesOf(index, caller),
                  index.spec().mapping().allowingUnmapped(),
                  all,
                  index.filter(),
                  index.secret(),
                  regexps,
                  likenesses.apply(index),
                  clockMillis,
                  null));
      requireComparable(whole, all, own, index);
      requests.add(own);
      Search search = SharedIds.resume(own.search(), index.name(), own.sorting().placeCursor());
      parts.add(new JoinedSearches.Part(index, search.shownFrom(0)));
      bytes += SearchWeight.of(own.search());
      if (bytes > MAX_QUERY_BYTES) {
        throw ApiException.badRequest("the query is too large for so many indices: name fewer");
      }
    }
    return new SearchPlan(
        indices,
        whole.joining(requests),
        PlaceCheck.around(new JoinedSearches(parts, gate), whole, indices.size()));
  }

  /** Whether a clause on {@code _index} matches would spell out the aliases that a key lacks. */
  private static List<String> namesOf(Index index, Caller caller) {
    Set<String> aliases = index.entry().aliases().keySet();
    return aliases.isEmpty()
        ? List.of(index.name())
        : Stream.concat(
                Stream.of(index.name()),
                aliases.stream().filter(alias -> IndexNames.permits(caller, alias)))
            .toList();
  }

  int shardCount() {
    int count = 0;
    for (Index index : indices) {
      count += index.spec().shardCount();
    }
    return count;
  }

  /** The name of the index that has a shard of the answer. */
  String nameOf(int shard) {
    return indexOf(shard).name();
  }

  Index indexOf(int shard) {
    return indices.get(placeOf(shard));
  }

  /** The request as that index reads it. */
  SearchRequest requestOf(int shard) {
    return request.parts().isEmpty() ? request : request.parts().get(placeOf(shard));
  }

  /** That of the index which has a shard of the answer. */
  int placeOf(int shard) {
    int place = 0;
    for (int left = shard;
        place < indices.size() - 1 && left >= indices.get(place).spec().shardCount();
        place++) {
      left -= indices.get(place).spec().shardCount();
    }
    return place;
  }

  private static void requireComparable(Sorting whole, Sorting own, Index index) {
    if (!IntStream.range(0, whole.keys().size())
        .allMatch(i -> whole.keys().get(i).comparesWith(own.keys().get(i)))) {
      throw ApiException.badRequest(
          "[%s] has a field of the [sort] with another type than the other indices"
              .formatted(index.name()));
    }
  }

  private static void requireComparable(
      SearchRequest whole, Mapping all, SearchRequest own, Index index) {
    requireComparable(whole.sorting(), own.sorting(), index);
    if (own.grouping() instanceof Grouping(_, _, List<InnerHits> inner)) {
      for (int i = 0; i < inner.size(); i++) {
        requireComparable(whole.innerHits(i).sorting(), inner.get(i).sorting(), index);
      }
    }
    for (int i = 0; i < own.topHits().size(); i++) {
      requireComparable(whole.topHits().get(i).sorting(), own.topHits().get(i).sorting(), index);
    }
    var compared = new ArrayList<>(own.aggregations().fields());
    if (own.search().collapse() instanceof Collapse(String field, _)) {
      compared.add(field);
    }
    for (String field : compared) {
      if (requireNonNull(index.spec().mapping().field(field)).type()
          != requireNonNull(all.field(field)).type()) {
        throw ApiException.badRequest(
            "cannot aggregate or collapse [%s]: [%s] has it with another type than the other indices"
                .formatted(field, index.name()));
      }
    }
    if (!Objects.equals(own.sorting().after(), whole.sorting().after())) {
      throw ApiException.badRequest(
          "[%s] reads a date of [search_after] in another format than the other indices: send a number"
              .formatted(index.name()));
    }
    if (!own.aggregations().dates().equals(whole.aggregations().dates())) {
      throw ApiException.badRequest(
          "[%s] reads an aggregation's dates in another format than the other indices: give it a [format]"
              .formatted(index.name()));
    }
  }
}
