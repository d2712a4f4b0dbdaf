package quillstone.postings.segment;

import static jdk.incubator.vector.VectorOperators.ULE;

import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.Row;

/**
 * A date or number field as 16 bits a document: which of 65,534 equal steps from the segment's
 * least value to its greatest the document is in. That tells days apart over 179 years. Documents
 * in the steps at a range's two ends may lie outside it, and their rows decide.
 */
final class NumberColumn {
  private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
  private static final short NO_VALUE = 0;
  private static final short SEVERAL_VALUES = -1;
  private static final int STEPS = 0xFFFE;

  /** Scanning this many documents costs about as much as handling one candidate. */
  private static final int SCANNED_PER_CANDIDATE = 32;

  private final short[] steps;
  private final int size;
  private final long least;
  private final long greatest;

  NumberColumn(int field, PackedRows rows) {
    size = rows.size();
    steps = new short[size + SHORTS.length()];
    long[] values = new long[size];
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    var row = new Row();
    for (int document = 0; document < size; document++) {
      if (rows.read(document, row).seek(field)) {
        steps[document] = row.length() > 1 ? SEVERAL_VALUES : 1;
        values[document] = row.number(0);
        low = Math.min(low, row.number(0));
        high = Math.max(high, row.number(row.length() - 1));
      }
    }
    least = low;
    greatest = high;
    for (int document = 0; document < size; document++) {
      if (steps[document] != NO_VALUE && steps[document] != SEVERAL_VALUES) {
        steps[document] = (short) stepOf(values[document]);
      }
    }
  }

  @Nullable Postings between(long min, long max) {
    long low = Math.max(min, least);
    long high = Math.min(max, greatest);
    return low > high ? null : new Range(stepOf(low), stepOf(high) - stepOf(low));
  }

  /** Never falls as the value rises, whatever the rounding of doubles, which is all that counts. */
  private int stepOf(long value) {
    double share = ((double) value - (double) least) / ((double) greatest - (double) least + 1);
    return 1 + Math.min(STEPS - 1, (int) (share * STEPS));
  }

  private final class Range implements Postings {
    private final int first;
    private final int width;
    private int next;

    Range(int first, int width) {
      this.first = first;
      this.width = width;
    }

    @Override
    public int cost() {
      return (int) ((width + 1L) * size / STEPS) + size / SCANNED_PER_CANDIDATE;
    }

    @Override
    public int maxImpact() {
      return Impacts.MAX;
    }

    @Override
    public void rewind(int from) {
      next = from;
    }

    @Override
    public boolean scan(int to, int minImpact, Batch batch) {
      int at = next;
      batch.size = 0;
      for (; at < to && batch.hasRoom(); at += SHORTS.length()) {
        var vector = ShortVector.fromArray(SHORTS, steps, at);
        long hits =
            (vector.sub((short) first).compare(ULE, (short) width).toLong()
                    | vector.eq(SEVERAL_VALUES).toLong())
                & Batch.firstLanes(to - at);
        for (; hits != 0; hits &= hits - 1) {
          batch.documents[batch.size++] = at + Long.numberOfTrailingZeros(hits);
        }
      }
      Arrays.fill(batch.values, 0, batch.size, Impacts.MAX);
      next = at;
      return at < to;
    }

    @Override
    public int touch(Batch batch) {
      int sum = 0;
      for (int i = 0; i < batch.size && batch.size < Batch.OVERLAPPING; i++) {
        sum += steps[batch.documents[i]];
      }
      return sum;
    }

    @Override
    public void probe(Batch batch, int[] impacts) {
      for (int i = 0; i < batch.size; i++) {
        int step = Short.toUnsignedInt(steps[batch.documents[i]]);
        // Negative if the step is in the range, or is the one for several values.
        int sign = (((step - first) & 0xFFFF) - width - 1) | (STEPS - step);
        impacts[i] = sign >> 31 & Impacts.MAX;
      }
    }
  }
}
