package quillstone.search.table;

import static quillstone.search.table.TextKeys.PAIRED;

import org.apache.lucene.util.ArrayUtil;

/** The neighbours in one row that are both paired. Owned by one thread. */
final class RowPairs {
  private static final int BATCH = 256;

  int count;
  private int[] firsts = new int[0];
  private int[] seconds = new int[0];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  /** Takes a row of terms, and each term's {@link TextKeys#entryOf}. */
  void find(int[] row, int[] entries) {
    firsts = ArrayUtil.growNoCopy(firsts, row.length);
    seconds = ArrayUtil.growNoCopy(seconds, row.length);
    int found = 0;
    int before = 0;
    for (int term : row) {
      int entry = term < 0 ? 0 : entries[term];
      firsts[found] = before - PAIRED;
      seconds[found] = entry - PAIRED;
      found += before & entry & PAIRED;
      before = entry;
    }
    count = found;
  }

  void addTo(KeyEstimate estimate) {
    for (int i = 0; i < count; i++) {
      estimate.addPair(firsts[i], seconds[i]);
    }
  }

  /** Returns their handles, which are good until the next row. */
  int[] addTo(PairKeys keys) {
    for (int from = 0; from < count; from += BATCH) {
      int to = Math.min(count, from + BATCH);
      int loaded = 0;
      for (int i = from; i < to; i++) {
        loaded += keys.touch(firsts[i], seconds[i]);
      }
      touched = loaded;
      for (int i = from; i < to; i++) {
        firsts[i] = keys.add(firsts[i], seconds[i]);
      }
    }
    return firsts;
  }
}
