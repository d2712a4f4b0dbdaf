package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.search.Query;

/**
 * {@code filters}: a bucket for each of some queries.
 *
 * @param keyed whether the buckets are shown by name, and not in an array
 */
record FiltersAggregation(String name, Map<String, FilterAggregation> buckets, boolean keyed)
    implements Aggregation {
  private static final int MAX_FILTERS = 1000;

  static FiltersAggregation parse(
      AggregationScope scope, String name, Options options, @Nullable JsonNode inner) {
    JsonNode given = options.requiredNode("filters");
    if (given.isEmpty() || given.size() > MAX_FILTERS) {
      throw options.invalid("filters", "from 1 to " + MAX_FILTERS + " queries");
    }
    Map<String, JsonNode> nodes = given.isArray() ? new LinkedHashMap<>() : new TreeMap<>();
    given.properties().forEach(named -> nodes.put(named.getKey(), named.getValue()));
    for (int i = 0; given.isArray() && i < given.size(); i++) {
      nodes.put(Integer.toString(i), given.get(i));
    }
    var filters = new LinkedHashMap<String, Query>();
    nodes.forEach((key, node) -> filters.put(key, scope.queries().parseUnscored("filters", node)));
    String otherKey = options.text("other_bucket_key");
    if (options.flag("other_bucket", otherKey != null)) {
      Query others = scope.queries().noneOf(List.copyOf(filters.values()));
      if (filters.put(otherKey == null ? "_other_" : otherKey, others) != null) {
        throw ApiException.badRequest("[other_bucket_key] is the name of one of the [filters]");
      }
    }
    var buckets = new LinkedHashMap<String, FilterAggregation>();
    filters.forEach(
        (key, filter) ->
            buckets.put(
                key,
                FilterAggregation.of(buckets.isEmpty() ? scope : scope.repeated(), filter, inner)));
    return new FiltersAggregation(name, buckets, !given.isArray());
  }

  @Override
  public String typeName() {
    return "filters";
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    counts.show(name, buckets.size(), buckets.keySet().stream().mapToLong(String::length).sum());
    var chosen = new ArrayList<Response.JsonWriter>(buckets.size());
    buckets.forEach(
        (key, bucket) -> {
          Response.JsonWriter fields = bucket.choose(counts);
          chosen.add(
              json -> {
                if (keyed) {
                  json.writeFieldName(key);
                }
                json.writeStartObject();
                fields.write(json);
                json.writeEndObject();
              });
        });
    return json -> Bucket.writeEach(json, chosen, keyed);
  }
}
