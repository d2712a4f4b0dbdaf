package quillstone.search.sieve;

import static java.nio.ByteOrder.nativeOrder;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.ZERO_EXTEND_B2S;
import static quillstone.index.segment.Vectors.SHORTS;
import static quillstone.search.table.KeyLists.IMPACT_BITS;
import static quillstone.search.table.KeyLists.MAX_IMPACT;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import quillstone.search.table.IntMemory;

/**
 * A sum for every document, in 16 units at a time. It is cheaper than candidates for long queries
 * and common words.
 */
final class SweptSums {
  private static final VectorSpecies<Byte> HALF =
      VectorSpecies.of(byte.class, VectorShape.forBitSize(SHORTS.vectorBitSize() / 2));
  private static final int DROPPED_BITS = 4;
  private static final int SHIFT = IMPACT_BITS + DROPPED_BITS;
  private static final int SAMPLED_VECTORS = 64;

  private short[] sums = new short[0];

  /** For each vector with a candidate, its first document above a bit for each lane. */
  private long[] reached = new long[0];

  private int docs;

  /** By how much a sum may be too low. It is 0 while all are clear. */
  private int lost;

  void start(int documents, int capacity) {
    docs = documents;
    if (lost != 0 || sums.length < capacity + SHORTS.length()) {
      sums = new short[capacity + SHORTS.length()];
      reached = new long[sums.length / SHORTS.length() + 1];
    }
    lost = 1;
  }

  void addList(IntMemory memory, int from, int count, int base, int slope) {
    memory.touch(from, count);
    int rounded = (base + (1 << DROPPED_BITS)) << IMPACT_BITS;
    for (int at = from; at < from + count; at++) {
      int posting = memory.get(at);
      sums[posting >>> IMPACT_BITS] +=
          (short) (((posting & MAX_IMPACT) * slope + rounded) >>> SHIFT);
    }
  }

  /** Every document gets the base, whether or not it has the key. */
  void addDense(IntMemory memory, int address, int base, int slope) {
    int shift = Math.min(SHIFT, Integer.numberOfLeadingZeros(slope) - SHIFT);
    short factor = (short) ((slope >> (SHIFT - shift)) + 1);
    long offset = IntMemory.offsetOf(address);
    for (int at = 0; at < docs; at += SHORTS.length()) {
      var impacts =
          ByteVector.fromMemorySegment(HALF, memory.segment(), offset + at, nativeOrder());
      ((ShortVector) impacts.convertShape(ZERO_EXTEND_B2S, SHORTS, 0))
          .mul(factor)
          .lanewise(LSHR, shift)
          .add(ShortVector.fromArray(SHORTS, sums, at))
          .intoArray(sums, at);
    }
    lost += 2 + (base >> DROPPED_BITS);
  }

  /** About what share of the documents have so many units. */
  float shareWith(int need) {
    short least = leastFor(need);
    int step = SHORTS.length() * (1 + docs / SHORTS.length() / SAMPLED_VECTORS);
    int found = 0;
    for (int at = 0; at < docs; at += step) {
      found += ShortVector.fromArray(SHORTS, sums, at).compare(GE, least).trueCount();
    }
    return (float) found / (Math.ceilDiv(docs, step) * SHORTS.length());
  }

  /** About the most units that any document has. */
  int highest() {
    var most = ShortVector.zero(SHORTS);
    for (int at = 0; at < docs; at += SHORTS.length()) {
      most = most.max(ShortVector.fromArray(SHORTS, sums, at));
    }
    return most.reduceLanes(MAX) << DROPPED_BITS;
  }

  /** Makes candidates of the documents with so many units, as if they had met these clauses. */
  void finish(int need, int clauses, Candidates out) {
    out.makeRoom(docs + SHORTS.length());
    int count = 0;
    for (int i = 0, vectors = findVectors(leastFor(need)); i < vectors; i++) {
      int first = (int) (reached[i] >>> Integer.SIZE);
      for (int lanes = (int) reached[i]; lanes != 0; lanes &= lanes - 1) {
        int doc = first + Integer.numberOfTrailingZeros(lanes);
        out.docs[count] = doc;
        out.sums[count] = ((sums[doc] + lost) << DROPPED_BITS) | clauses;
        count += (doc - docs) >>> 31;
      }
    }
    out.size = count;
    Arrays.fill(sums, 0, docs + SHORTS.length(), (short) 0);
    lost = 0;
  }

  private int findVectors(short least) {
    int count = 0;
    for (int at = 0; at < docs; at += SHORTS.length()) {
      long lanes = ShortVector.fromArray(SHORTS, sums, at).compare(GE, least).toLong();
      reached[count] = ((long) at << Integer.SIZE) | lanes;
      count += (int) (-lanes >>> 63);
    }
    return count;
  }

  private short leastFor(int need) {
    return (short) Math.max(0, (need >> DROPPED_BITS) - lost);
  }
}
