package quillstone.engine.buffer;

import java.util.function.IntFunction;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;

/**
 * Keeps only each document's row of terms, for a buffer that will most likely be flushed before it
 * is searched. The first reader of a snapshot inverts all of its rows with one counting sort, which
 * costs a fraction of growing a list for each term.
 */
final class TermRows implements PostingsBuffer {
  /** A row's entry, and the occurrence that is made of it. */
  private static final int BYTES_PER_TOKEN = Integer.BYTES + Long.BYTES;

  private static final int BYTES_PER_ROW = 24;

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
    heapBytes += BYTES_PER_ROW + (long) BYTES_PER_TOKEN * row.length;
  }

  @Override
  public long heapBytes() {
    return heapBytes;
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

    /** Where each term's occurrences start. It is set last. */
    private volatile int @Nullable [] starts;

    /** Term after term: a document above a position. */
    private long[] occurrences = new long[0];

    Inversion(int[] @Nullable [] rows, byte[] norms, int docs, int termCount, ImpactScale scale) {
      this.rows = rows;
      this.norms = norms;
      this.docs = docs;
      this.termCount = termCount;
      this.scale = scale;
    }

    @Override
    public Postings of(int term) {
      int[] bounds = starts();
      return GrowingPostings.of(occurrences, bounds[term], bounds[term + 1], norms, scale);
    }

    @Override
    public int touch(int term) {
      int start = starts()[term];
      return (int) occurrences[start];
    }

    @Override
    public IntFunction<int[]> rows() {
      return doc -> doc < docs && rows[doc] != null ? rows[doc] : new int[0];
    }

    private int[] starts() {
      int[] known = starts;
      return known == null ? invert() : known;
    }

    private synchronized int[] invert() {
      int[] bounds = starts;
      if (bounds == null) {
        bounds = new int[termCount + 2];
        for (int doc = 0; doc < docs; doc++) {
          count(rows[doc], bounds);
        }
        for (int i = 2; i < bounds.length; i++) {
          bounds[i] += bounds[i - 1];
        }
        occurrences = new long[bounds[termCount + 1]];
        for (int doc = 0; doc < docs; doc++) {
          scatter(doc, rows[doc], bounds, occurrences);
        }
        starts = bounds;
      }
      return bounds;
    }

    private static void count(int @Nullable [] row, int[] counts) {
      for (int i = 0; row != null && i < row.length; i++) {
        if (row[i] >= 0) {
          counts[row[i] + 2]++;
        }
      }
    }

    private static void scatter(int doc, int @Nullable [] row, int[] next, long[] occurrences) {
      long occurrence = (long) doc << Integer.SIZE;
      for (int i = 0; row != null && i < row.length; i++) {
        if (row[i] >= 0) {
          occurrences[next[row[i] + 1]++] = occurrence++;
        } else {
          occurrence -= row[i];
        }
      }
    }
  }
}
