package quillstone.search.sieve;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.search.match.ScoredDoc;
import quillstone.search.table.TableView;
import quillstone.search.table.YoungTable;

/**
 * The best few of a table's documents, by score and then by id. The <em>bar</em> is the floor, or
 * the last hit once there are enough. Ids are read only if their starts are equal.
 */
final class TableHits {
  private static final int ID_WORK = 32;

  private final TableView view;
  private final int[] docs;
  private final float[] scores;
  private final byte @Nullable [] floorId;
  private int size;

  /** About how many leaves have been scored, with the cost of reading ids counted likewise. */
  long work;

  float barScore;

  /** A document whose id starts with more loses a tie with the bar. */
  long barIdStart;

  TableHits(TableView view, int limit, float floor, byte @Nullable [] floorId) {
    this.view = view;
    this.floorId = floorId;
    docs = new int[limit];
    scores = new float[limit];
    barScore = floor;
    barIdStart = floorId == null ? Long.MAX_VALUE : YoungTable.startOf(floorId);
  }

  /**
   * Loads what judging these documents will read. In a loop of its own the cache misses overlap.
   */
  void touch(int[] candidates, float[] theirScores, int count) {
    long loaded = 0;
    for (int i = 0; i < count; i++) {
      int doc = candidates[i] & ~(Float.floatToRawIntBits(theirScores[i] - barScore) >> 31);
      loaded += view.table.idStart(doc) + view.place(doc);
    }
    Prefetcher.keep((int) loaded);
  }

  boolean mayWant(int doc, float score) {
    return score > barScore || (score == barScore && view.table.idStart(doc) <= barIdStart);
  }

  /** The document must be live. */
  boolean wants(int doc, float score) {
    if (score != barScore) {
      return score > barScore;
    }
    if (size == docs.length) {
      return precedes(doc, docs[size - 1]);
    }
    long start = view.table.idStart(doc);
    return floorId == null
        || start < barIdStart
        || (start == barIdStart && Arrays.compareUnsigned(idOf(doc), floorId) <= 0);
  }

  /** Takes a document that it wants and does not have. */
  void add(int doc, float score) {
    size = Math.min(docs.length, size + 1);
    int at = size - 1;
    while (at > 0
        && (score > scores[at - 1] || (score == scores[at - 1] && precedes(doc, docs[at - 1])))) {
      docs[at] = docs[at - 1];
      scores[at] = scores[at - 1];
      at--;
    }
    docs[at] = doc;
    scores[at] = score;
    if (size == docs.length) {
      barScore = scores[size - 1];
      barIdStart = view.table.idStart(docs[size - 1]);
    }
  }

  /** The best first. */
  List<ScoredDoc> toList() {
    var hits = new ArrayList<ScoredDoc>(size);
    for (int i = 0; i < size; i++) {
      hits.add(new ScoredDoc(view.segment(docs[i]), view.local(docs[i]), scores[i]));
    }
    return hits;
  }

  private boolean precedes(int doc, int other) {
    long mine = view.table.idStart(doc);
    long theirs = view.table.idStart(other);
    return mine == theirs ? Arrays.compareUnsigned(idOf(doc), idOf(other)) < 0 : mine < theirs;
  }

  private byte[] idOf(int doc) {
    work += ID_WORK;
    return view.segment(doc).id(view.local(doc));
  }
}
