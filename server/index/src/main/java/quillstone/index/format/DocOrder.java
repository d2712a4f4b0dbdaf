package quillstone.index.format;

import java.util.Arrays;
import java.util.List;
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

  private final List<Segment> segments;
  private final int[][] newDocs;
  private final int[] keptBySource;
  private final int[] sources;
  private final int[] oldDocs;

  /** In the order of ids alone, the places in the order of keys. */
  private final int[] placesById;

  private final @Nullable DocOrder byKey;
  private final List<SortField> sortFields;

  /** Where each shard that has documents ends. */
  private final int[] shardEnds;

  /** The order of keys: by shard and then by id. No id may be live in two places. */
  public DocOrder(List<SegmentView> views, IntPredicate keepsShard) {
    segments = views.stream().map(SegmentView::segment).toList();
    newDocs = new int[views.size()][];
    Arrays.setAll(newDocs, source -> new int[segments.get(source).size()]);
    Arrays.stream(newDocs).forEach(each -> Arrays.fill(each, DROPPED));
    var ids = new IdMerger(views, keepsShard);
    keptBySource = ids.keptBySource();
    long size = Arrays.stream(keptBySource).asLongStream().sum();
    if (size > Segment.MAX_DOCUMENTS) {
      throw new IllegalArgumentException(size + " documents are too many for one segment");
    }
    sources = new int[(int) size];
    oldDocs = new int[(int) size];
    placesById = new int[(int) size];
    byKey = null;
    sortFields = List.of();
    int[] next = ids.shardStarts();
    shardEnds = Arrays.stream(next).distinct().skip(1).toArray();
    for (int rank = 0; rank < size; rank++) {
      ids.next();
      int doc = next[segments.get(ids.source()).shard(ids.doc())]++;
      sources[doc] = ids.source();
      oldDocs[doc] = ids.doc();
      newDocs[ids.source()][ids.doc()] = doc;
      placesById[rank] = doc;
    }
  }

  private DocOrder(DocOrder byKey, List<SortField> sortFields) {
    this.byKey = byKey;
    this.sortFields = sortFields;
    segments = byKey.segments;
    keptBySource = byKey.keptBySource;
    shardEnds = byKey.shardEnds;
    placesById = byKey.placesById;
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

  public byte[] id(int newDoc) {
    return segmentOf(newDoc).id(oldDocs[newDoc]);
  }

  public int oldDoc(int newDoc) {
    return oldDocs[newDoc];
  }

  /** The document's new number, or {@link #DROPPED}. */
  public int newDoc(int source, int oldDoc) {
    return newDocs[source][oldDoc];
  }

  /** {@link #newDoc} for each document of a source. The caller must not change it. */
  int[] newDocs(int source) {
    return newDocs[source];
  }

  /** The document that has this place in the order of ids alone. */
  int docOfId(int rank) {
    return docOfKey(placesById[rank]);
  }

  /** How many documents it has of a source. */
  int keptOf(int source) {
    return keptBySource[source];
  }

  boolean keepsOrderOf(int source) {
    int last = DROPPED;
    for (int doc : newDocs[source]) {
      if (doc != DROPPED && doc < last) {
        return false;
      }
      last = Math.max(last, doc);
    }
    return true;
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

  public List<Segment> segments() {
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
