package quillstone.testkit.world;

import java.util.random.RandomGenerator;

/** How long something takes, drawn anew each time. */
public interface Delay {
  long MICROS = 1_000;
  long MILLIS = 1_000_000;
  long SECONDS = 1_000_000_000;

  long nanos(RandomGenerator random);

  static Delay fixed(long nanos) {
    return _ -> nanos;
  }

  static Delay between(long minNanos, long maxNanos) {
    return random -> random.nextLong(minNanos, maxNanos + 1);
  }

  /** Every order of magnitude between the two positive bounds is equally likely. */
  static Delay anyScale(long minNanos, long maxNanos) {
    double span = StrictMath.log((double) maxNanos / minNanos);
    return random -> (long) (minNanos * StrictMath.exp(span * random.nextDouble()));
  }

  /** This delay, replaced by the other in the given share of draws. */
  default Delay withTail(double share, Delay tail) {
    return random -> random.nextDouble() < share ? tail.nanos(random) : nanos(random);
  }
}
