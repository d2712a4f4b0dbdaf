package quillstone.transport.thread;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses the period of a node's beat. A longer one makes each request cheaper, and slows a client
 * that waits for each answer. So it grows only with the load of the machine, only as far as
 * requests have company, and only while the end of a wait still gathers some. It reads no clock.
 * Not thread-safe.
 */
final class BeatPacer {
  /** Twice as long saved another tenth, and would leave a slow shard too few hedges. */
  static final long LONGEST_NANOS = MILLISECONDS.toNanos(20);

  /** Periods are halves of the longest, so that nodes on one machine keep in step. */
  private static final long SHORTEST_NANOS = LONGEST_NANOS / 8;

  // The period grows from the shortest to the longest between these loads.
  private static final double BUSY_LOAD = 0.3;
  private static final double FULL_LOAD = 0.6;

  // For each other that begins before it is answered, a request may wait this long: while cores are
  // idle, and once they are full.
  private static final long NANOS_PER_COMPANION = MILLISECONDS.toNanos(2);
  private static final long NANOS_PER_COMPANION_WHEN_FULL = MILLISECONDS.toNanos(5);

  // Beside searches, patient tasks go at one of so many beats, and at least this often. A write is
  // twelve messages and three fsyncs, which only writes to the same copyset can share.
  private static final int PATIENT_BEATS = 4;
  private static final long LONGEST_PATIENT_NANOS = 2 * LONGEST_NANOS;

  /** Or a few requests that wait for minutes would speak for all. */
  private static final long MOST_COMPANIONS = 32;

  /** With fewer requests in a beat than this, nothing is gained. */
  private static final double LEAST_BATCH = 1.5;

  static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  // A wait ends in vain if its end gathers under this share of what steady arrivals would bring.
  // Chance gives that once in 2,000 times, if they would bring so many.
  private static final double VAIN_SHARE = 0.25;
  private static final double LEAST_EXPECTED = 12;

  /** A period that was in vain is tried again after this long. */
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(2_000);

  private long periodNanos;
  private long usefulNanos = LONGEST_NANOS;
  private long usefulSinceNanos;
  private double lateExpected;
  private long lateCame;
  private boolean searched;
  private double load;
  private double company;
  private long begun;

  // Of the present window.
  private long windowNanos;
  private long begunBefore;
  private long answers;
  private long companions;
  private long leastNanos;
  private long mostNanos;

  BeatPacer(long nowNanos) {
    windowNanos = nowNanos;
  }

  /** Takes the share of the machine's cores that is in use. */
  void noteLoad(double share) {
    load = share;
  }

  /** Gives the request's number. */
  long noteRequest() {
    return ++begun;
  }

  void noteAnswer(long request) {
    answers++;
    companions += Math.min(begun - request, MOST_COMPANIONS);
  }

  /** See {@link quillstone.model.runtime.Beat#suggest}. The most patient batch sets the limit. */
  void suggest(long least, long most) {
    leastNanos = Math.max(leastNanos, least);
    mostNanos = Math.max(mostNanos, Math.max(1, most));
  }

  /**
   * Hears how the requests of one beat were spread. Clients that wait for each answer have all come
   * back early, and would be served sooner and no more dearly without the rest of the wait.
   *
   * @param late those of them that came in the last part of the beat
   * @param lateShare that part's share of its time
   */
  void noteSpread(int requests, int late, double lateShare, long nowNanos) {
    lateExpected += requests * lateShare;
    lateCame += late;
    if (lateExpected >= LEAST_EXPECTED) {
      if (lateCame < VAIN_SHARE * lateExpected && periodNanos > 0) {
        usefulNanos = periodNanos / 2;
        usefulSinceNanos = nowNanos;
        periodNanos = usefulNanos < SHORTEST_NANOS ? 0 : usefulNanos;
      }
      lateExpected = 0;
      lateCame = 0;
    }
  }

  long periodNanos(long nowNanos) {
    long passedNanos = nowNanos - windowNanos;
    if (passedNanos >= WINDOW_NANOS) {
      if (usefulNanos < LONGEST_NANOS && nowNanos - usefulSinceNanos >= RETRY_NANOS) {
        usefulNanos *= 2;
        // Unless that proves to be in vain again, the next step follows soon.
        usefulSinceNanos = nowNanos - RETRY_NANOS * 3 / 4;
      }
      company = answers == 0 ? company : (double) companions / answers;
      periodNanos = choose((double) (begun - begunBefore) / passedNanos);
      searched = mostNanos > 0;
      windowNanos = nowNanos;
      begunBefore = begun;
      answers = 0;
      companions = 0;
      leastNanos = 0;
      mostNanos = 0;
    }
    return periodNanos;
  }

  long patientPeriodNanos() {
    return searched ? Math.min(PATIENT_BEATS * periodNanos, LONGEST_PATIENT_NANOS) : periodNanos;
  }

  private long choose(double requestsPerNano) {
    double fullness = Math.clamp((load - BUSY_LOAD) / (FULL_LOAD - BUSY_LOAD), 0, 1);
    double wantedNanos =
        SHORTEST_NANOS * Math.pow((double) LONGEST_NANOS / SHORTEST_NANOS, fullness);
    double eachNanos =
        NANOS_PER_COMPANION + fullness * (NANOS_PER_COMPANION_WHEN_FULL - NANOS_PER_COMPANION);
    double allowedNanos =
        Math.min(company * eachNanos, (double) (mostNanos == 0 ? LONGEST_NANOS : mostNanos));
    long nanos = usefulNanos;
    while (nanos >= SHORTEST_NANOS
        && (nanos > allowedNanos || (nanos > wantedNanos && nanos / 2 >= leastNanos))) {
      nanos /= 2;
    }
    return nanos >= SHORTEST_NANOS && requestsPerNano * nanos >= LEAST_BATCH ? nanos : 0;
  }
}
