package quillstone.node.practice;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a node practises, and when it has done so for good. It reads no clock. One thread
 * notes, and any may ask.
 */
final class Timetable {
  /** An idle node's own threads take a few hundredths of a core. */
  private static final double IDLE_CORES = 0.2;

  /**
   * Beside a slow load or a merge that takes no more than the first, it needs so many cores that
   * nothing else uses. It made a load at full speed half as long again, though cores were idle.
   */
  private static final double LIGHT_CORES = 1;

  private static final double SPARE_CORES = 1.5;

  /** Clients that search in more of the time than this would leave it few turns. */
  private static final double MOST_SEARCHED_SHARE = 0.7;

  private static final long FREE_BEFORE_SESSION_NANOS = SECONDS.toNanos(2);

  /** A session that has been held up for this long gives its memory back. */
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(5);

  /** So much real work leaves a practice little to add. */
  private static final long WARMED_BY_CLIENTS_NANOS = SECONDS.toNanos(120);

  // However the compilers fare. A node of one core needs about half of the first.
  private static final long MOST_ACTING_NANOS = SECONDS.toNanos(300);
  static final long MOST_REQUESTS = 70_000;
  private static final int MOST_SESSIONS = 6;

  /**
   * The first session ends early. A stage's end and start take branches that nothing else does, and
   * code that was compiled without them would be thrown away just as the practice ends.
   */
  private static final long FIRST_SESSION_REQUESTS = 9_000;

  /** With fewer, the rarer methods have not been called enough to be compiled. */
  static final long LEAST_REQUESTS = 45_000;

  /** The compilers rest if they work for under this share of the time of so many requests. */
  private static final double RESTING_SHARE = 0.25;

  private static final long RESTING_REQUESTS = 6_000;

  // It slows down with fewer idle cores, while the compilers work so much of the time and it takes
  // more than so many times what they get.
  private static final double CROWDED_CORES = 0.3;
  private static final double BACKLOG_SHARE = 0.5;
  private static final double CORES_PER_COMPILING_CORE = 0.8;

  /** The JVM takes a method off its queue if that has not been called for 50 ms. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(10);

  private static final long GAP_STEP_NANOS = MICROSECONDS.toNanos(300);

  /**
   * What happened in a short while.
   *
   * @param workingCores what the node's own threads took, without the compilers and the practice
   * @param practisingCores what the threads of the practice took
   * @param compilingCores what the JVM's own threads took, which is nearly all for compiling
   * @param idleCores those that the node could have used, and nothing did
   * @param searchedShare of the while, in which the practice had to yield to searches
   * @param searches how many there were, in any unit
   * @param compilingNanos for how long the compilers had work, added up
   * @param requests all that practice has had answered so far
   */
  record Reading(
      long nanos,
      double workingCores,
      double practisingCores,
      double compilingCores,
      double idleCores,
      double searchedShare,
      double searches,
      long compilingNanos,
      long requests) {}

  private final long mostRequests;
  private final StandingBack standingBack;
  private long freeNanos;
  private long heldUpNanos;
  private long servedNanos;
  private long actingNanos;
  private long requests;
  private int sessions;
  private boolean inSession;

  // Since the compilers were last judged.
  private long markedRequests;
  private long markedNanos;
  private long compilingNanos;

  private volatile boolean free;
  private volatile boolean over;

  private volatile long gapNanos;

  Timetable(long mostRequests, StandingBack standingBack) {
    this.standingBack = standingBack;
    this.mostRequests = mostRequests;
  }

  void note(Reading reading) {
    pace(reading);
    requests = reading.requests;
    boolean working = reading.workingCores > IDLE_CORES;
    boolean searched = reading.searchedShare > MOST_SEARCHED_SHARE;
    standingBack.note(reading.nanos, searched, reading.searches);
    boolean light = reading.workingCores <= LIGHT_CORES && reading.idleCores >= SPARE_CORES;
    // Amid searches it is of no use until it has practised, and its fellows acknowledge the writes.
    free = standingBack.isSpared() || (!searched && (!working || light));
    freeNanos = free ? freeNanos + reading.nanos : 0;
    heldUpNanos = free ? 0 : heldUpNanos + reading.nanos;
    servedNanos += searched && working && !free ? reading.nanos : 0;
    actingNanos += inSession && free ? reading.nanos : 0;
    if (servedNanos >= WARMED_BY_CLIENTS_NANOS
        || actingNanos >= MOST_ACTING_NANOS
        || reading.requests >= mostRequests
        || (inSession && free && doCompilersRest(reading))) {
      over = true;
    }
  }

  /** Where cores are short, more requests would only take them from the compilers' backlog. */
  private void pace(Reading reading) {
    boolean greedy =
        reading.idleCores < CROWDED_CORES
            && reading.compilingNanos > BACKLOG_SHARE * reading.nanos
            && reading.practisingCores > CORES_PER_COMPILING_CORE * reading.compilingCores;
    long gap = gapNanos;
    gapNanos = greedy ? Math.min(LONGEST_GAP_NANOS, gap + gap / 4 + GAP_STEP_NANOS) : gap * 3 / 4;
  }

  private boolean doCompilersRest(Reading reading) {
    markedNanos += reading.nanos;
    compilingNanos += reading.compilingNanos;
    if (reading.requests - markedRequests < RESTING_REQUESTS) {
      return false;
    }
    boolean resting = compilingNanos < RESTING_SHARE * markedNanos;
    markedRequests = reading.requests;
    markedNanos = 0;
    compilingNanos = 0;
    return resting && reading.requests >= LEAST_REQUESTS;
  }

  boolean mayBegin() {
    return !over && freeNanos >= FREE_BEFORE_SESSION_NANOS;
  }

  void begin() {
    inSession = true;
    sessions++;
  }

  boolean mustEnd() {
    return over
        || heldUpNanos >= LONGEST_WAIT_NANOS
        || (sessions == 1 && requests >= FIRST_SESSION_REQUESTS);
  }

  void end() {
    inSession = false;
    over = over || sessions >= MOST_SESSIONS;
  }

  /** Whether the node's work leaves room for it just now. */
  boolean isFree() {
    return free;
  }

  /** The least time from one request to the next, on average. */
  long gapNanos() {
    return gapNanos;
  }

  boolean isOver() {
    return over;
  }
}
