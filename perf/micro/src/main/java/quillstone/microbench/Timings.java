package quillstone.microbench;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The CPU time of each of a list of searches, and NaN for one that was not run. */
record Timings(String name, double[] micros) {
  /** Of the wanted searches, those that were run. */
  Timings only(IntPredicate wanted) {
    return new Timings(
        name,
        IntStream.range(0, micros.length)
            .filter(i -> ran(i) && wanted.test(i))
            .mapToDouble(i -> micros[i])
            .toArray());
  }

  boolean ran(int search) {
    return !Double.isNaN(micros[search]);
  }

  double mean() {
    return Arrays.stream(micros).average().orElse(Double.NaN);
  }

  double quantile(double share) {
    return Arrays.stream(micros)
        .sorted()
        .skip((long) (share * micros.length))
        .findFirst()
        .orElse(Double.NaN);
  }
}
