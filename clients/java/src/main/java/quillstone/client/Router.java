package quillstone.client;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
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

  /**
   * Answers are overdue once the oldest few calls are past the median by this many medians in all:
   * one call at 1.75 times the median, or three at 1.25. See journal/chance-silence.md.
   */
  private static final double OVERDUE_MEDIANS = 0.75;

  /**
   * A refused read counts as an unanswered one that fades over this time. A full coordinator
   * answers at once, and would otherwise seem the least busy.
   */
  private static final double REFUSAL_NANOS = 2e9;

  /** What is left of one refusal after a second. */
  private static final double NO_LONGER_REFUSING = 0.6;

  /** With each answer, so that a way that has grown longer is noticed within a few thousand. */
  private static final double QUICKEST_DRIFT = 1.001;

  /** An older read has no time to wait and see. */
  private static final long EXCUSED_AGE_NANOS = 120_000_000;

  private static final class Coordinator {
    /** When each unanswered attempt was sent, oldest first. */
    final ArrayDeque<Long> sentNanos = new ArrayDeque<>();

    final Troubles.Account troubles;
    long quietSinceNanos;

    /** The place of its last answer among all coordinators' answers, or 0 if it has given none. */
    long lastAnswer;

    /** About how long its last few reads took. */
    long readNanos;

    /** How much of its quiet an answer to a probe has excused. */
    long excusedNanos;

    boolean probed;
    long probedAtNanos;
    boolean failed;
    long failedAtNanos;
    double refusals;
    long refusedAtNanos;

    Coordinator(Troubles.Account troubles) {
      this.troubles = troubles;
    }

    double refusals(long nowNanos) {
      return refusals == 0 ? 0 : refusals * Math.exp((refusedAtNanos - nowNanos) / REFUSAL_NANOS);
    }

    boolean isRefusing(long nowNanos) {
      return refusals(nowNanos) > NO_LONGER_REFUSING;
    }

    double load(long nowNanos) {
      return troubles.weight() * sentNanos.size() + Math.round(refusals(nowNanos));
    }
  }

  private final Coordinator[] coordinators;
  private final Readiness readiness;
  private final boolean hedging;
  private final RandomGenerator random;
  private final AtomicLong hedges = new AtomicLong();
  private final HedgeBudget forSlowReads = new HedgeBudget(0.02);
  private final HedgeBudget forSilence = new HedgeBudget(0.05);
  private double medianNanos = MAX_DELAY_NANOS / 8.0;

  /** About the least time that an answer has lately taken, which bounds a round trip. */
  private double quickestNanos = MAX_DELAY_NANOS;

  private long answers;
  private int watched;

  Router(int coordinatorCount, boolean hedging, RandomGenerator random) {
    this.coordinators = new Coordinator[coordinatorCount];
    this.readiness = new Readiness(coordinatorCount);
    var troubles = new Troubles();
    Arrays.setAll(coordinators, _ -> new Coordinator(troubles.new Account()));
    this.hedging = hedging && coordinatorCount > 1;
    this.random = random;
  }

  Readiness readiness() {
    return readiness;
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
      best = laterHeard(best, i, nowNanos);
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
    boolean stranded = tried.stream().allMatch(i -> isSilent(i, nowNanos));
    // Where the target's reads are slow too, the queue is the cluster's, and a hedge lengthens it.
    boolean futile = !stranded && coordinators[target].readNanos > hedgeDelayNanos() / 2;
    if (futile || !(stranded ? forSilence : forSlowReads).trySpend()) {
      return NONE;
    }
    hedges.incrementAndGet();
    return target;
  }

  /**
   * The time until the coordinator counts as <i>silent</i>: it has answered nothing for a while,
   * and an answer is overdue. A gap alone comes by chance where calls take longer than the gap. It
   * is at most 0 if it does, and {@link Long#MAX_VALUE} if it owes nothing.
   */
  long untilSilentNanos(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    return Math.max(
        hedgeDelayNanos() / 2 - (nowNanos - coordinator.quietSinceNanos),
        untilOverdueNanos(coordinator, nowNanos));
  }

  private long untilOverdueNanos(Coordinator coordinator, long nowNanos) {
    double owedNanos = OVERDUE_MEDIANS * medianNanos;
    long soonestNanos = Long.MAX_VALUE;
    Iterator<Long> sent = coordinator.sentNanos.iterator();
    for (int calls = 1; calls <= CALLS_TO_SHOW_A_STALL && sent.hasNext(); calls++) {
      owedNanos += medianNanos - (nowNanos - sent.next());
      soonestNanos = Math.min(soonestNanos, (long) Math.ceil(owedNanos / calls));
    }
    return soonestNanos;
  }

  /**
   * The coordinator for a read that was refused, or {@link #NONE}. There is one only while most are
   * serving reads and refusing none: the want of room is then not the cluster's.
   */
  int pickRoomier(BitSet tried, long nowNanos) {
    var unfit = new BitSet();
    for (int i = 0; i < coordinators.length; i++) {
      Coordinator each = coordinators[i];
      unfit.set(i, each.readNanos == 0 || each.isRefusing(nowNanos));
    }
    if (!hedging || 2 * unfit.cardinality() >= coordinators.length) {
      return NONE;
    }
    unfit.or(tried);
    int target = pickResponsive(unfit, nowNanos);
    if (target == NONE || !forSlowReads.trySpend()) {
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
    return coordinators[index].sentNanos.size() < CALLS_TO_SHOW_A_STALL
        ? Long.MAX_VALUE
        : untilSilentNanos(index, nowNanos);
  }

  /**
   * Whether to probe the coordinator now, which the caller must then do. Silence alone does not
   * tell one that is stopped from one whose only searches are slow.
   */
  boolean startProbe(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    if (coordinator.probed || !isSilent(index, nowNanos)) {
      return false;
    }
    coordinator.probed = true;
    coordinator.probedAtNanos = nowNanos;
    return true;
  }

  /**
   * A coordinator that is halfway to a stall, which the caller must probe, or {@link #NONE}. Mostly
   * its searches only wait for one data node together, and to hedge them all would add to that.
   */
  int startEarlyProbe(long nowNanos) {
    watched = (watched + 1) % coordinators.length;
    Coordinator coordinator = coordinators[watched];
    long leftNanos = untilStalledNanos(watched, nowNanos);
    if (!hedging
        || coordinator.probed
        || coordinator.excusedNanos > 0
        || leftNanos <= 0
        || leftNanos > hedgeDelayNanos() / 4) {
      return NONE;
    }
    coordinator.probed = true;
    coordinator.probedAtNanos = nowNanos;
    return watched;
  }

  /** For how much longer a read of this age should wait for the coordinator, silent or not. */
  long excusedNanos(int index, long ageNanos, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    long endNanos = coordinator.quietSinceNanos + coordinator.excusedNanos + hedgeDelayNanos() / 2;
    return coordinator.excusedNanos == 0
        ? 0
        : Math.min(endNanos - nowNanos, EXCUSED_AGE_NANOS - ageNanos);
  }

  /** One that answers a probe before it counts as silent gets that time once more. */
  void answeredProbe(int index, long sentNanos, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    if (coordinator.excusedNanos == 0 && !isSilent(index, nowNanos)) {
      coordinator.excusedNanos = nowNanos - coordinator.quietSinceNanos;
    }
    heardFrom(index, sentNanos);
    noteRoundTrip(nowNanos - sentNanos);
  }

  /**
   * The time until the coordinator counts as <i>stopped</i>, for having answered nothing since it
   * was probed. It is at most 0 if it does, and {@link Long#MAX_VALUE} if no probe is out.
   */
  long untilStoppedNanos(int index, long nowNanos) {
    return untilProbeIsOverdue(index, Math.max(PROBE_NANOS, (long) (2 * medianNanos)), nowNanos);
  }

  /**
   * The same for a read that another coordinator has refused. To give up adds no load, and that
   * read is near its deadline, so a probe gets only the time for a new connection and an answer.
   */
  long untilHopelessNanos(int index, long nowNanos) {
    long allowedNanos = Math.max(MIN_DELAY_NANOS, (long) (3 * quickestNanos));
    return Math.min(
        untilStoppedNanos(index, nowNanos), untilProbeIsOverdue(index, allowedNanos, nowNanos));
  }

  private long untilProbeIsOverdue(int index, long allowedNanos, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    return coordinator.probed
        ? allowedNanos - (nowNanos - coordinator.probedAtNanos)
        : Long.MAX_VALUE;
  }

  void sent(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    if (coordinator.sentNanos.isEmpty()) {
      coordinator.quietSinceNanos = nowNanos;
      coordinator.excusedNanos = 0;
    }
    coordinator.sentNanos.add(nowNanos);
  }

  void answered(int index, long sentNanos, long nowNanos) {
    heardFrom(index, sentNanos);
    noteRoundTrip(nowNanos - sentNanos);
    coordinators[index].quietSinceNanos = nowNanos;
    coordinators[index].excusedNanos = 0;
  }

  /** All that an answer to a probe shows: it is not stopped, though it may still be silent. */
  void heardFrom(int index, long sentNanos) {
    Coordinator coordinator = coordinators[index];
    coordinator.sentNanos.remove(sentNanos);
    coordinator.lastAnswer = ++answers;
    coordinator.failed = false;
    coordinator.probed = false;
  }

  void noteRoundTrip(long nanos) {
    quickestNanos = Math.max(1, Math.min((double) nanos, quickestNanos * QUICKEST_DRIFT));
  }

  /** Hears of a read whose caller still waited for it. Those of a pause have gone elsewhere. */
  void judgeRead(int index, boolean ok, long tookNanos, long nowNanos) {
    boolean slow = tookNanos > Math.max(MAX_DELAY_NANOS, 2 * medianNanos);
    coordinators[index].troubles.note(!ok || slow, nowNanos);
  }

  void refusedRead(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    coordinator.refusals = coordinator.refusals(nowNanos) + 1;
    coordinator.refusedAtNanos = nowNanos;
  }

  void withdrawn(int index, long sentNanos) {
    coordinators[index].sentNanos.remove(sentNanos);
  }

  void failed(int index, long sentNanos, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    coordinator.sentNanos.remove(sentNanos);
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

  /**
   * The least busy of the responsive coordinators from a random place in the ring, up to the second
   * that is not refusing.
   */
  private int pickResponsive(BitSet tried, long nowNanos) {
    int start = random.nextInt(coordinators.length);
    int best = NONE;
    for (int step = 0, willing = 0; step < coordinators.length && willing < 2; step++) {
      int i = (start + step) % coordinators.length;
      if (!tried.get(i) && !readiness.avoids(i) && !isSilent(i, nowNanos)) {
        best = best == NONE ? i : lessBusy(best, i, nowNanos);
        willing += coordinators[i].isRefusing(nowNanos) ? 0 : 1;
      }
    }
    return best;
  }

  private int lessBusy(int a, int b, long nowNanos) {
    return coordinators[b].load(nowNanos) < coordinators[a].load(nowNanos) ? b : a;
  }

  private int laterHeard(int a, int b, long nowNanos) {
    if (a != NONE && readiness.avoids(a) != readiness.avoids(b)) {
      return readiness.avoids(a) ? b : a;
    }
    if (a == NONE || coordinators[b].lastAnswer > coordinators[a].lastAnswer) {
      return b;
    }
    return coordinators[b].lastAnswer == coordinators[a].lastAnswer ? lessBusy(a, b, nowNanos) : a;
  }

  private boolean isSilent(int index, long nowNanos) {
    Coordinator coordinator = coordinators[index];
    return (coordinator.failed && nowNanos - coordinator.failedAtNanos < SHUN_NANOS)
        || untilSilentNanos(index, nowNanos) <= 0;
  }
}
