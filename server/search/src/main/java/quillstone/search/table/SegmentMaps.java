package quillstone.search.table;

import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.DocOrder;
import quillstone.index.segment.Segment;

/** One table's map of each segment, for as long as anything has that segment. Thread-safe. */
final class SegmentMaps {
  private final Map<Object, SegmentMap> byIdentity = new WeakHashMap<>();

  static boolean canMap(Segment segment) {
    return segment.size() <= 1 << TableLayout.LOCAL_BITS;
  }

  /** See {@link WriteBuffer#identityOf}. A segment that is new here gets an empty map. */
  synchronized SegmentMap of(Object identity) {
    return byIdentity.computeIfAbsent(identity, _ -> new SegmentMap());
  }

  /** Gives the documents of a flush's or a merge's result the numbers that they had before. */
  void carryOver(List<Segment> sources, DocOrder order, Segment result) {
    List<SegmentMap> old = sources.stream().map(WriteBuffer::identityOf).map(this::of).toList();
    SegmentMap map = of(result);
    for (int local = order.size() - 1; local >= 0; local--) {
      int doc = old.get(order.source(local)).get(order.oldDoc(local));
      if (doc != SegmentMap.NONE) {
        map.put(local, doc);
      }
    }
  }
}
