package quillstone.search.facet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.model.search.BucketDetail;
import quillstone.model.search.DistinctValues;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** Counts a {@link Facet.Distinct}. */
final class DistinctCounter implements SlotCounter {
  private final Facet.Distinct facet;
  private final CountContext context;
  private final boolean outermost;
  private final List<DistinctValues.Builder> values = new ArrayList<>();
  private long[] counts = new long[0];
  private @Nullable Column column;

  /** Null for dates and numbers. */
  private final @Nullable BucketIds keywords;

  /**
   * With one slot, the segment's ordinals that were met. Each value is then read once, in order.
   */
  private @Nullable DocWindow met;

  private long segmentBytes;

  DistinctCounter(Facet.Distinct facet, CountContext context, boolean outermost) {
    this.facet = facet;
    this.context = context;
    this.outermost = outermost;
    keywords =
        context.isNumeric(facet.field())
            ? null
            : new BucketIds(new Facet.ByValue(facet.field()), context);
  }

  @Override
  public void addSlot(int slot) {
    context.reserve(BucketDetail.Inner.FRAME_BYTES);
    values.add(new DistinctValues.Builder(facet.exactUpTo()));
    counts = ArrayUtil.grow(counts, slot + 1);
  }

  @Override
  public void startSegment(Segment segment) {
    column =
        keywords == null
            ? context.columnOf(segment, facet.field())
            : keywords.startSegment(segment);
    if (column != null) {

      segmentBytes = outermost ? DocWindow.bytesOf(column.valueCount()) : 0;
      context.account.charge(segmentBytes);
      met = outermost ? new DocWindow(0, column.valueCount()) : null;
    }
  }

  @Override
  public void count(int[] docs, int[] slots, int size) {
    Column source = column;
    for (int i = 0; source != null && i < size; i++) {
      int start = source.start(docs[i]);
      int end = source.start(docs[i] + 1);
      context.account.poll(end - start);
      counts[slots[i]] += end - start;
      for (int at = start; at < end; at++) {
        if (met != null) {
          met.add(source.ordinal(at));
        } else {
          add(values.get(slots[i]), source.ordinal(at));
        }
      }
    }
  }

  @Override
  public void finishSegment() {
    if (met != null) {
      DistinctValues.Builder all = values.getFirst();
      long before = all.heapBytes();
      all.expect(met.count());
      context.account.charge(2 * (all.heapBytes() - before));
      met.forEach(ordinal -> add(all, ordinal));
      met = null;
      context.account.refund(segmentBytes);
    }
  }

  @Override
  public FacetCounts countsOf(int slot) {
    return FacetCounts.whole(counts[slot], values.get(slot).build());
  }

  /** A set grows by at most half a megabyte at once. Its result will be a second copy. */
  private void add(DistinctValues.Builder set, int ordinal) {
    long before = set.heapBytes();
    set.add(
        keywords == null
            ? requireNonNull(column).number(ordinal)
            : keywords.hashOfOrdinal(ordinal));
    if (set.heapBytes() != before) {
      context.account.charge(2 * (set.heapBytes() - before));
    }
  }
}
