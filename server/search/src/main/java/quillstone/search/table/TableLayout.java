package quillstone.search.table;

import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.SegmentView;

/**
 * Where a table's documents are among one list of segments, which all snapshots share from one
 * flush or merge to the next. Only the thread that may write the table changes it.
 */
final class TableLayout {
  static final int LOCAL_BITS = 21;
  static final int MAX_VIEWS = (1 << (Integer.SIZE - 1 - LOCAL_BITS)) - 1;

  /** For each document, one more than its view's place, above its number there. Or else 0. */
  final int[] places;

  final SegmentMap[] maps;
  private final Object[] identities;

  /** For each view, how many of its documents have been placed. */
  private final AtomicIntegerArray placed;

  TableLayout(List<SegmentView> views, int capacity, Function<Object, SegmentMap> mapOf) {
    places = new int[capacity];
    identities = new Object[views.size()];
    maps = new SegmentMap[identities.length];
    placed = new AtomicIntegerArray(identities.length);
    for (int i = 0; i < identities.length; i++) {
      identities[i] = WriteBuffer.identityOf(views.get(i).segment());
      maps[i] = mapOf.apply(identities[i]);
    }
  }

  boolean isOf(List<SegmentView> views) {
    boolean same = views.size() == identities.length;
    for (int i = 0; same && i < identities.length; i++) {
      same = identities[i].equals(WriteBuffer.identityOf(views.get(i).segment()));
    }
    return same;
  }

  /** Whether every live document of the view is in the table, and has its place. */
  boolean covers(int index, SegmentView view) {
    return placed.get(index) >= view.segment().size()
        && view.deletions().count() >= maps[index].minDeletions;
  }

  /** Places the documents that the view's map has checked. */
  void extend(int index) {
    SegmentMap map = maps[index];
    for (int local = placed.get(index); local < map.checked; local++) {
      int doc = map.get(local);
      if (doc != SegmentMap.NONE) {
        places[doc] = ((index + 1) << LOCAL_BITS) | local;
      }
    }
    placed.set(index, map.checked);
  }
}
