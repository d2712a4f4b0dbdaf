package quillstone.runner;

import java.util.Arrays;

/** How many tests ended in each way. */
record Tally(long passed, long failed, long skipped) {
  static final Tally NONE = new Tally(0, 0, 0);
  static final Tally ONE_PASSED = new Tally(1, 0, 0);
  static final Tally ONE_FAILED = new Tally(0, 1, 0);

  /** Reads what {@link #toString} wrote. */
  static Tally parse(String text) {
    long[] counts = Arrays.stream(text.split("\\D+")).mapToLong(Long::parseLong).toArray();
    return new Tally(counts[0], counts[1], counts[2]);
  }

  Tally plus(Tally other) {
    return new Tally(passed + other.passed, failed + other.failed, skipped + other.skipped);
  }

  @Override
  public String toString() {
    return passed + " passed, " + failed + " failed, " + skipped + " skipped";
  }
}
