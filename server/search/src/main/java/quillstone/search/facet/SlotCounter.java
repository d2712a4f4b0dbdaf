package quillstone.search.facet;

import org.apache.lucene.util.ArrayUtil;
import quillstone.index.segment.Segment;
import quillstone.model.search.BucketDetail;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/**
 * Counts one facet apart for each bucket of the facets around it. Such a bucket is a <em>slot</em>,
 * and they are numbered from 0 as they are met. With no facet around it there is only slot 0.
 */
interface SlotCounter {
  static SlotCounter of(Facet facet, CountContext context, boolean outermost) {
    return switch (facet) {
      case Facet.Total _ -> new OfTotal();
      case Facet.Summary summary -> new SummaryCounter(summary, context);
      case Facet.Distinct distinct -> new DistinctCounter(distinct, context, outermost);
      case Facet.Composite composite -> new CompositeCounter(composite, null, context);
      case Facet.Nested(Facet.Composite outer, Facet inner) ->
          new CompositeCounter(outer, of(inner, context, false), context);
      case Facet.Nested(Facet outer, Facet inner) ->
          new NestedCounter(outer, of(inner, context, false), context, outermost);
      default -> new NestedCounter(facet, null, context, outermost);
    };
  }

  /** Makes room for the next slot, which has this number. */
  void addSlot(int slot);

  void startSegment(Segment segment);

  /** Counts the first so many documents, each for the slot beside it. */
  void count(int[] docs, int[] slots, int size);

  default void finishSegment() {}

  /** Once the last segment has finished. */
  FacetCounts countsOf(int slot);

  /** The same, as the bucket around it holds them. */
  default BucketDetail detailOf(int slot) {
    return new BucketDetail.Inner(countsOf(slot));
  }

  /** Counts documents. */
  final class OfTotal implements SlotCounter {
    private long[] counts = new long[0];

    @Override
    public void addSlot(int slot) {
      counts = ArrayUtil.grow(counts, slot + 1);
    }

    @Override
    public void startSegment(Segment segment) {}

    @Override
    public void count(int[] docs, int[] slots, int size) {
      for (int i = 0; i < size; i++) {
        counts[slots[i]]++;
      }
    }

    @Override
    public FacetCounts countsOf(int slot) {
      return FacetCounts.whole(counts[slot]);
    }
  }
}
