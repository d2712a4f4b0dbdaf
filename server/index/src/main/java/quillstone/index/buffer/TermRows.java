package quillstone.index.buffer;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.InvertedRows;
import quillstone.index.segment.Postings;

/**
 * Keeps only each document's row of terms, for a buffer that will most likely be flushed before it
 * is searched. The first reader of a snapshot inverts all of its rows with one counting sort, which
 * costs a fraction of growing a list for each term.
 */
final class TermRows implements PostingsBuffer {

  private final ImpactScale scale;
  private int[] @Nullable [] rows = new int[0][];
  private byte[] norms = new byte[0];
  private long heapBytes;

  TermRows(ImpactScale scale) {
    this.scale = scale;
  }

  @Override
  public void add(int doc, int[] row, int norm, int termCount) {
    rows = ArrayUtil.grow(rows, doc + 1);
    norms = ArrayUtil.grow(norms, doc + 1);
    rows[doc] = row;
    norms[doc] = (byte) norm;
    heapBytes += PostingsBuffer.heapBytesOf(row);
  }

  @Override
  public long heapBytes() {
    return heapBytes + 4L * rows.length + norms.length;
  }

  @Override
  public TermPostings snapshot(int docs, int termCount) {
    return new Inversion(rows, norms, Math.min(docs, rows.length), termCount, scale);
  }

  private static final class Inversion implements TermPostings {
    private final int[] @Nullable [] rows;
    private final byte[] norms;
    private final int docs;
    private final int termCount;
    private final ImpactScale scale;

    private volatile @Nullable InvertedRows inverted;

    Inversion(int[] @Nullable [] rows, byte[] norms, int docs, int termCount, ImpactScale scale) {
      this.rows = rows;
      this.norms = norms;
      this.docs = docs;
      this.termCount = termCount;
      this.scale = scale;
    }

    @Override
    public Postings of(int term) {
      InvertedRows all = inverted();
      return GrowingPostings.of(
          all.occurrences(), all.starts()[term], all.starts()[term + 1], norms, scale);
    }

    @Override
    public int touch(int term) {
      return (int) inverted().occurrences()[inverted().starts()[term]];
    }

    @Override
    public IntFunction<int[]> rows() {
      return doc -> doc < docs && rows[doc] != null ? rows[doc] : new int[0];
    }

    private InvertedRows inverted() {
      InvertedRows known = inverted;
      return known == null ? invert() : known;
    }

    private synchronized InvertedRows invert() {
      InvertedRows known = inverted;
      if (known == null) {
        known = InvertedRows.of(docs, rows(), IntStream.range(0, termCount).toArray());
        inverted = known;
      }
      return known;
    }
  }
}
