package quillstone.bench.drive;

/**
 * Looks for the highest rate that is met: away from a first guess in growing strides until one rate
 * is met and one missed, then by halving the gap between them.
 */
final class RateSearch {
  private static final double FIRST_STRIDE = 1.25;
  private static final double MAX_STRIDE = 2;
  private static final double LOWEST_RATE = 1;

  private final double precision;
  private double next;
  private double stride = FIRST_STRIDE;
  private double highestMet;
  private double lowestMissed = Double.POSITIVE_INFINITY;

  /** Ends when the two rates differ by no more than this share. */
  RateSearch(double guess, double precision) {
    this.next = Math.max(LOWEST_RATE, guess);
    this.precision = precision;
  }

  boolean isDone() {
    return lowestMissed <= highestMet * (1 + precision) || lowestMissed <= LOWEST_RATE;
  }

  double rate() {
    return next;
  }

  /** The highest rate that was met, or the next to try if none was. */
  double best() {
    return highestMet > 0 ? highestMet : next;
  }

  void record(boolean met) {
    if (met) {
      highestMet = next;
    } else {
      lowestMissed = next;
    }
    if (highestMet > 0 && Double.isFinite(lowestMissed)) {
      next = Math.sqrt(highestMet * lowestMissed);
    } else {
      next = Math.max(LOWEST_RATE, met ? next * stride : next / stride);
      stride = Math.min(MAX_STRIDE, stride * FIRST_STRIDE);
    }
  }
}
