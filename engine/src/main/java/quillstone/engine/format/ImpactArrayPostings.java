package quillstone.engine.format;

import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import quillstone.engine.io.Section;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/** Postings that end with their impacts, a byte for each, of which 64 are compared at once. */
abstract class ImpactArrayPostings implements Postings {
  static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;

  final Section section;
  private final FieldData field;
  private final TermEntry term;
  private final long impacts;

  /** So many bytes tell the postings' documents. */
  ImpactArrayPostings(FieldData field, TermEntry term, long docBytes) {
    this.field = field;
    this.term = term;
    section = field.section();
    impacts = term.postingsOffset() + docBytes;
    section.check(term.postingsOffset(), impacts + term.size());
  }

  /** Keeps the first so many ranks that are not negative, and the indexes that go with them. */
  static int retainFound(int[] indexes, int[] ranks, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int rank = ranks[i];
      indexes[kept] = indexes[i];
      ranks[kept] = rank;
      kept += ~rank >>> 31;
    }
    return kept;
  }

  /** The same where each rank's index is its own place. */
  static int listFound(int[] indexes, int[] ranks, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int rank = ranks[i];
      indexes[kept] = i;
      ranks[kept] = rank;
      kept += ~rank >>> 31;
    }
    return kept;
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
  public final void toImpacts(int[] ranks, int count) {
    for (int i = 0; i < count; i++) {
      ranks[i] = impact(ranks[i]);
    }
  }

  @Override
  public final Positions positions() {
    return field.positions(term);
  }

  final int impact(int rank) {
    return section.getByte(impacts + rank);
  }

  /** A bit for each of the 64 impacts from this rank on. Those past the last are undefined. */
  final long atLeast(int minImpact, int rank) {
    long passing = 0;
    for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
      long offset = impacts + rank + lane;
      var some =
          ByteVector.fromMemorySegment(BYTES, section.memory(), offset, ByteOrder.nativeOrder());
      passing |= some.compare(VectorOperators.UGE, (byte) minImpact).toLong() << lane;
    }
    return passing;
  }
}
