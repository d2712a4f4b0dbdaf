package quillstone.index.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.ScoreSums;

/** A short list or a tier: an int for each posting. */
final class WrittenListPostings extends ListPostings implements WrittenPostings {
  private static final int MAX_PREFETCHED_POSTINGS = 1024;

  /** A posting is mostly within so many of where it would be if they were evenly spread. */
  private static final int NEAR_POSTINGS = 16;

  private final FieldData field;
  private final Section section;
  private final TermEntry term;
  private final long offset;

  WrittenListPostings(FieldData field, TermEntry term) {
    super(term.size(), term.maxImpact());
    this.field = field;
    this.term = term;
    section = field.section();
    offset = term.postingsOffset();
    section.check(offset, end());
  }

  @Override
  public TermEntry term() {
    return term;
  }

  @Override
  public int minImpact() {
    return term.minImpact();
  }

  @Override
  public @Nullable Postings best() {
    return term.openTier(field, end());
  }

  @Override
  public void prefetch(Prefetcher prefetcher) {
    if (size() > NEAR_POSTINGS / 2 && size() <= MAX_PREFETCHED_POSTINGS) {
      prefetcher.add(section, offset, end());
    }
  }

  @Override
  public void prefetch(Prefetcher prefetcher, int from, int to) {
    long first = (long) from * size() / field.documents() - NEAR_POSTINGS;
    long last = (long) to * size() / field.documents() + NEAR_POSTINGS;
    prefetcher.add(
        section,
        offset + Math.max(0, first) * Integer.BYTES,
        offset + Math.min(size(), last) * Integer.BYTES);
    prefetcher.add(section, end() - 1);
  }

  @Override
  public Positions positions() {
    return field.positions(term);
  }

  @Override
  protected int entry(int rank) {
    return section.getInt(offset + (long) rank * Integer.BYTES);
  }

  @Override
  protected long atLeast(int minImpact, int rank, int count) {
    long passing = 0;
    for (int lane = 0; lane < count; lane += INTS.length()) {
      long at = offset + (long) (rank + lane) * Integer.BYTES;
      var some =
          IntVector.fromMemorySegment(
              INTS, section.memoryAt(at, INTS.vectorByteSize()), at, LITTLE_ENDIAN);
      passing |= some.and(ImpactScale.MAX).compare(VectorOperators.GE, minImpact).toLong() << lane;
    }
    return passing & (-1L >>> -count);
  }

  @Override
  protected void addTo(ScoreSums sums, int from, int to) {
    if (to - from <= TermEntry.MAX_INLINE_POSTINGS) {
      super.addTo(sums, from, to);
      return;
    }
    long first = offset + (long) from * Integer.BYTES;
    sums.addEntries(section.memoryAt(first, (to - from) * Integer.BYTES), first, to - from);
  }

  private long end() {
    return offset + (long) size() * Integer.BYTES;
  }
}
