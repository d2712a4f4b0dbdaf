package quillstone.search.facet;

import java.util.List;
import java.util.function.LongConsumer;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** A facet whose buckets have details. Its counters charge for their own heap. */
final class SlotTally implements Tally {
  private static final int[] FIRST_SLOT = new int[SegmentCounter.BLOCK_DOCS];

  private final SlotCounter counter;

  SlotTally(Facet facet, CountContext context) {
    counter = SlotCounter.of(facet, context, true);
    counter.addSlot(0);
  }

  static boolean isFor(Facet facet) {
    return facet instanceof Facet.Nested
        || facet instanceof Facet.OrMissing
        || facet instanceof Facet.Composite
        || facet instanceof Facet.Summary
        || facet instanceof Facet.Distinct;
  }

  @Override
  public SegmentCounter counterOf(
      Segment segment, List<SegmentView> views, LongConsumer reserve, LongConsumer grow) {
    counter.startSegment(segment);
    return new SegmentCounter() {
      @Override
      public void count(int[] docs, int size) {
        counter.count(docs, FIRST_SLOT, size);
      }

      @Override
      public long heapBytes() {
        return 0;
      }

      @Override
      public FacetCounts finish() {
        counter.finishSegment();
        return FacetCounts.EMPTY;
      }
    };
  }

  @Override
  public void add(FacetCounts none) {}

  @Override
  public FacetCounts finish() {
    return counter.countsOf(0);
  }

  @Override
  public long resultBytes() {
    return 0;
  }

  @Override
  public long heapBytes() {
    return 0;
  }
}
