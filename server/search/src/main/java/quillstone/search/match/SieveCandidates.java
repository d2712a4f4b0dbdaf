package quillstone.search.match;

import static jdk.incubator.vector.VectorOperators.GE;
import static quillstone.index.segment.Vectors.FLOATS;
import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import quillstone.index.segment.ImpactScale;

/**
 * Documents in no order, each with a sum of bounds and the required clauses that it satisfies. One
 * may be here twice. Each thread has one set, and reuses it.
 */
final class SieveCandidates {
  static final int CAPACITY = 1 << 13;

  private static final int LENGTH = CAPACITY + 2 * DocBatch.LENGTH;
  private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);
  private static final ThreadLocal<SieveCandidates> OF_THREAD =
      ThreadLocal.withInitial(SieveCandidates::new);

  final int[] docs = new int[LENGTH];
  final float[] sums = new float[LENGTH];

  /** Each candidate's impact in the list at hand, or 0. */
  final int[] impacts = new int[LENGTH];

  /** Room for the documents that pass all lists, each above the bits of its bound. */
  final long[] survivors = new long[Sieve.MAX_SURVIVORS];

  private final int[] clauses = new int[LENGTH];
  int size;

  private SieveCandidates() {}

  static SieveCandidates ofThread() {
    return OF_THREAD.get();
  }

  /** Appends documents that no earlier list has brought, with their impacts in this one. */
  void append(DocBatch batch) {
    System.arraycopy(batch.docs, 0, docs, size, batch.size);
    System.arraycopy(batch.impacts, 0, impacts, size, batch.size);
    for (int at = size; at < size + batch.size; at += INTS.length()) {
      FloatVector.zero(FLOATS).intoArray(sums, at);
      IntVector.zero(INTS).intoArray(clauses, at);
    }
    size += batch.size;
  }

  /** Adds a list by the impacts, and keeps the candidates that can still reach the need. */
  void add(SieveList list, float need) {
    float least = need - list.rest;
    int kept = 0;
    for (int at = 0, end = size; at < end; at += INTS.length()) {
      var impact = IntVector.fromArray(INTS, impacts, at);
      VectorMask<Integer> present = impact.compare(GE, list.minImpact);
      FloatVector weight = FloatVector.broadcast(FLOATS, list.weight);
      FloatVector bound =
          weight.sub(weight.div(ImpactScale.maxDensities(impact).mul(list.densityFactor).add(1)));
      var sum = FloatVector.fromArray(FLOATS, sums, at).add(bound, present.cast(FLOATS));
      var met = IntVector.fromArray(INTS, clauses, at);
      met = met.blend(met.or(list.clauses), present);
      VectorMask<Integer> stays =
          sum.compare(GE, least)
              .cast(INTS)
              .and(met.and(list.closed).eq(list.closed))
              .and(LANES.lt(end - at));
      IntVector.fromArray(INTS, docs, at).compress(stays).intoArray(docs, kept);
      sum.compress(stays.cast(FLOATS)).intoArray(sums, kept);
      met.compress(stays).intoArray(clauses, kept);
      kept += stays.trueCount();
    }
    size = kept;
  }
}
