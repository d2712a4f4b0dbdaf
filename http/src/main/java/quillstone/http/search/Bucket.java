package quillstone.http.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import quillstone.http.input.Options;
import quillstone.http.query.DateFormat;
import quillstone.http.server.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Value;

/**
 * How many matching documents have one value.
 *
 * @param rank stands for the value, and sorts as it does
 */
record Bucket(long rank, long count) {
  static final Comparator<Bucket> BY_KEY = Comparator.comparingLong(Bucket::rank);
  static final Comparator<Bucket> BY_COUNT = Comparator.comparingLong(Bucket::count);

  /** Reads an aggregation's {@code order}. Ties go to the lower key. */
  static Comparator<Bucket> order(Options options, Comparator<Bucket> ifAbsent) {
    List<JsonNode> nodes = options.nodes("order");
    if (nodes.size() > 2) {
      throw ApiException.badRequest("[order] takes at most [_count] and [_key]");
    }
    Comparator<Bucket> order = nodes.isEmpty() ? ifAbsent : (_, _) -> 0;
    for (JsonNode node : nodes) {
      Options rule = Options.of("order", node);
      String by = rule.onlyOtherKey("key");
      Comparator<Bucket> ascending =
          switch (by) {
            case "_count" -> BY_COUNT;
            case "_key" -> BY_KEY;
            default -> throw ApiException.badRequest("[order] by [" + by + "] is not supported");
          };
      boolean descending = rule.choice(by, "asc", "desc").equals("desc");
      order = order.thenComparing(descending ? ascending.reversed() : ascending);
    }
    return order.thenComparing(BY_KEY);
  }

  /** Writes the {@code buckets} field. */
  static void writeAll(
      JsonGenerator json,
      List<Bucket> buckets,
      LongFunction<Value> keyOfRank,
      Mapping.Type type,
      DateFormat dates)
      throws IOException {
    json.writeArrayFieldStart("buckets");
    for (Bucket bucket : buckets) {
      json.writeStartObject();
      Value key = keyOfRank.apply(bucket.rank);
      if (key instanceof Value.Numeric(long number)) {
        if (type == Mapping.Type.DATE) {
          json.writeStringField("key_as_string", dates.print(number));
        }
        json.writeFieldName("key");
        Sorting.writeNumber(json, type, number);
      } else {
        json.writeStringField("key", ((Value.Text) key).value());
      }
      json.writeNumberField("doc_count", bucket.count);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
