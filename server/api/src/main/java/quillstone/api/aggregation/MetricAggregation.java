package quillstone.api.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.Response;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.NumberSummary;

/** {@code min}, {@code max}, {@code sum}, {@code avg}, and {@code stats}, which has them all. */
record MetricAggregation(String typeName, int facet, KeyFormat format) implements Aggregation {
  private static final List<String> STATS = List.of("min", "max", "avg", "sum");

  static MetricAggregation parse(AggregationScope scope, Options options) {
    Mapping.Field field = scope.field(options, Mapping.Type.DOUBLE);
    boolean readsAll =
        !List.of("min", "max").contains(options.name()) || !scope.buckets().isEmpty();
    return new MetricAggregation(
        options.name(),
        scope.count(
            readsAll
                ? new Facet.Summary(field.name(), field.type())
                : new Facet.Extremes(field.name(), field.type())),
        KeyFormat.parse(scope, options, field));
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    FacetCounts found = counts.of(facet);
    return json -> {
      if (typeName.equals("stats")) {
        json.writeNumberField("count", (long) value(found, "count"));
        for (String key : STATS) {
          write(json, key, found, key);
        }
      } else {
        write(json, "value", found, typeName);
      }
    };
  }

  @Override
  public @Nullable ToDoubleFunction<Counts> measure(String key) {
    boolean all = typeName.equals("stats");
    boolean known =
        all ? STATS.contains(key) || key.equals("count") : key.isEmpty() || key.equals("value");
    return known ? counts -> value(counts.of(facet), all ? key : typeName) : null;
  }

  private void write(JsonGenerator json, String name, FacetCounts found, String key)
      throws IOException {
    if (value(found, "min") <= value(found, "max") || typeName.equals("sum")) {
      format.writeReal(json, name, value(found, key));
    } else if (key.equals("sum")) {
      json.writeNumberField(name, 0.0);
    } else {
      json.writeNullField(name);
    }
  }

  private static double value(FacetCounts found, String key) {
    double count = found.size() == 0 ? 0 : (double) found.count(0);
    var summary = count == 0 ? NumberSummary.EMPTY : (NumberSummary) found.details().getFirst();
    return switch (key) {
      case "min" -> summary.min();
      case "max" -> summary.max();
      case "sum" -> summary.sum();
      case "avg" -> summary.sum() / count;
      default -> count;
    };
  }
}
