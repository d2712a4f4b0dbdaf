package quillstone.search.facet;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.search.Facet;

/** One facet's {@link BucketTable} of each written segment, and their codes. Thread-safe. */
@SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
final class FacetTables {
  /** What an entry takes by itself, with the segment that it may keep from being collected. */
  private static final int ENTRY_BYTES = 16 << 10;

  private record Entry(Segment segment, @Nullable BucketTable table) {}

  private final Facet facet;
  private final BucketCodes codes;
  private final Consumer<FacetTables> onResize;
  private volatile Entry[] entries = new Entry[0];

  FacetTables(Facet facet, boolean numeric, Consumer<FacetTables> onResize) {
    this.facet = facet;
    this.onResize = onResize;
    codes = new BucketCodes(numeric);
  }

  BucketCodes codes() {
    return codes;
  }

  int heapBytes() {
    long bytes = (long) ENTRY_BYTES + codes.heapBytes();
    for (Entry entry : entries) {
      bytes += ENTRY_BYTES + (entry.table == null ? 0 : entry.table.heapBytes());
    }
    return (int) Math.min(bytes, Integer.MAX_VALUE);
  }

  /**
   * Null if there are too many buckets.
   *
   * @param views a new table takes the place of those whose segments are not among these
   */
  @Nullable BucketTable tableOf(Segment segment, Column column, List<SegmentView> views) {
    Entry entry = find(segment);
    if (entry == null) {
      entry = add(segment, column, views);
      onResize.accept(this);
    }
    return entry.table;
  }

  private @Nullable Entry find(Segment segment) {
    for (Entry entry : entries) {
      if (entry.segment == segment) {
        return entry;
      }
    }
    return null;
  }

  private synchronized Entry add(Segment segment, Column column, List<SegmentView> views) {
    Entry entry = find(segment);
    if (entry == null) {
      entry = new Entry(segment, BucketTable.of(facet, column, segment.size(), codes));
      Stream<Entry> current =
          Arrays.stream(entries)
              .filter(old -> views.stream().anyMatch(view -> view.segment() == old.segment));
      entries = Stream.concat(current, Stream.of(entry)).toArray(Entry[]::new);
    }
    return entry;
  }
}
