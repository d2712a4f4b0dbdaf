package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.LongFunction;
import quillstone.http.ApiException;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Value;

/**
 * How many matching documents have one value.
 *
 * @param rank stands for the value, and sorts as it does
 */
record Bucket(long rank, long count) {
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
        if (type.isDate()) {
          json.writeStringField("key_as_string", printed(dates, Instant.ofEpochMilli(number)));
        } else if (type == Mapping.Type.BOOLEAN) {
          json.writeStringField("key_as_string", Boolean.toString(number != 0));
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

  static String printed(DateFormat dates, Instant moment) {
    try {
      return dates.print(moment);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(e.getMessage());
    }
  }
}
