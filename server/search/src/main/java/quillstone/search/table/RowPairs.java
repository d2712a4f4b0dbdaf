package quillstone.search.table;

import static quillstone.search.table.TextKeys.PAIRED;

import org.apache.lucene.util.ArrayUtil;
import quillstone.index.analysis.TokenList;

/** The neighbours in one row that are both paired. Owned by one thread. */
final class RowPairs {
  private static final int BATCH = 256;
  private static final int SHARED = TokenList.entryOf(-1);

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
    int signs = 0;
    for (int term : row) {
      signs |= term;
      int entry = term < 0 ? 0 : entries[term];
      firsts[found] = before - PAIRED;
      seconds[found] = entry - PAIRED;
      found += before & entry & PAIRED;
      before = entry;
    }
    count = found;
    for (int at = 0; signs < 0 && at < row.length; at++) {
      if (row[at] == SHARED) {
        findAcrossShared(row, entries);
        return;
      }
    }
  }

  /** The same for a row in which a position has several terms, each of which has its neighbours. */
  private void findAcrossShared(int[] row, int[] entries) {
    count = 0;
    // Where the terms of the last position start, and those of this one.
    int last = 0;
    int own = 0;
    for (int at = 0; at < row.length; at++) {
      if (row[at] < 0) {
        own = row[at] == SHARED ? own : at;
        continue;
      }
      if (at == 0 || row[at - 1] != SHARED) {
        last = own;
        own = at;
      }
      for (int i = last; (entries[row[at]] & PAIRED) != 0 && i < own; i++) {
        if (row[i] >= 0 && (entries[row[i]] & PAIRED) != 0) {
          firsts = ArrayUtil.grow(firsts, count + 1);
          seconds = ArrayUtil.grow(seconds, count + 1);
          firsts[count] = entries[row[i]] - PAIRED;
          seconds[count++] = entries[row[at]] - PAIRED;
        }
      }
    }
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
