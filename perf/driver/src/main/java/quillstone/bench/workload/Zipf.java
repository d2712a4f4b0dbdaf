package quillstone.bench.workload;

import java.util.function.DoubleUnaryOperator;

/** Turns random bits into a Zipf-distributed rank, by interpolating in a table of quantiles. */
final class Zipf {
  private static final int STEP_BITS = 12;
  private static final int STEPS = 1 << STEP_BITS;
  static final int MAX_RANK = 1 << 30;

  private final DoubleUnaryOperator quantile;
  private final float[] table = new float[STEPS];

  private Zipf(DoubleUnaryOperator quantile) {
    this.quantile = quantile;
    for (int i = 0; i < STEPS; i++) {
      table[i] = (float) quantile.applyAsDouble(i / (double) STEPS);
    }
  }

  /** Ranks below the bound, with probability in proportion to 1 / (rank + offset). */
  static Zipf bounded(int bound, double offset) {
    return new Zipf(u -> Math.min(bound - 1, offset * (StrictMath.pow(1 + bound / offset, u) - 1)));
  }

  /**
   * Ranks from {@code first} up, in the two regimes of natural language: exponent 1 up to rank
   * 20,000 and 1.7 beyond. The tail has no end, so a text of n words has about n^0.6 distinct ones.
   */
  static Zipf language(int first) {
    double offset = 1;
    double knee = 20_000;
    double excess = 0.7;
    double head = StrictMath.log((knee + offset) / (first + offset));
    double total = head + 1 / excess;
    return new Zipf(
        u ->
            u * total < head
                ? (first + offset) * StrictMath.exp(u * total) - offset
                : Math.min(MAX_RANK, knee * StrictMath.pow((1 - u) * total * excess, -1 / excess)));
  }

  int rank(long bits) {
    int step = (int) (bits >>> (Long.SIZE - STEP_BITS));
    if (step == STEPS - 1) {
      return (int) quantile.applyAsDouble(Dice.unit(bits));
    }
    return (int) (table[step] + (table[step + 1] - table[step]) * Dice.unit(bits << STEP_BITS));
  }
}
