package quillstone.index.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static quillstone.index.segment.Vectors.BYTES;
import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Positions;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;

/** Postings that end with their impacts, a byte for each, of which 64 are compared at once. */
public abstract class ImpactArrayPostings extends Postings implements WrittenPostings {
  /** A longer list takes longer to load whole than the few places that a search may need. */
  private static final int MAX_PREFETCHED_BYTES = 4096;

  private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);

  protected final Section section;
  private final FieldData field;
  private final TermEntry term;
  protected final long impacts;

  /** So many bytes tell the postings' documents. */
  protected ImpactArrayPostings(FieldData field, TermEntry term, long docBytes) {
    this.field = field;
    this.term = term;
    section = field.section();
    impacts = term.postingsOffset() + docBytes;
    section.check(term.postingsOffset(), impacts + term.size());
  }

  @Override
  public final TermEntry term() {
    return term;
  }

  @Override
  public final int size() {
    return term.size();
  }

  @Override
  public final int maxImpact() {
    return term.maxImpact();
  }

  @Override
  public final @Nullable Postings best() {
    return term.openTier(field, impacts + term.size());
  }

  @Override
  public final void prefetch(Prefetcher prefetcher) {
    if (impacts + size() - term.postingsOffset() <= MAX_PREFETCHED_BYTES) {
      prefetcher.add(section, term.postingsOffset(), impacts + size());
    }
  }

  @Override
  public final void toImpacts(int[] ranks, int count) {
    for (int i = 0; i < count; i++) {
      ranks[i] = impact(ranks[i]);
    }
  }

  @Override
  public final Positions positions() {
    return field.positions(term);
  }

  /** Appends the impacts of so many postings from this rank on. Their documents are to follow. */
  protected final void copyImpacts(int rank, int count, PostingBatch batch) {
    for (int i = 0; i < count; i += INTS.length()) {
      var some =
          ByteVector.fromMemorySegment(
              BYTES,
              section.memoryAt(impacts + rank + i, BYTES.vectorByteSize()),
              impacts + rank + i,
              LITTLE_ENDIAN);
      ((IntVector) some.convertShape(VectorOperators.B2I, INTS, 0))
          .and(ImpactScale.MAX)
          .intoArray(batch.impacts, batch.size + i);
    }
  }

  /**
   * Lists the indexes of those among so many documents whose bit is set in a bitmap, and returns
   * how many they are.
   *
   * @param shift a bit stands for 2 to the power of this many documents
   */
  final int sift(long bitmap, int shift, int[] docs, int count, int[] indexes) {
    // Where this loop stores does not depend on what it loads, so its cache misses overlap.
    for (int i = 0; i < count; i++) {
      indexes[i] = section.getByte(bitmap + (docs[i] >> (shift + 3)));
    }
    int kept = 0;
    int i = 0;
    for (; i + INTS.length() <= count; i += INTS.length()) {
      IntVector places =
          IntVector.fromArray(INTS, docs, i).lanewise(VectorOperators.LSHR, shift).and(7);
      VectorMask<Integer> set =
          IntVector.fromArray(INTS, indexes, i).lanewise(VectorOperators.LSHR, places).and(1).eq(1);
      LANES.add(i).compress(set).intoArray(indexes, kept);
      kept += set.trueCount();
    }
    for (; i < count; i++) {
      int bit = indexes[i] >> (docs[i] >> shift & 7) & 1;
      indexes[kept] = i;
      kept += bit;
    }
    return kept;
  }

  /** Looks up again those of so many found documents whose rank is negative. */
  protected final int settle(int[] docs, int count, int[] indexes, int[] ranks) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      int rank = ranks[i] < 0 ? rank(docs[indexes[i]]) : ranks[i];
      indexes[found] = indexes[i];
      ranks[found] = rank;
      found += ~rank >>> 31;
    }
    return found;
  }

  protected final int impact(int rank) {
    return section.getByte(impacts + rank);
  }

  /** A bit for each of up to 64 impacts from one rank on, before a higher one. */
  protected final long atLeast(int minImpact, int rank, int end) {
    return atLeast(minImpact, rank) & (-1L >>> -Math.min(Long.SIZE, end - rank));
  }

  /** A bit for each of the 64 impacts from this rank on. Those past the last are undefined. */
  protected final long atLeast(int minImpact, int rank) {
    long passing = 0;
    for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
      long offset = impacts + rank + lane;
      var some =
          ByteVector.fromMemorySegment(
              BYTES, section.memoryAt(offset, BYTES.vectorByteSize()), offset, LITTLE_ENDIAN);
      passing |= some.compare(VectorOperators.UGE, (byte) minImpact).toLong() << lane;
    }
    return passing;
  }
}
