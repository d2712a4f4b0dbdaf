package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.QueryParser;
import quillstone.http.Response;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Query;

/** All the aggregations of one search. */
public final class SearchAggregations {
  public static final SearchAggregations NONE =
      new SearchAggregations(Siblings.NONE, new AggregationScope.Shared());

  /** What will be written of them, and about how long that is. */
  public record Chosen(Response.JsonWriter fields, long bytes) {}

  private final Siblings outermost;
  private final AggregationScope.Shared asked;

  private SearchAggregations(Siblings outermost, AggregationScope.Shared asked) {
    this.outermost = outermost;
    this.asked = asked;
  }

  /** Whatever the mapping, one body has the same number of facets, in the same order. */
  public static SearchAggregations parse(
      Mapping mapping, QueryParser queries, long nowMillis, boolean typedKeys, Options body) {
    JsonNode all = Siblings.nodeIn(body);
    if (all == null) {
      return NONE;
    }
    var scope =
        new AggregationScope(
            mapping,
            queries,
            nowMillis,
            typedKeys,
            new AggregationScope.Shared(),
            /* repeats= */ false,
            List.of(),
            List.of());
    return AggregationRoom.shared(
        () -> {
          AggregationRoom.current().watch(scope.shared().facets);
          return new SearchAggregations(Siblings.parse(scope, all), scope.shared());
        });
  }

  /** What the shards must count. */
  public List<Facet> facets() {
    return asked.facets;
  }

  /** About the heap of their lists of keys, which no facet holds. */
  public long listBytes() {
    return asked.listBytes;
  }

  /** The mapped fields whose values they read. */
  public Set<String> fields() {
    return asked.fields;
  }

  /** The milliseconds of each date that they name, as this mapping reads it. */
  public List<Double> dates() {
    return asked.dates;
  }

  /** Whether buckets that an answer lacks would be on no other page. */
  public boolean pages() {
    return asked.pages;
  }

  /** The options of each {@code top_hits}, by its place. */
  public List<JsonNode> topHits() {
    return asked.topHits.isEmpty()
        ? List.of()
        : asked.topHits.stream().map(TopHitsAggregation::options).toList();
  }

  /** What a match must pass to be in a bucket. The mapping is that by which these were read. */
  public List<Query> filtersOf(TopHitsAggregation.Wanted bucket, Mapping mapping) {
    return new BucketQueries(mapping)
        .of(asked.facets.get(asked.topHits.get(bucket.place()).facet()), bucket.keys());
  }

  /**
   * Null if the search has no aggregations. Throws if the buckets are too many.
   *
   * @param charge is given their bytes as they are made, and may throw
   */
  public @Nullable Chosen choose(
      List<FacetCounts> found, LongConsumer charge, TopHitsAggregation.Finder hits) {
    if (outermost.isEmpty()) {
      return null;
    }
    var counts = new Counts(found, charge, hits);
    return new Chosen(outermost.choose(counts), counts.shownBytes());
  }
}
