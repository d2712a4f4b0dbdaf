package quillstone.search.facet;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.search.FacetCounts;

/** One search's counts of one facet, over all segments. */
interface Tally {
  /**
   * Null if the segment lacks the field. The counter before it must have finished.
   *
   * @param reserve is told of the bytes of each bucket that is kept by key
   * @param grow is told of a large array before it is made
   */
  @Nullable SegmentCounter counterOf(
      Segment segment, List<SegmentView> views, LongConsumer reserve, LongConsumer grow);

  /** Takes what one of its counters gave when it finished. */
  void add(FacetCounts counts);

  FacetCounts finish();

  /** The least that the result will take. */
  long resultBytes();

  /** The heap that it holds, and has not charged for. */
  long heapBytes();
}
