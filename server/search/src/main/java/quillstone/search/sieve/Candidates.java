package quillstone.search.sieve;

import static java.nio.ByteOrder.nativeOrder;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static quillstone.index.segment.Vectors.INTS;
import static quillstone.search.table.KeyLists.IMPACT_BITS;
import static quillstone.search.table.KeyLists.MAX_IMPACT;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import org.apache.lucene.util.ArrayUtil;
import quillstone.model.cluster.ShardSet;
import quillstone.search.table.IntMemory;
import quillstone.search.table.YoungTable;

/** Documents in any order, some perhaps twice, each with what it has gathered so far. */
final class Candidates {
  /** A sum has its units in so many bits, beneath one for each required clause that it has met. */
  static final int UNIT_BITS = 20;

  static final int UNITS = (1 << UNIT_BITS) - 1;

  private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);
  private static final int BINS = 64;

  int[] docs = new int[1 << 12];
  int[] sums = new int[docs.length];

  /** Room for each one's impact in the list at hand. */
  int[] impacts = new int[docs.length];

  int size;
  private final int[] bins = new int[BINS + 1];

  void makeRoom(int more) {
    if (size + more + INTS.length() > docs.length) {
      docs = ArrayUtil.grow(docs, size + more + INTS.length());
      sums = Arrays.copyOf(sums, docs.length);
      impacts = new int[docs.length];
    }
  }

  /**
   * Takes a list's postings that have the least impact or more. The base may have clauses' bits.
   */
  void addAll(IntMemory memory, int from, int count, int least, int base, int slope) {
    makeRoom(count);
    int found = size;
    for (int done = 0; done < count; done += INTS.length()) {
      var some =
          IntVector.fromMemorySegment(
              INTS, memory.segment(), IntMemory.offsetOf(from + done), nativeOrder());
      var wanted = some.and(MAX_IMPACT).compare(GE, least).and(LANES.lt(count - done));
      some = some.compress(wanted);
      some.lanewise(LSHR, IMPACT_BITS).intoArray(docs, found);
      some.and(MAX_IMPACT).mul(slope).lanewise(LSHR, IMPACT_BITS).add(base).intoArray(sums, found);
      found += wanted.trueCount();
    }
    size = found;
  }

  /**
   * Adds the {@link #impacts} that are the least or more, and the bits of the clauses they meet.
   */
  void addImpacts(int least, int base, int slope, int clauses) {
    for (int at = 0; at < size; at += INTS.length()) {
      var impact = IntVector.fromArray(INTS, impacts, at);
      var sum = IntVector.fromArray(INTS, sums, at);
      var more = sum.add(impact.mul(slope).lanewise(LSHR, IMPACT_BITS)).add(base).or(clauses);
      sum.blend(more, impact.compare(GE, least)).intoArray(sums, at);
    }
  }

  /** Keeps those that have so many units, and have met all these clauses. */
  void retain(int need, int clauses) {
    int kept = 0;
    for (int at = 0, to = size; at < to; at += INTS.length()) {
      var sum = IntVector.fromArray(INTS, sums, at);
      var stays =
          sum.and(UNITS | clauses).compare(GE, Math.max(0, need) + clauses).and(LANES.lt(to - at));
      IntVector.fromArray(INTS, docs, at).compress(stays).intoArray(docs, kept);
      sum.compress(stays).intoArray(sums, kept);
      kept += stays.trueCount();
    }
    size = kept;
  }

  /** From this one on, keeps those whose impact is 0. */
  void retainAbsent(int from) {
    int kept = from;
    for (int i = from; i < size; i++) {
      docs[kept] = docs[i];
      sums[kept] = sums[i];
      kept += (impacts[i] - 1) >>> 31;
    }
    size = kept;
  }

  void retainShards(YoungTable table, ShardSet shards, int from) {
    for (int i = from; i < size; i++) {
      impacts[i] = shards.contains(table.shard(docs[i])) ? 0 : 1;
    }
    retainAbsent(from);
  }

  /** Gives their indexes, roughly from the highest units down if they are many. */
  int[] bestFirst(int low, int high, int few) {
    int[] order = impacts;
    if (size <= few) {
      for (int i = 0; i < size; i++) {
        order[i] = i;
      }
      return order;
    }
    int shift =
        Math.max(
            0,
            Integer.numberOfLeadingZeros(BINS - 1)
                - Integer.numberOfLeadingZeros(Math.max(1, high - low)));
    Arrays.fill(bins, 0);
    for (int i = 0; i < size; i++) {
      bins[binOf(i, high, shift) + 1]++;
    }
    for (int bin = 0; bin < BINS; bin++) {
      bins[bin + 1] += bins[bin];
    }
    for (int i = 0; i < size; i++) {
      order[bins[binOf(i, high, shift)]++] = i;
    }
    return order;
  }

  private int binOf(int index, int high, int shift) {
    return Math.max(0, Math.min(BINS - 1, (high - (sums[index] & UNITS)) >> shift));
  }
}
