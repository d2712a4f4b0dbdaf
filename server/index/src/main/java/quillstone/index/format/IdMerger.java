package quillstone.index.format;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;

/**
 * Walks over the live documents of some segments in order of id. It keeps no object for a written
 * document: a collection would stop the node for as long as it took to copy millions of those.
 */
final class IdMerger {
  /** One segment's documents that are still to come. */
  private static final class Cursor {
    final int source;
    final Segment segment;
    final int[] docs;
    int next;
    byte[] id;

    Cursor(int source, Segment segment, int[] docs) {
      this.source = source;
      this.segment = segment;
      this.docs = docs;
      id = segment.id(docs[0]);
    }
  }

  private static final Comparator<Cursor> BY_ID =
      (one, other) -> {
        int order = Arrays.compareUnsigned(one.id, other.id);
        return order != 0 ? order : one.source - other.source;
      };

  private final PriorityQueue<Cursor> waiting = new PriorityQueue<>(BY_ID);
  private final int[] keptBySource;
  private int[] keptByShard = new int[1];
  private @Nullable Cursor current;
  private int source;
  private int doc;

  IdMerger(List<SegmentView> views, IntPredicate keepsShard) {
    keptBySource = new int[views.size()];
    for (int each = 0; each < views.size(); each++) {
      SegmentView view = views.get(each);
      Segment segment = view.segment();
      int[] docs =
          byId(segment)
              .filter(old -> !view.deletions().contains(old) && keepsShard.test(segment.shard(old)))
              .toArray();
      keptBySource[each] = docs.length;
      for (int old : docs) {
        int shard = segment.shard(old);
        keptByShard = ArrayUtil.grow(keptByShard, shard + 1);
        keptByShard[shard]++;
      }
      if (docs.length > 0) {
        waiting.add(new Cursor(each, segment, docs));
      }
    }
  }

  int[] keptBySource() {
    return keptBySource;
  }

  /** For each shard, how many documents the earlier ones have. The number of all follows. */
  int[] shardStarts() {
    int[] starts = new int[keptByShard.length + 1];
    for (int shard = 0; shard < keptByShard.length; shard++) {
      starts[shard + 1] = starts[shard] + keptByShard[shard];
    }
    return starts;
  }

  /** Moves to the next document. There must be one. */
  void next() {
    Cursor cursor = current == null ? waiting.remove() : current;
    if (current != null && !waiting.isEmpty()) {
      cursor.id = cursor.segment.id(cursor.docs[cursor.next]);
      if (BY_ID.compare(cursor, waiting.element()) > 0) {
        waiting.add(cursor);
        cursor = waiting.remove();
      }
    }
    source = cursor.source;
    doc = cursor.docs[cursor.next++];
    current = cursor.next < cursor.docs.length ? cursor : null;
  }

  int source() {
    return source;
  }

  int doc() {
    return doc;
  }

  private static IntStream byId(Segment segment) {
    IntStream all = IntStream.range(0, segment.size());
    if (segment instanceof WrittenSegment written) {
      return all.map(written.idOrder()::doc);
    }
    byte[][] ids = all.mapToObj(segment::id).toArray(byte[][]::new);
    return IntStream.range(0, ids.length)
        .boxed()
        .sorted((one, other) -> Arrays.compareUnsigned(ids[one], ids[other]))
        .mapToInt(Integer::intValue);
  }
}
