package quillstone.bench.workload;

/** A SplitMix64 generator, written out so that no JDK release can change the workload. */
final class Dice {
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;

  private long state;

  Dice(long seed) {
    state = seed;
  }

  /** A well-mixed function of both numbers. */
  static long hash(long a, long b) {
    return mix(mix(a + GOLDEN) + b * GOLDEN);
  }

  /** The number in [0, 1) that these random bits stand for. */
  static double unit(long bits) {
    return (bits >>> 11) * 0x1.0p-53;
  }

  long bits() {
    state += GOLDEN;
    return mix(state);
  }

  double unit() {
    return unit(bits());
  }

  boolean chance(double probability) {
    return unit() < probability;
  }

  long below(long bound) {
    return Math.unsignedMultiplyHigh(bits(), bound);
  }

  int below(int bound) {
    return (int) below((long) bound);
  }

  /** From min to max, both included. */
  int between(int min, int max) {
    return min + below(max - min + 1);
  }

  /** An index, drawn in proportion to weights that add up to 100. */
  int percentile(int[] weights) {
    int left = below(100);
    int index = 0;
    while ((left -= weights[index]) >= 0) {
      index++;
    }
    return index;
  }

  /** A rank below the bound, with probability in proportion to 1 / (rank + offset). */
  long zipf(long bound, double offset) {
    double rank = offset * (StrictMath.pow(1 + bound / offset, unit()) - 1);
    return Math.min(bound - 1, (long) rank);
  }

  double gaussian() {
    return StrictMath.sqrt(2 * exponential()) * StrictMath.cos(2 * Math.PI * unit());
  }

  double exponential() {
    return -StrictMath.log(1 - unit());
  }

  private static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
