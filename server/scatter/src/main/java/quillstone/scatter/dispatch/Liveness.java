package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Whether a peer answers, judging by its probes. Times are on the {@link Ticker}'s clock. */
final class Liveness {
  /** From best to worst. */
  enum State {
    ALIVE,

    /** It answers probes, but delivers nothing. Less work would not help it. */
    STUCK,

    /** It has left a probe unanswered, and gets no work. */
    SILENT,

    /** It has been silent for longer than the pauses that a query can hope to outwait. */
    GONE,

    /** The operator should know. */
    OUT_OF_REACH
  }

  private static final long SILENT_NANOS = MILLISECONDS.toNanos(20);
  private static final long GONE_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long OUT_OF_REACH_NANOS = 3 * GONE_NANOS;

  /** Longer than a usual query lasts. A peer that is only overloaded delivers something by then. */
  private static final long STUCK_NANOS = MILLISECONDS.toNanos(300);

  /** A silence fades over this time. */
  private static final double MEMORY_NANOS = MILLISECONDS.toNanos(20_000);

  /** A link that has become longer is believed only slowly, since a busy loop looks the same. */
  private static final long DISTANCE_RISE_NANOS = MICROSECONDS.toNanos(20);

  /** A shorter round trip is part of every wait that the limits were chosen for. */
  private static final long NEAR_NANOS = MILLISECONDS.toNanos(2);

  /** Probes go to peers that are late, so the first few say little of the distance. */
  private static final int TELLING_TRIPS = 16;

  private final Stopwatch sinceSilence = new Stopwatch();
  private final Stopwatch sinceHeard = new Stopwatch();
  private final Stopwatch sinceProbed = new Stopwatch();

  /** From the first probe that no sign of life has followed. */
  private final Stopwatch unanswered = new Stopwatch();

  /** From the first work that it was given since it last delivered any. */
  private final Stopwatch owing = new Stopwatch();

  /** Times one probe at a time. On a slow link replies keep coming, but each to an old request. */
  private final Stopwatch trip = new Stopwatch();

  private long timedProbe;
  private long lastTripNanos;
  private long leastTripNanos = Long.MAX_VALUE / 2;
  private long trips;
  private double silences;
  private long lastSilenceNanos;

  boolean is(State orWorse, long nowNanos) {
    return state(nowNanos).compareTo(orWorse) >= 0;
  }

  /** How long a message takes there and back: as long as the last, or the one under way. */
  long tripNanos(long nowNanos) {
    return Math.max(lastTripNanos, trip.nanos(nowNanos));
  }

  /** The part of each wait that its distance causes, and that less work would not shorten. */
  long distanceNanos() {
    return trips < TELLING_TRIPS ? 0 : Math.max(0, leastTripNanos - NEAR_NANOS);
  }

  /** Whether it takes as long over a probe as a silent peer, though older replies may come. */
  boolean lags(long nowNanos) {
    return trip.nanos(nowNanos) >= SILENT_NANOS;
  }

  boolean isNear(long nowNanos) {
    return tripNanos(nowNanos) < SILENT_NANOS;
  }

  /** About how often it has lately been silent, and come back. */
  double silences(long nowNanos) {
    return silences * StrictMath.exp(-sinceSilence.nanos(nowNanos) / MEMORY_NANOS);
  }

  /** How much of the time up to now its present silence and the one before have taken. */
  long silentNanosWithin(long nanos, long nowNanos) {
    long presentNanos = is(State.SILENT, nowNanos) ? unanswered.nanos(nowNanos) : 0;
    return presentNanos + Math.clamp(nanos - sinceSilence.nanos(nowNanos), 0, lastSilenceNanos);
  }

  boolean isSuspect() {
    return unanswered.isRunning();
  }

  boolean wasHeardWithin(long nanos, long nowNanos) {
    return sinceHeard.isUnder(nanos, nowNanos);
  }

  boolean wasProbedWithin(long nanos, long nowNanos) {
    return sinceProbed.isUnder(nanos, nowNanos);
  }

  void probed(long id, long nowNanos) {
    sinceProbed.restart(nowNanos);
    unanswered.start(nowNanos);
    if (!trip.isRunning()) {
      timedProbe = id;
      trip.start(nowNanos);
    }
  }

  /** Notes a reply to this request. */
  void heard(long id, long nowNanos) {
    if (is(State.SILENT, nowNanos)) {
      silences = silences(nowNanos) + 1;
      sinceSilence.restart(nowNanos);
      lastSilenceNanos = unanswered.nanos(nowNanos);
    }
    sinceHeard.restart(nowNanos);
    unanswered.stop();
    if (trip.isRunning() && id >= timedProbe) {
      lastTripNanos = trip.nanos(nowNanos);
      leastTripNanos = Math.min(lastTripNanos, leastTripNanos + DISTANCE_RISE_NANOS);
      trips++;
      trip.stop();
    }
  }

  void gotWork(long nowNanos) {
    owing.start(nowNanos);
  }

  void delivered() {
    owing.stop();
  }

  private State state(long nowNanos) {
    long silentNanos = unanswered.nanos(nowNanos);
    if (silentNanos < SILENT_NANOS) {
      return owing.nanos(nowNanos) < STUCK_NANOS ? State.ALIVE : State.STUCK;
    }
    if (silentNanos < GONE_NANOS) {
      return State.SILENT;
    }
    return silentNanos < OUT_OF_REACH_NANOS ? State.GONE : State.OUT_OF_REACH;
  }
}
