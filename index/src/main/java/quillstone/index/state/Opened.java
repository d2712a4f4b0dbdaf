package quillstone.index.state;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;

/** A shard with no recent changes, and its totals by field, ready for the ledger to hold. */
public record Opened(Shard shard, List<Statistics.Field> totals) {
  public static Opened of(int number, List<MaskedSegment> segments, Mapping mapping)
      throws IOException {
    return new Opened(
        new Shard(number, segments, Map.of(), new ConcurrentHashMap<>()),
        FieldTotals.count(mapping, segments));
  }
}
