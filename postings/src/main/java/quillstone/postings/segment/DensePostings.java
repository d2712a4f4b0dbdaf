package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static jdk.incubator.vector.VectorOperators.UGE;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.FixedBitSet;

/** A common term's impact in every document, or 0. A probe is one load, and loads overlap. */
final class DensePostings implements Postings.OfTerm {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  private final MemorySegment memory;
  private final long start;
  private final int count;
  private final int maxImpact;
  private final int term;
  private int next;

  DensePostings(MemorySegment memory, long start, int count, int maxImpact, int term) {
    this.memory = memory;
    this.start = start;
    this.count = count;
    this.maxImpact = maxImpact;
    this.term = term;
  }

  @Override
  public int term() {
    return term;
  }

  @Override
  public int countExcept(FixedBitSet dead) {
    long[] words = dead.getBits();
    int live = count;
    for (int at = 0; at < dead.length(); at += BYTES.length()) {
      // A word with no dead document spares the load, and has no bit set past the segment's end.
      long gone = words[at >>> 6] >>> at;
      live -= gone == 0 ? 0 : Long.bitCount(gone & atLeast(1, at));
    }
    return live;
  }

  @Override
  public int cost() {
    return count;
  }

  @Override
  public int maxImpact() {
    return maxImpact;
  }

  @Override
  public void rewind(int from) {
    next = from;
  }

  @Override
  public boolean scan(int to, int minImpact, Batch batch) {
    int at = next;
    batch.size = 0;
    for (; at < to && batch.hasRoom(); at += BYTES.length()) {
      long hits = atLeast(minImpact, at) & Batch.firstLanes(to - at);
      for (; hits != 0; hits &= hits - 1) {
        int document = at + Long.numberOfTrailingZeros(hits);
        batch.add(document, impactOf(document));
      }
    }
    next = at;
    return at < to;
  }

  @Override
  public void probe(Batch batch, int[] impacts) {
    for (int i = 0; i < batch.size; i++) {
      impacts[i] = impactOf(batch.documents[i]);
    }
  }

  @Override
  public int touch(Batch batch) {
    int sum = 0;
    for (int i = 0; i < batch.size && batch.size < Batch.OVERLAPPING; i++) {
      sum += impactOf(batch.documents[i]);
    }
    return sum;
  }

  /** A bit for each document of a vector that has at least this impact. */
  private long atLeast(int impact, int from) {
    return ByteVector.fromMemorySegment(BYTES, memory, start + from, ByteOrder.nativeOrder())
        .compare(UGE, (byte) impact)
        .toLong();
  }

  private int impactOf(int document) {
    return Byte.toUnsignedInt(memory.get(JAVA_BYTE, start + document));
  }
}
