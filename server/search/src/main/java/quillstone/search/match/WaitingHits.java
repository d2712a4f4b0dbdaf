package quillstone.search.match;

import static quillstone.index.segment.Vectors.LONGS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.LongVector;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;

/**
 * The documents that reach the bar of a {@link TopScores} and are not yet in its order. Most soon
 * fall below it, so each is only a <em>key</em>: its score, above a number for its segment, above
 * the document. The settled hits have keys too, for their scores. Owned by one thread at a time.
 */
final class WaitingHits {
  private static final int DOC_BITS = 24;
  private static final int DOC_MASK = (1 << DOC_BITS) - 1;

  /** Stands for the segment of a settled hit. */
  private static final int SETTLED = 0xFF;

  /** So many keys are sorted soonest by counting the lower ones of each, which takes no branch. */
  private static final int MAX_COUNTED = 80;

  private static final int MAX_INSERTED = 12;

  private static final long[] NONE = new long[0];

  private final List<Segment> segments = new ArrayList<>();

  /** Complements, so that the best sort first. */
  private long[] keys = NONE;

  private long[] spare = NONE;
  private int size;
  private int sorted;

  int size() {
    return size;
  }

  boolean areAllSettled() {
    return segments.isEmpty();
  }

  boolean isFull() {
    return segments.size() == SETTLED;
  }

  int unsorted() {
    return size - sorted;
  }

  /** Takes a batch with exact scores. */
  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  void add(Segment segment, DocBatch batch) {
    int number = 0;
    while (number < segments.size() && segments.get(number) != segment) {
      number++;
    }
    if (number == segments.size()) {
      segments.add(segment);
    }
    keys = ArrayUtil.grow(keys, Math.max(MAX_COUNTED / 2, size + batch.size));
    for (int i = 0; i < batch.size; i++) {
      keys[size + i] = keyOf((float) batch.scores[i], number, batch.docs[i]);
    }
    size += batch.size;
  }

  /** Begins again with these hits, which are in order. */
  void reset(List<ScoredDoc> settled) {
    segments.clear();
    size = settled.size();
    sorted = size;
    keys = ArrayUtil.grow(keys, size);
    for (int i = 0; i < size; i++) {
      keys[i] = keyOf(settled.get(i).score(), SETTLED, DOC_MASK - i);
    }
  }

  /** Keeps so many, and those that tie with the last of them. Returns its score. */
  float keepBest(int count) {
    sort();
    float last = scoreOf(keys[count - 1]);
    int end = count;
    while (end < size && scoreOf(keys[end]) == last) {
      end++;
    }
    size = end;
    sorted = end;
    return last;
  }

  /** Those that are not settled, in order. Of any segment's ties it gives only so many. */
  List<ScoredDoc> toHits(int mostTies) {
    sort();
    touchRanksOfTies();
    var hits = new ArrayList<ScoredDoc>(Math.min(size, 2 * mostTies));
    boolean segmentsTie = false;
    for (int from = 0, to = 1; from < size; from = to++) {
      while (to < size && areAlike(keys[from], keys[to])) {
        to++;
      }
      segmentsTie |= to < size && scoreOf(keys[to]) == scoreOf(keys[from]);
      if (numberOf(keys[from]) != SETTLED) {
        segmentsTie |= !addTies(from, to, mostTies, hits);
      }
    }
    if (segmentsTie) {
      ScoredDoc.touchIdsOfTies(hits);
      hits.sort(ScoredDoc::compare);
    }
    return hits;
  }

  /** Takes keys that are alike. False if it cannot put them in order without their ids. */
  private boolean addTies(int from, int to, int most, List<ScoredDoc> hits) {
    Segment segment = segments.get(numberOf(keys[from]));
    float score = scoreOf(keys[from]);
    IdOrder order = to - from == 1 ? null : segment.idOrder();
    if (order == null) {
      for (int i = from; i < to; i++) {
        hits.add(new ScoredDoc(segment, docOf(keys[i]), score));
      }
      return to - from == 1;
    }
    long[] ranked = new long[to - from];
    for (int i = from; i < to; i++) {
      ranked[i - from] = (long) order.rank(docOf(keys[i])) << Integer.SIZE | docOf(keys[i]);
    }
    int count = keepLow(ranked, most, segment.size());
    sort(ranked, count);
    for (int i = 0; i < Math.min(most, count); i++) {
      hits.add(new ScoredDoc(segment, (int) ranked[i], score, (int) (ranked[i] >> Integer.SIZE)));
    }
    return true;
  }

  /** Moves to the front at least so many with the lowest ranks, and returns how many they are. */
  private static int keepLow(long[] ranked, int least, int ranks) {
    long limit = (long) Math.min(ranks, 2.0 * least * ranks / ranked.length) << Integer.SIZE;
    int kept = 0;
    for (int i = 0; i < ranked.length; i++) {
      long own = ranked[i];
      ranked[i] = ranked[kept];
      ranked[kept] = own;
      kept += (int) ((own - limit) >>> 63);
    }
    return kept < least ? ranked.length : kept;
  }

  /** In a loop of its own, the cache misses overlap. */
  private void touchRanksOfTies() {
    int loaded = 0;
    for (int i = 1; i < Math.min(size, MAX_COUNTED / 2); i++) {
      if (areAlike(keys[i - 1], keys[i]) && numberOf(keys[i]) != SETTLED) {
        IdOrder order = segments.get(numberOf(keys[i])).idOrder();
        loaded += order == null ? 0 : order.rank(docOf(keys[i - 1])) + order.rank(docOf(keys[i]));
      }
    }
    Prefetcher.keep(loaded);
  }

  private void sort() {
    if (size - sorted > MAX_INSERTED) {
      sort(keys, size);
      sorted = size;
    }
    for (; sorted < size; sorted++) {
      long key = keys[sorted];
      int at = sorted;
      for (; at > 0 && keys[at - 1] > key; at--) {
        keys[at] = keys[at - 1];
      }
      keys[at] = key;
    }
  }

  /** They must all differ. */
  private void sort(long[] numbers, int count) {
    if (count > MAX_COUNTED || count <= 3) {
      Arrays.sort(numbers, 0, count);
      return;
    }
    spare = spare.length == 0 ? new long[MAX_COUNTED + LONGS.length()] : spare;
    System.arraycopy(numbers, 0, spare, 0, count);
    LongVector.broadcast(LONGS, Long.MAX_VALUE).intoArray(spare, count);
    for (int i = 0; i < count; i++) {
      int lower = 0;
      for (int other = 0; other < count; other += LONGS.length()) {
        lower += LongVector.fromArray(LONGS, spare, other).lt(spare[i]).trueCount();
      }
      numbers[lower] = spare[i];
    }
  }

  /** Whether they have one score and one segment. */
  private static boolean areAlike(long key, long other) {
    return (key ^ other) >>> DOC_BITS == 0;
  }

  private static long keyOf(float score, int number, int doc) {
    return ~((long) NumericUtils.floatToSortableInt(score) << Integer.SIZE
        | (long) number << DOC_BITS
        | doc);
  }

  private static float scoreOf(long key) {
    return NumericUtils.sortableIntToFloat((int) (~key >> Integer.SIZE));
  }

  private static int numberOf(long key) {
    return (int) ~key >>> DOC_BITS;
  }

  private static int docOf(long key) {
    return (int) ~key & DOC_MASK;
  }
}
