package quillstone.search.match;

import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.NumericUtils;

/** Sorts the clauses of a query. They are mostly two or three, and it is done for each segment. */
final class FewItems {
  private static final int MAX_INSERTED = 16;

  private FewItems() {}

  /**
   * Sorts the first so many in place, the lowest key first. Unlike the library's sort it is small
   * enough to be compiled into its caller, together with the key.
   */
  static <T> T[] sort(T[] items, int count, ToDoubleFunction<T> key) {
    if (count > MAX_INSERTED) {
      return sortMany(items, count, key);
    }
    for (int i = 1; i < count; i++) {
      T item = items[i];
      double own = key.applyAsDouble(item);
      int at = i;
      for (; at > 0 && key.applyAsDouble(items[at - 1]) > own; at--) {
        items[at] = items[at - 1];
      }
      items[at] = item;
    }
    return items;
  }

  /** Each key is taken once, and sorted as a float above its item's place. */
  private static <T> T[] sortMany(T[] items, int count, ToDoubleFunction<T> key) {
    long[] order = new long[count];
    for (int i = 0; i < count; i++) {
      int bits = NumericUtils.floatToSortableInt((float) key.applyAsDouble(items[i]));
      order[i] = ((long) bits << Integer.SIZE) | i;
    }
    Arrays.sort(order);
    T[] unsorted = Arrays.copyOf(items, count);
    for (int i = 0; i < count; i++) {
      items[i] = unsorted[(int) order[i]];
    }
    return items;
  }
}
