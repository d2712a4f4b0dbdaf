package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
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

/** All the aggregations of one search. */
public final class SearchAggregations {
  public static final SearchAggregations NONE =
      new SearchAggregations(Siblings.NONE, List.of(), Set.of(), List.of());

  /** What will be written of them, and about how long that is. */
  public record Chosen(Response.JsonWriter fields, long bytes) {}

  private final Siblings outermost;
  private final List<Facet> facets;
  private final Set<String> fields;
  private final List<Double> dates;

  private SearchAggregations(
      Siblings outermost, List<Facet> facets, Set<String> fields, List<Double> dates) {
    this.outermost = outermost;
    this.facets = facets;
    this.fields = fields;
    this.dates = dates;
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
            new ArrayList<>(),
            new LinkedHashSet<>(),
            new ArrayList<>(),
            List.of(),
            List.of());
    return new SearchAggregations(
        Siblings.parse(scope, all), scope.facets(), scope.fields(), scope.dates());
  }

  /** What the shards must count. */
  public List<Facet> facets() {
    return facets;
  }

  /** The mapped fields whose values they read. */
  public Set<String> fields() {
    return fields;
  }

  /** The milliseconds of each date that they name, as this mapping reads it. */
  public List<Double> dates() {
    return dates;
  }

  /**
   * Null if the search has no aggregations. Throws if the buckets are too many.
   *
   * @param charge is given their bytes as they are made, and may throw
   */
  public @Nullable Chosen choose(List<FacetCounts> found, LongConsumer charge) {
    if (outermost.isEmpty()) {
      return null;
    }
    var counts = new Counts(found, charge);
    return new Chosen(outermost.choose(counts), counts.shownBytes());
  }
}
