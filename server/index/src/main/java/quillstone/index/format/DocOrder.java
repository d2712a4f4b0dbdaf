package quillstone.index.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.schema.Mapping;

/**
 * Numbers the live documents of some segments for a new one: by shard, then by any {@link
 * SortField}s, and then by id.
 */
public final class DocOrder {
  /** The new number of a document that is left out. */
  public static final int DROPPED = -1;

  private record Origin(int source, int doc, byte[] id) {}

  private final List<Segment> segments;
  private final int[][] newDocs;
  private final int[] sources;
  private final int[] oldDocs;
  private final @Nullable DocOrder byKey;
  private final List<SortField> sortFields;

  /** Where each shard that has documents ends. */
  private final int[] shardEnds;

  /** The order of keys: by shard and then by id. No id may be live in two places. */
  public DocOrder(List<SegmentView> views, IntPredicate keepsShard) {
    segments = views.stream().map(SegmentView::segment).toList();
    newDocs = new int[views.size()][];
    var byShard = new TreeMap<Integer, List<Origin>>();
    int size = 0;
    for (int source = 0; source < newDocs.length; source++) {
      Segment segment = segments.get(source);
      newDocs[source] = new int[segment.size()];
      Arrays.fill(newDocs[source], DROPPED);
      for (int rank = 0; rank < segment.size(); rank++) {
        // In order of id, so that the sort has only runs to merge.
        int doc = segment instanceof WrittenSegment written ? written.idOrder().doc(rank) : rank;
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
    byKey = null;
    sortFields = List.of();
    shardEnds = new int[byShard.size()];
    int shards = 0;
    int doc = 0;
    for (List<Origin> origins : byShard.values()) {
      origins.sort(Comparator.comparing(Origin::id, Arrays::compareUnsigned));
      for (Origin origin : origins) {
        sources[doc] = origin.source;
        oldDocs[doc] = origin.doc;
        newDocs[origin.source][origin.doc] = doc++;
      }
      shardEnds[shards++] = doc;
    }
  }

  private DocOrder(DocOrder byKey, List<SortField> sortFields) {
    this.byKey = byKey;
    this.sortFields = sortFields;
    segments = byKey.segments;
    shardEnds = byKey.shardEnds;
    int[] places = IntStream.range(0, byKey.size()).toArray();
    for (SortField field : sortFields.reversed()) {
      sortShards(places, field.ranks(byKey));
    }
    sources = Arrays.stream(places).map(byKey::source).toArray();
    oldDocs = Arrays.stream(places).map(byKey::oldDoc).toArray();
    newDocs = Arrays.stream(byKey.newDocs).map(int[]::clone).toArray(int[][]::new);
    for (int doc = 0; doc < places.length; doc++) {
      newDocs[sources[doc]][oldDocs[doc]] = doc;
    }
  }

  /** The same documents, in the order that a segment with this mapping is best searched in. */
  public DocOrder sortedFor(Mapping mapping) {
    List<SortField> fields = SortField.choose(mapping, segments);
    return fields.isEmpty() ? byKey() : new DocOrder(byKey(), fields);
  }

  /** The same documents, by shard and then by id. */
  public DocOrder byKey() {
    return byKey == null ? this : byKey;
  }

  /** The number of the document that has this place in the order of keys. */
  public int docOfKey(int place) {
    return byKey == null ? place : newDoc(byKey.source(place), byKey.oldDoc(place));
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

  /** Whether it has some documents of one segment, in the order that they have there. */
  boolean onlyDrops() {
    return segments.size() == 1
        && size() > 0
        && IntStream.range(1, size()).allMatch(doc -> oldDocs[doc - 1] < oldDocs[doc]);
  }

  boolean isSorted() {
    return !sortFields.isEmpty();
  }

  boolean isSortedBy(int field) {
    return sortFields.stream().anyMatch(each -> each.number() == field);
  }

  int docsPerShard() {
    return size() / Math.max(1, shardEnds.length);
  }

  List<Segment> segments() {
    return segments;
  }

  Segment segmentOf(int newDoc) {
    return segments.get(sources[newDoc]);
  }

  /** Those with equal ranks keep their order. */
  private void sortShards(int[] places, int[] ranks) {
    long[] keys = new long[places.length];
    Arrays.setAll(keys, doc -> (long) ranks[places[doc]] << Integer.SIZE | doc);
    for (int shard = 0; shard < shardEnds.length; shard++) {
      Arrays.sort(keys, shard == 0 ? 0 : shardEnds[shard - 1], shardEnds[shard]);
    }
    int[] before = places.clone();
    Arrays.setAll(places, doc -> before[(int) keys[doc]]);
  }
}
