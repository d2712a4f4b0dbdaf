package quillstone.api.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import quillstone.http.Response;
import quillstone.model.search.Value;

/**
 * How many matching documents have one value.
 *
 * @param rank sorts as the key does
 * @param inner writes the aggregations within it
 */
record Bucket(long rank, Value key, long count, Response.JsonWriter inner) {
  /** Writes the fields that name a bucket. */
  interface KeyWriter {
    void write(JsonGenerator json, Value key) throws IOException;
  }

  /** One that may yet be cut, and so has nothing within it. */
  static Bucket bare(long rank, Value key, long count) {
    return new Bucket(rank, key, count, _ -> {});
  }

  /** Writes the {@code buckets} field, where each bucket writes itself whole. */
  static void writeEach(JsonGenerator json, List<Response.JsonWriter> buckets, boolean keyed)
      throws IOException {
    if (keyed) {
      json.writeObjectFieldStart("buckets");
    } else {
      json.writeArrayFieldStart("buckets");
    }
    for (Response.JsonWriter bucket : buckets) {
      bucket.write(json);
    }
    if (keyed) {
      json.writeEndObject();
    } else {
      json.writeEndArray();
    }
  }

  /** Writes the {@code buckets} field. */
  static void writeAll(JsonGenerator json, List<Bucket> buckets, KeyWriter keys)
      throws IOException {
    json.writeArrayFieldStart("buckets");
    for (Bucket bucket : buckets) {
      json.writeStartObject();
      keys.write(json, bucket.key);
      json.writeNumberField("doc_count", bucket.count);
      bucket.inner.write(json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
