package quillstone.index.segment;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import quillstone.index.io.Prefetcher;

/** Binary search over anything that is numbered and in order. */
public final class Bisection {
  private static final int WAYS = 8;

  private Bisection() {}

  /** The first number from one up to another that passes a test which all later ones pass too. */
  public static int first(int from, int to, IntPredicate passes) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Like {@link #first}, for a test that misses the cache. It waits for memory once in three steps.
   *
   * @param touch loads what the test reads, and returns some number that depends on it
   */
  public static int firstInMemory(int from, int to, IntUnaryOperator touch, IntPredicate passes) {
    int low = from;
    int high = to;
    while (high - low > 1) {
      int start = low;
      int step = Math.ceilDiv(high - low, WAYS);
      int pivots = (high - low) / step;
      int loaded = 0;
      for (int i = 1; i <= pivots; i++) {
        loaded += touch.applyAsInt(start + i * step - 1);
      }
      Prefetcher.keep(loaded);
      int failing = first(0, pivots, i -> passes.test(start + (i + 1) * step - 1));
      low = start + failing * step;
      high = failing == pivots ? high : low + step - 1;
    }
    return low < high && !passes.test(low) ? high : low;
  }

  /** Like {@link #first}, and quicker the nearer that number is to the start. */
  public static int gallop(int from, int to, IntPredicate passes) {
    int low = from;
    int step = 1;
    for (; step <= to - low && !passes.test(low + step - 1); step *= 2) {
      low += step;
    }
    return first(low, Math.min(to, low + step - 1), passes);
  }

  /** The first so many items of two sorted lists. Few are compared if the second is short. */
  public static <T> List<T> merge(List<T> many, List<T> few, Comparator<T> order, int limit) {
    var merged = new ArrayList<T>(Math.min(limit, many.size() + few.size()));
    int next = 0;
    for (T item : few) {
      int most = Math.min(many.size(), next + limit - merged.size());
      int end = gallop(next, most, i -> order.compare(many.get(i), item) > 0);
      while (next < end) {
        merged.add(many.get(next++));
      }
      if (merged.size() == limit) {
        break;
      }
      merged.add(item);
    }
    while (next < many.size() && merged.size() < limit) {
      merged.add(many.get(next++));
    }
    return merged;
  }
}
