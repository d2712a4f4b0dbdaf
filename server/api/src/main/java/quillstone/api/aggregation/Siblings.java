package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.search.Value;

/** The named aggregations of a search, or those within one aggregation. */
record Siblings(Map<String, Aggregation> byName, boolean typedKeys, @Nullable BucketSort sort) {
  static final Siblings NONE = new Siblings(Map.of(), false, null);

  private static final Response.JsonWriter NOTHING = _ -> {};

  /** About the length of a result without its name and its buckets. */
  private static final int FRAME_BYTES = 100;

  static @Nullable JsonNode nodeIn(Options owner) {
    JsonNode node = owner.node("aggs");
    return node == null ? owner.node("aggregations") : node;
  }

  static Siblings parse(AggregationScope scope, @Nullable JsonNode node) {
    Siblings all = parseSortable(scope, node);
    if (all.sort != null) {
      throw ApiException.badRequest("[bucket_sort] must be within [terms] or a histogram");
    }
    return all;
  }

  /** The same, where one may be a {@code bucket_sort}. */
  static Siblings parseSortable(AggregationScope scope, @Nullable JsonNode node) {
    AggregationRoom.current().chargeNewFacets();
    if (node == null) {
      return NONE;
    }
    Options all = Options.of("aggs", node);
    var byName = new LinkedHashMap<String, Aggregation>();
    Options sorting = null;
    for (String name : all.otherKeys()) {
      Options wrapper = all.object(name);
      if (!all.requiredNode(name).has("bucket_sort")) {
        byName.put(name, parse(scope, name, wrapper));
        AggregationRoom.current().chargeNewFacets();
      } else if (sorting == null) {
        sorting = wrapper.object("bucket_sort");
        AggregationRoom.current().chargeOptions("bucket_sort", all.requiredNode(name));
        wrapper.finish();
      } else {
        throw ApiException.badRequest("an aggregation may have only one [bucket_sort]");
      }
    }
    var unsorted = new Siblings(byName, scope.typedKeys(), null);
    if (sorting == null) {
      return unsorted;
    }
    BucketSort sort = BucketSort.parse(sorting, unsorted);
    scope.shared().pages |= sort.from() > 0;
    return new Siblings(byName, scope.typedKeys(), sort);
  }

  private static Aggregation parse(AggregationScope scope, String name, Options wrapper) {
    JsonNode inner = nodeIn(wrapper);
    String type = wrapper.onlyOtherKey("aggregation type");
    JsonNode given = wrapper.node(type);
    if (given != null) {
      AggregationRoom.current().chargeOptions(type, given);
    }
    if (type.equals("filter")) {
      return FilterAggregation.of(
          scope, scope.queries().parseUnscored(type, wrapper.requiredNode(type)), inner);
    }
    if (type.equals("top_hits")) {
      requireNone(name, inner);
      return TopHitsAggregation.parse(scope, wrapper.requiredNode(type));
    }
    Options options = wrapper.object(type);
    Aggregation aggregation =
        switch (type) {
          case "terms" -> TermsAggregation.parse(scope, name, options, inner);
          case "filters" -> FiltersAggregation.parse(scope, name, options, inner);
          case "composite" -> CompositeAggregation.parse(scope, name, options, inner);
          case "date_histogram" -> DateHistogram.parse(scope, name, options, inner);
          case "histogram" -> NumberHistogram.parse(scope, name, options, inner);
          case "range", "date_range" -> RangeAggregation.parse(scope, name, options, inner);
          case "min", "max", "sum", "avg", "stats", "cardinality" -> {
            requireNone(name, inner);
            yield type.equals("cardinality")
                ? CardinalityAggregation.parse(scope, options)
                : MetricAggregation.parse(scope, options);
          }
          default ->
              throw ApiException.malformed("unknown or unsupported aggregation [" + type + "]");
        };
    options.finish();
    return aggregation;
  }

  private static void requireNone(String name, @Nullable JsonNode inner) {
    if (inner != null && !inner.isEmpty()) {
      throw ApiException.malformed("[" + name + "] has no buckets, and so no sub-aggregations");
    }
  }

  boolean isEmpty() {
    return byName.isEmpty();
  }

  /** What writes a field for each of them. */
  Response.JsonWriter choose(Counts counts) {
    var chosen = new ArrayList<Response.JsonWriter>(byName.size());
    byName.forEach(
        (name, aggregation) -> {
          counts.show(name, 0, (long) FRAME_BYTES + name.length());
          chosen.add(aggregation.choose(counts));
        });
    return json -> {
      Iterator<Response.JsonWriter> fields = chosen.iterator();
      for (var named : byName.entrySet()) {
        json.writeObjectFieldStart(
            typedKeys ? named.getValue().typeName() + "#" + named.getKey() : named.getKey());
        fields.next().write(json);
        json.writeEndObject();
      }
    };
  }

  /** The same within one bucket. */
  Response.JsonWriter chooseWithin(Counts counts, Value key) {
    return isEmpty() ? NOTHING : choose(counts.within(key));
  }

  Response.JsonWriter chooseWithin(Counts counts, BytesRef key) {
    return isEmpty() ? NOTHING : choose(counts.within(key));
  }

  /** The number at a path such as {@code fees}, {@code fees.max} or {@code recent>fees.max}. */
  @Nullable ToDoubleFunction<Counts> measure(String path) {
    int end =
        byName.containsKey(path)
            ? -1
            : path.contains(">") ? path.indexOf('>') : path.lastIndexOf('.');
    Aggregation first = byName.get(end < 0 ? path : path.substring(0, end));
    return first == null ? null : first.measure(end < 0 ? "" : path.substring(end + 1));
  }
}
