package quillstone.index.unpacked;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.UGE;
import static quillstone.index.segment.Vectors.BYTES;

import jdk.incubator.vector.ByteVector;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.index.segment.ScoreSums;

/**
 * A list that also has a bit and an impact for every document. A posting's rank is its document.
 */
final class DensePostings extends UnpackedPostings {
  private final int bitmap;
  private final int impacts;

  DensePostings(UnpackedField field, @Nullable HashedTerm term, int summary, int list, int aids) {
    super(field, term, summary, list, aids);
    bitmap = ListAids.lookUpOffset(aids, size);
    impacts = bitmap + ListAids.bitmapInts(field.documents);
  }

  @Override
  public void prefetch(Prefetcher prefetcher, int from, int to) {}

  @Override
  public int rank(int doc) {
    return holds(doc) == 0 ? -1 : doc;
  }

  @Override
  public int find(int[] docs, int count, int[] indexes, int[] ranks) {
    int found = 0;
    for (int from = 0; from < count; from += Long.SIZE) {
      long holders = 0;
      for (int i = Math.min(count, from + Long.SIZE) - 1; i >= from; i--) {
        holders = 2 * holders + holds(docs[i]);
      }
      found = DocWindow.appendDocs(holders, from / Long.SIZE, indexes, found);
    }
    for (int i = 0; i < found; i++) {
      ranks[i] = docs[indexes[i]];
    }
    return found;
  }

  @Override
  public void impactsOf(int[] docs, int count, int[] found) {
    for (int i = 0; i < count; i++) {
      found[i] = memory.getByte(impacts, docs[i]);
    }
  }

  @Override
  public void toImpacts(int[] ranks, int count) {
    for (int i = 0; i < count; i++) {
      ranks[i] = memory.getByte(impacts, ranks[i]);
    }
  }

  @Override
  public void collect(DocWindow among, int least, DocWindow found) {
    long[] bits = found.bits();
    int first = found.firstWord();
    int count = found.words();
    if (least <= ImpactScale.MIN) {
      for (int i = 0; i < count; i++) {
        bits[i] |= memory.getLong(bitmap + 2 * (first + i));
      }
      return;
    }
    for (int i = among.nextOccupiedWord(0); i < count; i = among.nextOccupiedWord(i + 1)) {
      long offset = IntMemory.bytesOf(impacts) + (long) (first + i) * Long.SIZE;
      for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
        var some =
            ByteVector.fromMemorySegment(BYTES, memory.bytes(), offset + lane, LITTLE_ENDIAN);
        bits[i] |= some.compare(UGE, (byte) least).toLong() << lane;
      }
    }
  }

  @Override
  public void addTo(ScoreSums sums) {
    sums.addImpacts(memory.bytes(), IntMemory.bytesOf(impacts) + sums.from());
  }

  @Override
  public Positions positions() {
    return new PositionsByDocument(packed());
  }

  private int holds(int doc) {
    return memory.get(bitmap + (doc >> 5)) >>> doc & 1;
  }

  /** Takes documents where the segment's own reader takes ranks. */
  private static final class PositionsByDocument implements Positions {
    private final Postings postings;
    private final Positions positions;
    private int[] ranks = new int[0];

    PositionsByDocument(Postings postings) {
      this.postings = postings;
      positions = postings.positions();
    }

    @Override
    public void prefetch(int[] docs, int count) {
      ranks = ranks.length < count ? new int[docs.length] : ranks;
      for (int i = 0; i < count; i++) {
        ranks[i] = postings.rank(docs[i]);
      }
      positions.prefetch(ranks, count);
    }

    @Override
    public int seek(int doc) {
      return positions.seek(postings.rank(doc));
    }

    @Override
    public void read(int count, int[] into, int at) {
      positions.read(count, into, at);
    }

    @Override
    public int retain(int[] starts, int from, int to, int offset, int target) {
      return positions.retain(starts, from, to, offset, target);
    }
  }
}
