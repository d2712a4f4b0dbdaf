package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.DoubleToLongFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.SignedOptions;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.Value;

/** Reads a {@code histogram}. */
final class NumberHistogram {
  private NumberHistogram() {}

  static Facet.ByStep facetOf(Mapping.Field field, Options options) {
    double interval = SignedOptions.real(options, "interval", 0);
    if (interval <= 0) {
      throw options.invalid("interval", "above 0");
    }
    return new Facet.ByStep(
        field.name(), field.type(), interval, SignedOptions.real(options, "offset", 0));
  }

  static Histogram parse(
      AggregationScope scope, String name, Options options, @Nullable JsonNode inner) {
    Mapping.Field field = scope.field(options, Mapping.Type.DOUBLE);
    Facet.ByStep facet = facetOf(field, options);
    double interval = facet.interval();
    double offset = facet.offset();
    var format = KeyFormat.parse(scope, options, field);
    DoubleToLongFunction keyOf = number -> (long) Math.floor((number - offset) / interval);
    return Histogram.of(
        scope,
        name,
        options,
        inner,
        Histogram.orMissing(facet, options, format, keyOf),
        (json, key) ->
            format.writeReal(json, "key", ((Value.Numeric) key).value() * interval + offset),
        Histogram.Bounds.NONE.or(options.object("extended_bounds"), format, keyOf, keyOf),
        Histogram.Bounds.ALL.or(
            options.object("hard_bounds"),
            format,
            min -> (long) Math.ceil(min / interval),
            max -> (long) Math.floor(max / interval)));
  }
}
