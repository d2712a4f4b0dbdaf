package quillstone.api.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import quillstone.api.input.Options;
import quillstone.api.query.SignedOptions;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Value;

/**
 * One of the sources of a {@code composite}, and its value in a key's JSON.
 *
 * @param printsDates whether a date is shown in its format, and not in milliseconds
 */
record KeySource(String name, Facet.Source source, KeyFormat format, boolean printsDates) {
  static KeySource parse(AggregationScope scope, JsonNode node) {
    Options named = Options.of("sources", node);
    String name = named.onlyOtherKey("source");
    Options wrapper = named.object(name);
    String type = wrapper.onlyOtherKey("type of source");
    Options options = wrapper.object(type);
    Mapping.Field field =
        switch (type) {
          case "terms" -> TermsAggregation.fieldOf(scope, options);
          case "histogram" -> scope.field(options, Mapping.Type.DOUBLE);
          case "date_histogram" -> scope.field(options, Mapping.Type.DATE);
          default ->
              throw ApiException.malformed(
                  "a source must be [terms], [histogram] or [date_histogram], not [" + type + "]");
        };
    if (options.node("missing") != null) {
      throw ApiException.malformed("a source does not support [missing]: use [missing_bucket]");
    }
    var format = KeyFormat.parse(scope, options, field);
    Facet buckets =
        switch (type) {
          case "terms" -> TermsAggregation.facetOf(scope, field);
          case "histogram" -> NumberHistogram.facetOf(field, options);
          default -> DateHistogram.facetOf(format, options).in(field.type());
        };
    boolean descending = options.choice("order", "asc", "desc").equals("desc");
    String missing = options.choice("missing_order", "default", "first", "last");
    var source =
        new Facet.Source(
            buckets,
            descending,
            options.flag("missing_bucket", false),
            missing.equals("default") ? !descending : missing.equals("first"));
    boolean printsDates = field.type().isDate() && options.text("format") != null;
    options.finish();
    return new KeySource(name, source, format, printsDates);
  }

  /** Reads its value in {@code after}. */
  Value read(Options after) {
    if (after.node(name) == null) {
      if (!source.keepsMissing()) {
        throw ApiException.badRequest(
            after.describe(name) + " is null, which needs [missing_bucket]");
      }
      return new Value.Missing();
    }
    if (source.buckets() instanceof Facet.ByStep step) {
      double key = SignedOptions.real(after, name, 0);
      long nearest = Math.round((key - step.offset()) / step.interval());
      return new Value.Numeric(startOf(step, nearest) > key ? nearest - 1 : nearest);
    }
    return format.readKey(after, name);
  }

  /**
   * @param comesBack whether it is for {@code after_key}, where a date is given in milliseconds if
   *     its format would lose a part of it
   */
  void write(JsonGenerator json, Value value, boolean comesBack) throws IOException {
    json.writeFieldName(name);
    Mapping.Type type = format.field().type();
    if (!(value instanceof Value.Numeric(long number))) {
      json.writeString(value instanceof Value.Text(String text) ? text : null);
    } else if (source.buckets() instanceof Facet.ByStep step) {
      json.writeNumber(startOf(step, number));
    } else if (printsDates && (!comesBack || format.readsBack(number))) {
      json.writeString(format.printDate(number));
    } else if (type == Mapping.Type.DOUBLE) {
      json.writeNumber(NumberSummary.realOf(type, number));
    } else if (type == Mapping.Type.BOOLEAN) {
      json.writeBoolean(number != 0);
    } else {
      json.writeNumber(number);
    }
  }

  private static double startOf(Facet.ByStep step, long bucket) {
    return bucket * step.interval() + step.offset();
  }
}
