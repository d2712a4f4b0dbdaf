package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quillstone.http.Response;
import quillstone.model.search.Facet;
import quillstone.model.search.Query;

/** {@code filter}: one bucket of the matches that a further query matches too. */
record FilterAggregation(int facet, Siblings inner) implements Aggregation {
  static FilterAggregation of(AggregationScope scope, Query filter, @Nullable JsonNode inner) {
    AggregationScope filtered = scope.filteredBy(filter);
    return new FilterAggregation(
        filtered.count(new Facet.Total()), Siblings.parse(filtered, inner));
  }

  @Override
  public String typeName() {
    return "filter";
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    long documents = documents(counts);
    Response.JsonWriter within = inner.choose(counts);
    return json -> {
      json.writeNumberField("doc_count", documents);
      within.write(json);
    };
  }

  @Override
  public @Nullable ToDoubleFunction<Counts> measure(String key) {
    return key.isEmpty() || key.equals("doc_count")
        ? counts -> (double) documents(counts)
        : inner.measure(key);
  }

  private long documents(Counts counts) {
    return Arrays.stream(counts.of(facet).counts()).sum();
  }
}
