package quillstone.index.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;

/** Numbers the live documents of some segments for a new one: by shard, and then by id. */
public final class DocOrder {
  /** The new number of a document that is left out. */
  public static final int DROPPED = -1;

  private record Origin(int source, int doc, byte[] id) {}

  private final List<Segment> segments;
  private final int[][] newDocs;
  private final int[] sources;
  private final int[] oldDocs;

  /** No id may be live in two places. */
  public DocOrder(List<SegmentView> views, IntPredicate keepsShard) {
    segments = views.stream().map(SegmentView::segment).toList();
    newDocs = new int[views.size()][];
    var byShard = new TreeMap<Integer, List<Origin>>();
    int size = 0;
    for (int source = 0; source < newDocs.length; source++) {
      Segment segment = segments.get(source);
      newDocs[source] = new int[segment.size()];
      Arrays.fill(newDocs[source], DROPPED);
      for (int doc = 0; doc < segment.size(); doc++) {
        int shard = segment.shard(doc);
        if (keepsShard.test(shard) && !views.get(source).deletions().contains(doc)) {
          var origin = new Origin(source, doc, segment.id(doc));
          byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(origin);
          size++;
        }
      }
    }
    if (size > Segment.MAX_DOCUMENTS) {
      throw new IllegalArgumentException(size + " documents are too many for one segment");
    }
    sources = new int[size];
    oldDocs = new int[size];
    int doc = 0;
    for (List<Origin> origins : byShard.values()) {
      origins.sort(Comparator.comparing(Origin::id, Arrays::compareUnsigned));
      for (Origin origin : origins) {
        sources[doc] = origin.source;
        oldDocs[doc] = origin.doc;
        newDocs[origin.source][origin.doc] = doc++;
      }
    }
  }

  /** How many documents the new segment has. */
  public int size() {
    return sources.length;
  }

  /** The place among the views of the segment that a new document comes from. */
  public int source(int newDoc) {
    return sources[newDoc];
  }

  public int oldDoc(int newDoc) {
    return oldDocs[newDoc];
  }

  /** The document's new number, or {@link #DROPPED}. */
  public int newDoc(int source, int oldDoc) {
    return newDocs[source][oldDoc];
  }

  List<Segment> segments() {
    return segments;
  }

  Segment segmentOf(int newDoc) {
    return segments.get(sources[newDoc]);
  }
}
