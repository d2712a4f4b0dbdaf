package quillstone.client;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Decides which coordinator gets an attempt, and whether and when a read is hedged. It does no I/O
 * and reads no clock. Owned by the client's thread.
 */
final class Router {
  static final int NONE = -1;

  static final long MIN_DELAY_NANOS = 50_000_000;

  /** Leaves a hedge 150 ms of the 250 ms deadline. */
  static final long MAX_DELAY_NANOS = 100_000_000;

  /** How long a coordinator is avoided after a connection to it failed. */
  static final long SHUN_NANOS = 1_000_000_000;

  private static final class Coordinator {
    int outstanding;
    long quietSinceNanos;
    boolean failed;
    long failedAtNanos;
  }

  private final Coordinator[] coordinators;
  private final boolean hedging;
  private final RandomGenerator random;
  private final AtomicLong hedges = new AtomicLong();
  private final HedgeBudget forSlowReads = new HedgeBudget(0.02);
  private final HedgeBudget forSilence = new HedgeBudget(0.05);
  private double medianNanos = MAX_DELAY_NANOS / 8.0;

  Router(int coordinatorCount, boolean hedging, RandomGenerator random) {
    this.coordinators = new Coordinator[coordinatorCount];
    Arrays.setAll(coordinators, _ -> new Coordinator());
    this.hedging = hedging && coordinatorCount > 1;
    this.random = random;
  }

  boolean hedging() {
    return hedging;
  }

  long hedges() {
    return hedges.get();
  }

  /** A multiple of the median, which one sick coordinator cannot raise as it would a p99. */
  long hedgeDelayNanos() {
    return Math.clamp((long) (4 * medianNanos), MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  }

  /** The coordinator for a call's first or next attempt, or {@link #NONE} if all were tried. */
  int pick(BitSet tried, long nowNanos) {
    if (tried.isEmpty()) {
      forSlowReads.earn(nowNanos);
      forSilence.earn(nowNanos);
    }
    int responsive = pickResponsive(tried, nowNanos);
    if (responsive != NONE) {
      return responsive;
    }
    int best = NONE;
    for (int i = tried.nextClearBit(0); i < coordinators.length; i = tried.nextClearBit(i + 1)) {
      best = lessBusy(best, i);
    }
    return best;
  }

  /**
   * The coordinator for a hedge, or {@link #NONE}. Reads stranded at a silent coordinator have a
   * budget that slow reads cannot drain. It need not be large, as new calls avoid that coordinator,
   * and it cannot be endless, as an overloaded coordinator seems silent too.
   */
  int pickHedge(BitSet tried, long nowNanos) {
    int target = pickResponsive(tried, nowNanos);
    if (target == NONE) {
      return NONE;
    }
    boolean stranded = tried.stream().allMatch(i -> isSilent(coordinators[i], nowNanos));
    if (!(stranded ? forSilence : forSlowReads).trySpend()) {
      return NONE;
    }
    hedges.incrementAndGet();
    return target;
  }

  void sent(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    if (coordinator.outstanding++ == 0) {
      coordinator.quietSinceNanos = nowNanos;
    }
  }

  void answered(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    coordinator.outstanding--;
    coordinator.quietSinceNanos = nowNanos;
    coordinator.failed = false;
  }

  void failed(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    coordinator.outstanding--;
    coordinator.failed = true;
    coordinator.failedAtNanos = nowNanos;
  }

  /** Nudges the estimate of the median towards this sample. */
  void readTook(long nanos) {
    medianNanos *= nanos > medianNanos ? 1.02 : 1 / 1.02;
  }

  /** The less busy of two responsive coordinators, taken from a random place in the ring. */
  private int pickResponsive(BitSet tried, long nowNanos) {
    int start = random.nextInt(coordinators.length);
    int first = NONE;
    for (int step = 0; step < coordinators.length; step++) {
      int i = (start + step) % coordinators.length;
      if (!tried.get(i) && !isSilent(coordinators[i], nowNanos)) {
        if (first != NONE) {
          return lessBusy(first, i);
        }
        first = i;
      }
    }
    return first;
  }

  private int lessBusy(int a, int b) {
    return a == NONE || coordinators[b].outstanding < coordinators[a].outstanding ? b : a;
  }

  private boolean isSilent(Coordinator coordinator, long nowNanos) {
    return (coordinator.failed && nowNanos - coordinator.failedAtNanos < SHUN_NANOS)
        || (coordinator.outstanding > 0
            && nowNanos - coordinator.quietSinceNanos >= hedgeDelayNanos() / 2);
  }
}
