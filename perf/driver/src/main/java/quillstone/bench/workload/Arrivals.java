package quillstone.bench.workload;

/**
 * When queries and writes are due. Queries are a Poisson process. Writes are one whose rate is four
 * times its mean for 200 ms in every 2 s, and two thirds of its mean otherwise.
 */
public final class Arrivals {
  public static final double STANDARD_WRITES_PER_QUERY = 0.24;

  private static final long PERIOD_NANOS = 2_000_000_000;
  private static final long BURST_NANOS = PERIOD_NANOS / 10;
  private static final double BURST_FACTOR = 4;
  private static final double CALM_FACTOR = 2 / 3.0;

  private final Dice dice;
  private final double queryGapNanos;
  private final double burstWriteGapNanos;
  private double queryNanos;
  private double writeNanos;

  public Arrivals(double queriesPerSecond, double writesPerQuery, long seed) {
    dice = new Dice(Dice.hash(seed, -2));
    queryGapNanos = 1e9 / queriesPerSecond;
    burstWriteGapNanos = queryGapNanos / writesPerQuery / BURST_FACTOR;
    queryNanos = dice.exponential() * queryGapNanos;
    writeNanos = writesPerQuery > 0 ? writeAfter(0) : Double.POSITIVE_INFINITY;
  }

  /** Whether the next arrival is a write. */
  public boolean isWrite() {
    return writeNanos < queryNanos;
  }

  /** When the next arrival is due, counted from the start. */
  public long dueNanos() {
    return (long) Math.min(writeNanos, queryNanos);
  }

  public void advance() {
    if (isWrite()) {
      writeNanos = writeAfter(writeNanos);
    } else {
      queryNanos += dice.exponential() * queryGapNanos;
    }
  }

  /** Draws at the rate of a burst, and outside bursts keeps only some of the draws. */
  private double writeAfter(double nanos) {
    double next = nanos;
    do {
      next += dice.exponential() * burstWriteGapNanos;
    } while (!inBurst((long) next) && !dice.chance(CALM_FACTOR / BURST_FACTOR));
    return next;
  }

  /** The same for every seed, so that the bursts of all drivers coincide. */
  private static boolean inBurst(long nanos) {
    long start = Math.floorMod(Dice.hash(0, nanos / PERIOD_NANOS), PERIOD_NANOS - BURST_NANOS);
    long offset = nanos % PERIOD_NANOS - start;
    return offset >= 0 && offset < BURST_NANOS;
  }
}
