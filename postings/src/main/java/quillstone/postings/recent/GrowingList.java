package quillstone.postings.recent;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One term's postings in an {@code int[]} that one thread appends to while others read. Element 0
 * counts the entries. Each entry is a document's number above the term's frequency there.
 */
final class GrowingList {
  /** Stands for this frequency or any greater one, which the row can tell. */
  static final int MAX_FREQUENCY = 0xFFFF;

  private static final VarHandle LISTS = MethodHandles.arrayElementVarHandle(int[][].class);
  private static final VarHandle COUNT = MethodHandles.arrayElementVarHandle(int[].class);

  private static final int[] EMPTY = {0};

  private GrowingList() {}

  /** Appends to the term's list, and returns the bytes by which it grew. */
  static int append(int[][] lists, int term, int document, int frequency) {
    int[] list = lists[term];
    int before = list == null ? 0 : list.length;
    if (list == null || list[0] + 1 == before) {
      list = list == null ? new int[2] : Arrays.copyOf(list, before + before / 2 + 3);
      LISTS.setRelease(lists, term, list);
    }
    int count = list[0] + 1;
    list[count] = document << 16 | Math.min(frequency, MAX_FREQUENCY);
    COUNT.setRelease(list, 0, count);
    return (list.length - before) * Integer.BYTES;
  }

  /** Loads what appending to these terms' lists will need, overlapping the cache misses. */
  static int touchEnds(int[][] lists, int[] terms) {
    int loaded = 0;
    int[][] found = new int[terms.length][];
    for (int i = 0; i < terms.length; i++) {
      found[i] = lists[terms[i]];
    }
    for (int i = 0; i < found.length; i++) {
      found[i] = found[i] == null ? EMPTY : found[i];
    }
    for (int[] list : found) {
      loaded += list[0];
    }
    for (int[] list : found) {
      loaded += list[list[0]];
    }
    return loaded;
  }

  static int[] of(int[][] lists, int term) {
    return (int[]) LISTS.getAcquire(lists, term);
  }

  /** How many entries are for documents below {@code limit}. */
  static int count(int[] list, int limit) {
    int count = (int) COUNT.getAcquire(list, 0);
    return count == 0 || document(list[count]) < limit ? count : seek(list, 1, count, limit) - 1;
  }

  /**
   * The first index from {@code low} to {@code high} + 1 whose document is not below the target.
   */
  static int seek(int[] list, int low, int high, int target) {
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (document(list[middle]) < target) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  static int document(int entry) {
    return entry >>> 16;
  }

  static int frequency(int entry) {
    return entry & MAX_FREQUENCY;
  }
}
