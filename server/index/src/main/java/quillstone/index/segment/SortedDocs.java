package quillstone.index.segment;

import static quillstone.index.segment.Vectors.INTS;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * A decoded stretch of a list, in which a batch is found by merging. Where the list has only a few
 * postings for each document of the batch, that takes under half the instructions of looking each
 * up, and reads memory in order. Each thread has one, and reuses it.
 */
public final class SortedDocs {
  public static final int CAPACITY = 8 * PostingBatch.CAPACITY;

  private static final int STEP = 8;
  private static final ThreadLocal<SortedDocs> OWN = ThreadLocal.withInitial(SortedDocs::new);

  /** It has room for a whole vector and a step past the capacity. */
  public final int[] docs = new int[CAPACITY + 32];

  private final int[] places = new int[CAPACITY];

  private SortedDocs() {}

  public static SortedDocs ofThread() {
    return OWN.get();
  }

  /**
   * Does the work of {@link Postings#find} among the first so many of its documents.
   *
   * @param count at least the lanes of a vector, and at most the capacity
   * @param firstRank that of the first of its documents
   */
  public int find(int size, int firstRank, int[] wanted, int count, int[] indexes, int[] ranks) {
    Arrays.fill(docs, size, size + STEP, Integer.MAX_VALUE);
    int last = count - INTS.length();
    for (int i = 0, from = 0; i < last; i += INTS.length()) {
      place(wanted, i, from);
      from = places[i + INTS.length() - 1];
    }
    place(wanted, last, last == 0 ? 0 : places[last - 1]);
    int found = 0;
    for (int i = 0; i < count; i++) {
      int place = places[i];
      indexes[found] = i;
      ranks[found] = firstRank + place;
      found += (docs[place] - wanted[i] - 1) >>> 31;
    }
    return found;
  }

  /** Counts for a vector of documents how many of its own are lower, as all before a place are. */
  private void place(int[] wanted, int first, int from) {
    int[] own = docs;
    var some = IntVector.fromArray(INTS, wanted, first);
    var lower = IntVector.broadcast(INTS, from);
    int highest = wanted[first + INTS.length() - 1];
    int at = from;
    do {
      for (int k = 0; k < STEP; k++) {
        lower =
            lower.sub(
                IntVector.broadcast(INTS, own[at + k])
                    .sub(some)
                    .lanewise(VectorOperators.ASHR, 31));
      }
      at += STEP;
    } while (own[at - 1] < highest);
    lower.intoArray(places, first);
  }
}
