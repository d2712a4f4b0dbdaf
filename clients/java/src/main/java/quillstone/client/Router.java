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

  /** The least time that a coordinator has to answer a probe. */
  static final long PROBE_NANOS = 100_000_000;

  /** Fewer unanswered calls than this may all just be slow ones. */
  static final int CALLS_TO_SHOW_A_STALL = 4;

  private static final class Coordinator {
    int outstanding;
    long quietSinceNanos;

    /** The place of its last answer among all coordinators' answers, or 0 if it has given none. */
    long lastAnswer;

    /** About how long its last few reads took. */
    long readNanos;

    boolean probed;
    long probedAtNanos;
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
  private long answers;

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
    // Not the least busy: calls have avoided a stopped coordinator, so it owes the fewest answers.
    int best = NONE;
    for (int i = tried.nextClearBit(0); i < coordinators.length; i = tried.nextClearBit(i + 1)) {
      best = laterHeard(best, i);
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
    // Where the target's reads are slow too, the queue is the cluster's, and a hedge lengthens it.
    boolean futile = !stranded && coordinators[target].readNanos > hedgeDelayNanos() / 2;
    if (futile || !(stranded ? forSilence : forSlowReads).trySpend()) {
      return NONE;
    }
    hedges.incrementAndGet();
    return target;
  }

  /**
   * The time until the coordinator counts as <i>stalled</i>, for being silent while it owes several
   * answers. It is at most 0 if it does, and {@link Long#MAX_VALUE} if it owes too few.
   */
  long untilStalledNanos(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    return coordinator.outstanding < CALLS_TO_SHOW_A_STALL
        ? Long.MAX_VALUE
        : untilSilentNanos(coordinator, nowNanos);
  }

  /**
   * Whether to probe the coordinator now, which the caller must then do. Silence alone does not
   * tell one that is stopped from one whose only searches are slow.
   */
  boolean startProbe(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    if (coordinator.probed || !isSilent(coordinator, nowNanos)) {
      return false;
    }
    coordinator.probed = true;
    coordinator.probedAtNanos = nowNanos;
    return true;
  }

  /**
   * The time until the coordinator counts as <i>stopped</i>, for having answered nothing since it
   * was probed. It is at most 0 if it does, and {@link Long#MAX_VALUE} if no probe is out.
   */
  long untilStoppedNanos(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    long allowedNanos = Math.max(PROBE_NANOS, (long) (2 * medianNanos));
    return coordinator.probed
        ? allowedNanos - (nowNanos - coordinator.probedAtNanos)
        : Long.MAX_VALUE;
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
    coordinator.lastAnswer = ++answers;
    coordinator.failed = false;
    coordinator.probed = false;
  }

  void withdrawn(int index) {
    coordinators[index].outstanding--;
  }

  void failed(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    coordinator.outstanding--;
    coordinator.failed = true;
    coordinator.failedAtNanos = nowNanos;
    coordinator.probed = false;
  }

  /** Nudges the estimates of the median, and of the coordinator's pace, towards this sample. */
  void readTook(int index, long nanos) {
    coordinators[index].readNanos +=
        (Math.min(nanos, MAX_DELAY_NANOS) - coordinators[index].readNanos) / 4;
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
    return coordinators[b].outstanding < coordinators[a].outstanding ? b : a;
  }

  private int laterHeard(int a, int b) {
    if (a == NONE || coordinators[b].lastAnswer > coordinators[a].lastAnswer) {
      return b;
    }
    return coordinators[b].lastAnswer == coordinators[a].lastAnswer ? lessBusy(a, b) : a;
  }

  private boolean isSilent(Coordinator coordinator, long nowNanos) {
    return (coordinator.failed && nowNanos - coordinator.failedAtNanos < SHUN_NANOS)
        || (coordinator.outstanding > 0 && untilSilentNanos(coordinator, nowNanos) <= 0);
  }

  private long untilSilentNanos(Coordinator coordinator, long nowNanos) {
    return hedgeDelayNanos() / 2 - (nowNanos - coordinator.quietSinceNanos);
  }
}
