package quillstone.engine.search.facet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongConsumer;
import quillstone.engine.segment.Column;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Facet;

/** A node's {@link BucketTable}s, in a bounded share of the heap. Thread-safe. */
public final class BucketTables {
  /** What an entry takes by itself, with the segment that it may keep from being collected. */
  private static final int ENTRY_BYTES = 16 << 10;

  /** After this, the table is probably of a segment that has been merged away. */
  private static final Duration UNUSED = Duration.ofMinutes(5);

  private record Key(Facet facet, Column column) {}

  private final Cache<Key, Optional<BucketTable>> tables =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(UNUSED)
          .maximumWeight(HeapShare.BUCKET_TABLES.bytes())
          .weigher(
              (Key _, Optional<BucketTable> table) ->
                  ENTRY_BYTES + table.map(BucketTable::heapBytes).orElse(0))
          .build();

  SegmentCounter newCounter(
      Facet facet,
      Column column,
      int documents,
      boolean numeric,
      LongConsumer reserve,
      LongConsumer grow) {
    if (!column.isOrdered()) {
      return new HashCounter(facet, column, numeric, reserve);
    }
    Optional<BucketTable> table =
        tables.get(
            new Key(facet, column),
            _ -> Optional.ofNullable(BucketTable.of(facet, column, documents)));
    return table.isPresent()
        ? table.get().newCounter(numeric, reserve)
        : new OrdinalCounter(facet, column, numeric, reserve, grow);
  }
}
