package quillstone.api.aggregation;

import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.Response;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DistinctValues;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** {@code cardinality}. It is exact up to its {@code precision_threshold}. */
record CardinalityAggregation(int facet) implements Aggregation {
  private static final int DEFAULT_THRESHOLD = 3000;

  /** As in OpenSearch, a higher one is taken as this. */
  private static final int MAX_THRESHOLD = 40_000;

  static CardinalityAggregation parse(AggregationScope scope, Options options) {
    var _ = options.node("execution_hint");
    int threshold = options.count("precision_threshold", DEFAULT_THRESHOLD, Integer.MAX_VALUE);
    String field = scope.field(options, Mapping.Type.KEYWORD).name();
    return new CardinalityAggregation(
        scope.count(new Facet.Distinct(field, Math.min(threshold, MAX_THRESHOLD))));
  }

  @Override
  public String typeName() {
    return "cardinality";
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    long value = value(counts);
    return json -> json.writeNumberField("value", value);
  }

  @Override
  public @Nullable ToDoubleFunction<Counts> measure(String key) {
    return key.isEmpty() || key.equals("value") ? counts -> (double) value(counts) : null;
  }

  private long value(Counts counts) {
    FacetCounts found = counts.of(facet);
    return found.size() == 0 ? 0 : ((DistinctValues) found.details().getFirst()).count();
  }
}
