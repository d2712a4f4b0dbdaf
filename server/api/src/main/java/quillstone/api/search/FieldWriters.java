package quillstone.api.search;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.model.search.Hit;

/** Makes each index's writer of {@code fields} while one list of hits is written. */
final class FieldWriters {
  /** About 5 MB. Beyond this, a writer is made again for each hit. */
  private static final int MAX_KEPT_FIELDS = 16_384;

  private final SearchPlan plan;
  private final Function<SearchRequest, @Nullable HitFields> fieldsIn;
  private final Map<String, HitFields.Writer> kept = new HashMap<>();
  private int keptFields;

  FieldWriters(SearchPlan plan, Function<SearchRequest, @Nullable HitFields> fieldsIn) {
    this.plan = plan;
    this.fieldsIn = fieldsIn;
  }

  /** Null if none are asked of its index. */
  HitFields.@Nullable Writer of(Hit hit) {
    HitFields fields = fieldsIn.apply(plan.requestOf(hit.shard()));
    if (fields == null) {
      return null;
    }
    Index index = plan.indexOf(hit.shard());
    HitFields.Writer writer = kept.get(index.name());
    if (writer == null) {
      writer = fields.writerFor(index.spec().mapping());
      if (keptFields < MAX_KEPT_FIELDS) {
        keptFields += writer.formats().size();
        kept.put(index.name(), writer);
      }
    }
    return writer;
  }
}
