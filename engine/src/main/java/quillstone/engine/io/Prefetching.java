package quillstone.engine.io;

/** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
public final class Prefetching {
  /** It is hardly ever written, so threads do not contend for it. */
  @SuppressWarnings("UnusedVariable")
  private static int kept;

  private Prefetching() {}

  /** Takes the sum of what was loaded. */
  public static void keep(int sum) {
    if (sum == Integer.MIN_VALUE) {
      kept = sum;
    }
  }
}
