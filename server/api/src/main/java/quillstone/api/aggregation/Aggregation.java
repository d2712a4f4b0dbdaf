package quillstone.api.aggregation;

import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quillstone.http.Response;

/** One aggregation. The shards count every bucket, and it chooses which to show. */
interface Aggregation {
  int MAX_BUCKETS = 65_535;

  /** What {@code typed_keys} puts before the name. */
  String typeName();

  /** What writes its fields. That holds only what will be shown, so it is cheap to keep. */
  Response.JsonWriter choose(Counts counts);

  /** One of its numbers, by which the buckets around it can be ordered. Null if it has no such. */
  default @Nullable ToDoubleFunction<Counts> measure(String key) {
    return null;
  }
}
