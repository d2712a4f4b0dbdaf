package quillstone.search;

import java.util.Arrays;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The best rows that a {@link SegmentSorter} has met, up to its limit. */
interface BestRows {
  /** Takes the row of a document that beats the last. Returns an array that it does not hold. */
  long[] add(long[] row, int doc);

  /** Null until there are enough. */
  long @Nullable [] last();

  /** Gives them up, the best first. */
  long[][] drain();

  /** Any document may have a row. */
  final class Ungrouped implements BestRows {
    private final int limit;
    private final PriorityQueue<long[]> worstFirst;

    Ungrouped(int limit) {
      this.limit = limit;
      worstFirst =
          new PriorityQueue<>(limit) {
            @Override
            protected boolean lessThan(long[] a, long[] b) {
              return Arrays.compare(a, b) > 0;
            }
          };
    }

    @Override
    public long[] add(long[] row, int doc) {
      if (worstFirst.size() < limit) {
        worstFirst.add(row);
        return new long[row.length];
      }
      long[] worst = worstFirst.top();
      worstFirst.updateTop(row);
      return worst;
    }

    @Override
    public long @Nullable [] last() {
      return worstFirst.size() == limit ? worstFirst.top() : null;
    }

    @Override
    public long[][] drain() {
      long[][] rows = new long[worstFirst.size()][];
      for (int i = rows.length - 1; i >= 0; i--) {
        rows[i] = worstFirst.pop();
      }
      return rows;
    }
  }
}
