package quillstone.engine.segment;

import java.util.function.IntPredicate;

/** Binary search over anything that is numbered and in order. */
public final class Bisection {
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
}
