package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.FixedBitSet;

/** A list of {@link Entries}, less those that lack some bits of signature. */
final class ListPostings implements Postings.OfTerm {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final int ENTRIES_PER_LINE = 16;

  /** Processors with narrower vectors mostly lack the instruction, and emulate it slowly. */
  private static final boolean CAN_COMPRESS = LANES >= 8;

  /** The hardware prefetcher takes over in a longer scan. */
  private static final int TOUCHED_AT_START = 16 * ENTRIES_PER_LINE;

  /** About how far a guess is off in a list of a thousand entries. */
  private static final int SPREAD = ENTRIES_PER_LINE;

  private final MemorySegment memory;
  private final long start;
  private final int count;
  private final int maxImpact;

  /** Entries for each 65,536 documents, rounded down. */
  private final int density;

  private final int shift;
  private final int term;
  private final int signature;
  private int next;

  ListPostings(
      MemorySegment memory, long start, int count, int maxImpact, int segmentSize, int term) {
    this.memory = memory;
    this.start = start;
    this.count = count;
    this.maxImpact = Entries.impact(Entries.impactBits(maxImpact));
    this.term = term;
    density = (int) (((long) count << 16) / segmentSize);
    shift = Entries.documentShift(segmentSize);
    signature = 0;
  }

  private ListPostings(ListPostings all, int bits) {
    memory = all.memory;
    start = all.start;
    count = all.count;
    maxImpact = all.maxImpact;
    term = all.term;
    density = all.density;
    shift = all.shift;
    signature = Entries.fitted(bits, shift);
  }

  ListPostings having(int bits) {
    return new ListPostings(this, bits);
  }

  @Override
  public int term() {
    return term;
  }

  @Override
  public int countExcept(FixedBitSet dead) {
    long[] words = dead.getBits();
    int live = count;
    for (int at = 0; at < count; at++) {
      int document = documentAt(at);
      live -= (int) (words[document >>> 6] >>> document) & 1;
    }
    return live;
  }

  @Override
  public int cost() {
    // A signature rejects about nine entries in ten, at the small cost of a vector compare.
    return signature == 0 ? count : count / 8 + 1;
  }

  @Override
  public int maxImpact() {
    return maxImpact;
  }

  @Override
  public void rewind(int from) {
    next = from == 0 ? 0 : near(from, 0);
    while (next < count && documentAt(next) < from) {
      next++;
    }
  }

  @Override
  public boolean scan(int to, int minImpact, Batch batch) {
    int least = Entries.impactBits(minImpact);
    int at = next;
    batch.size = 0;
    for (; at < count && batch.hasRoom() && documentAt(at) < to; at += LANES) {
      IntVector entries = vectorAt(at);
      VectorMask<Integer> hits =
          entries
              .and(Entries.IMPACT_MASK)
              .compare(GE, least)
              .and(entries.and(signature).eq(signature))
              .and(INTS.indexInRange(at, count));
      if (CAN_COMPRESS) {
        entries.compress(hits).intoArray(batch.values, batch.size);
        batch.size += hits.trueCount();
      } else {
        for (long lanes = hits.toLong(); lanes != 0; lanes &= lanes - 1) {
          batch.values[batch.size++] = entryAt(at + Long.numberOfTrailingZeros(lanes));
        }
      }
    }
    for (int i = 0; i < batch.size; i++) {
      batch.documents[i] = batch.values[i] >>> shift;
      batch.values[i] = Entries.impact(batch.values[i]);
    }
    while (batch.size > 0 && batch.documents[batch.size - 1] >= to) {
      batch.size--;
    }
    next = at;
    return at < count && documentAt(at) < to;
  }

  @Override
  public void probe(Batch batch, int[] impacts) {
    int last = Math.max(0, count - LANES);
    int at = 0;
    for (int i = 0; i < batch.size; i++) {
      at = Math.min(last, near(batch.documents[i], at));
      impacts[i] = impactIn(at, batch.documents[i]);
    }
  }

  /** The document's impact if the vector at this index holds it with the signature, or else 0. */
  private int impactIn(int at, int document) {
    long hit = vectorAt(at).lanewise(LSHR, shift).eq(document).toLong() & Batch.firstLanes(count);
    int entry = entryAt(at + (Long.numberOfTrailingZeros(hit) & (LANES - 1)));
    // All ones if there was a hit and it has the signature.
    int found = (int) (-hit >> 63) & ((signature & ~entry) - 1) >> 31;
    return Entries.impact(entry) & found;
  }

  @Override
  public int touchStart() {
    return touch(0, TOUCHED_AT_START);
  }

  @Override
  public int touch(Batch batch) {
    int first = guess(batch.documents[0]) - SPREAD;
    int last = guess(batch.documents[batch.size - 1]) + SPREAD;
    if (last - first <= 3 * SPREAD * batch.size) {
      return touch(first, last);
    }
    int sum = 0;
    for (int i = 0; i < batch.size; i++) {
      int at = guess(batch.documents[i]);
      sum +=
          entryAt(Math.max(0, at - SPREAD))
              + entryAt(at)
              + entryAt(Math.min(count - 1, at + SPREAD));
    }
    return sum;
  }

  private int touch(int first, int last) {
    int sum = 0;
    int end = Math.min(count - 1, last);
    for (int at = Math.max(0, first); at < end; at += ENTRIES_PER_LINE) {
      sum += entryAt(at);
    }
    return sum + entryAt(end);
  }

  /** How many entries so many documents have, were they spread evenly. Never all of them. */
  private int guess(int documents) {
    return (int) (((long) documents * density) >> 16);
  }

  /**
   * An index, not before {@code from}, whose vector holds the first entry at or past the document,
   * if there is one. Documents are spread about evenly, so a guess lands within a few cache lines,
   * where a binary search would miss the cache at every step.
   */
  private int near(int document, int from) {
    int at = from;
    if (at + 2 * LANES < count) {
      int ahead = guess(document - documentAt(at));
      if (ahead > 2 * LANES) {
        at = Math.min(count - 1, at + ahead);
        while (at > from && documentAt(at) > document) {
          at = Math.max(from, at - LANES);
        }
      }
    }
    while (at + LANES < count && documentAt(at + LANES - 1) < document) {
      at += LANES;
    }
    return at;
  }

  private int documentAt(int index) {
    return entryAt(index) >>> shift;
  }

  private int entryAt(int index) {
    return memory.get(JAVA_INT_UNALIGNED, start + 4L * index);
  }

  private IntVector vectorAt(int index) {
    return IntVector.fromMemorySegment(INTS, memory, start + 4L * index, ByteOrder.nativeOrder());
  }
}
