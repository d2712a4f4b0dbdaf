package quillstone.postings.segment;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.FixedBitSet;

/** A list of {@link Entries}, less those that lack some bits of signature. */
final class ListPostings implements Postings.OfTerm {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final int ENTRIES_PER_LINE = 16;

  /** The hardware prefetcher takes over in a longer scan. */
  private static final int TOUCHED_AT_START = 16 * ENTRIES_PER_LINE;

  /** About how far a guess is off in a list of a thousand entries. */
  private static final int SPREAD = ENTRIES_PER_LINE;

  /** With more entries than this between documents, jumping ahead beats walking. */
  private static final int MAX_WALK_PER_DOCUMENT = 48;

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
      long hits =
          entries.and(Entries.IMPACT_MASK).compare(GE, least).toLong()
              & entries.and(signature).eq(signature).toLong()
              & Batch.firstLanes(count - at);
      for (; hits != 0; hits &= hits - 1) {
        int entry = entryAt(at + Long.numberOfTrailingZeros(hits));
        batch.add(entry >>> shift, Entries.impact(entry));
      }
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
    int span = guess(batch.documents[batch.size - 1] - batch.documents[0]);
    if (last > 0 && span < MAX_WALK_PER_DOCUMENT * batch.size) {
      walk(batch, impacts, last);
      return;
    }
    int at = 0;
    for (int i = 0; i < batch.size; i++) {
      at = Math.min(last, near(batch.documents[i], at));
      impacts[i] = impactIn(at, batch.documents[i]);
    }
  }

  /**
   * Moves on either to the next vector or to the next document. Which one is too random to predict,
   * so it is settled by arithmetic, and a document's result is overwritten until it is final.
   */
  private void walk(Batch batch, int[] impacts, int last) {
    int at = Math.min(last, near(batch.documents[0], 0));
    int i = 0;
    while (i < batch.size && at < last) {
      int document = batch.documents[i];
      impacts[i] = impactIn(at, document);
      int behind = (documentAt(at + LANES - 1) - document) >>> 31;
      at += behind * LANES;
      i += 1 - behind;
    }
    for (; i < batch.size; i++) {
      impacts[i] = impactIn(last, batch.documents[i]);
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
