package quillstone.api.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleBiFunction;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.schema.Mapping;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Query;

/** Buckets for ranges of dates or numbers. Each is a filter, since they may overlap. */
record RangeAggregation(
    String name, String typeName, List<Range> ranges, boolean keyed, KeyFormat format)
    implements Aggregation {
  /** From one number up to, but not with, another. An open end is infinite. */
  record Range(String key, double from, double to, FilterAggregation bucket) {}

  static RangeAggregation parse(
      AggregationScope scope, String name, Options options, @Nullable JsonNode inner) {
    boolean plain = options.name().equals("range");
    Mapping.Field field = scope.field(options, plain ? Mapping.Type.DOUBLE : Mapping.Type.DATE);
    var format = KeyFormat.parse(scope, options, field);
    ToDoubleBiFunction<Options, String> read = plain ? format::read : format::readFormatted;
    var ranges = new ArrayList<Range>();
    for (JsonNode node : options.nodes("ranges")) {
      Options range = Options.of("ranges", node);
      double from = end(read.applyAsDouble(range, "from"), Double.NEGATIVE_INFINITY);
      double to = end(read.applyAsDouble(range, "to"), Double.POSITIVE_INFINITY);
      String key = range.text("key", printed(format, from) + "-" + printed(format, to));
      range.finish();
      ranges.add(
          new Range(key, from, to, FilterAggregation.of(scope, filter(field, from, to), inner)));
    }
    if (ranges.isEmpty()) {
      throw ApiException.badRequest(options.describe("ranges") + " is required");
    }
    ranges.sort(Comparator.comparingDouble(Range::from).thenComparingDouble(Range::to));
    return new RangeAggregation(name, options.name(), ranges, options.flag("keyed", false), format);
  }

  @Override
  public Response.JsonWriter choose(Counts counts) {
    counts.show(name, ranges.size(), ranges.stream().mapToLong(range -> range.key.length()).sum());
    var buckets = new ArrayList<Response.JsonWriter>();
    for (Range range : ranges) {
      Response.JsonWriter fields = range.bucket.choose(counts);
      buckets.add(json -> write(json, range, fields));
    }
    return json -> Bucket.writeEach(json, buckets, keyed);
  }

  private void write(JsonGenerator json, Range range, Response.JsonWriter bucket)
      throws IOException {
    if (keyed) {
      json.writeObjectFieldStart(range.key);
    } else {
      json.writeStartObject();
      json.writeStringField("key", range.key);
    }
    if (Double.isFinite(range.from)) {
      format.writeReal(json, "from", range.from);
    }
    if (Double.isFinite(range.to)) {
      format.writeReal(json, "to", range.to);
    }
    bucket.write(json);
    json.writeEndObject();
  }

  private static double end(double given, double open) {
    return Double.isNaN(given) ? open : given;
  }

  private static String printed(KeyFormat format, double end) {
    return Double.isFinite(end) ? format.print(end) : "*";
  }

  private static Query filter(Mapping.Field field, double from, double to) {
    long min = firstFrom(field.type(), from);
    long end = firstFrom(field.type(), to);
    if (min == Long.MAX_VALUE && NumberSummary.realOf(field.type(), min) < from) {
      return new Query.MatchNone();
    }
    if (end == Long.MAX_VALUE) {
      return new Query.Range(field.name(), min, end);
    }
    return min < end ? new Query.Range(field.name(), min, end - 1) : new Query.MatchNone();
  }

  /** The first indexed number that stands for this one or a greater. */
  private static long firstFrom(Mapping.Type type, double number) {
    return switch (type) {
      // No negative zero is indexed, and adding zero leaves none.
      case DOUBLE -> NumericUtils.doubleToSortableLong(number + 0.0);
      case DATE_NANOS -> TimeUnit.MILLISECONDS.toNanos((long) Math.ceil(number));
      default -> (long) Math.ceil(number);
    };
  }
}
