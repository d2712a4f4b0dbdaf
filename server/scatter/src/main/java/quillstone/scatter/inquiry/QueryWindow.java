package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many queries may be at the shards at once. As in TCP, each answer moves it. It narrows only
 * if the query was slow <i>and</i> some copyset has a queue at every replica: stragglers, hedges,
 * relays and second rounds make queries slow too, but holding others back would not speed those up.
 * Not thread-safe.
 */
final class QueryWindow {
  /** What the window is on a small cluster at rest. */
  private static final double AT_REST = 64;

  /** A wider cluster takes longer over a query, and has room for more. */
  private static final double AT_REST_PER_LEAF = 4;

  private static final double LEAST = 4;

  /** The most that one answer moves the window. A whole window of late ones halves it. */
  private static final double STEP = 0.5;

  /** A queue of this length keeps the leaves busy. A longer one only makes queries slower. */
  private static final double QUEUE_NANOS = MILLISECONDS.toNanos(25);

  // The time that the average query may spend in the window: what it takes without a queue and so
  // much more, within bounds. That is the same under any strain, since a coordinator that aimed
  // lower than the others would give up its whole window to them.
  private static final double QUEUED_NANOS = MILLISECONDS.toNanos(55);
  private static final double LEAST_AIM_NANOS = MILLISECONDS.toNanos(95);
  private static final double MOST_AIM_NANOS = MILLISECONDS.toNanos(120);

  /**
   * A query with less time has a lower aim. One with more spends it before the window, and not in a
   * queue that usual ones must stand in too.
   */
  private static final double FULL_TIME_NANOS = MILLISECONDS.toNanos(172);

  // Where times vary widely, that mean leaves many queries partial. It halves as this share of them
  // comes to take this long behind a lasting queue, which all coordinators see alike.
  private static final double OVERDUE_SHARE = 0.03;
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(170);

  private static final double LASTING_NANOS = SECONDS.toNanos(1);

  /** It grows to hold the queries of this long, so that a short stall holds none back. */
  private static final double SLACK_NANOS = MILLISECONDS.toNanos(125);

  private static final double MEMORY_NANOS = SECONDS.toNanos(1);

  /** A queue counts for one to two of these. Any longer, and refusals outlast their cause. */
  private static final long QUEUE_MEMORY_NANOS = MILLISECONDS.toNanos(40);

  private static final double MOST_SAVED_PLACES = 32;

  private final Places running = new Places();
  private double atRest = AT_REST;
  private double size = AT_REST;
  private double usualNanos;
  private double unqueuedNanos;

  private final RecentPeak recentQueues;

  // Queries that ended, each fading with age, and when the last did.
  private double recentlyEnded;
  private double recentlyOverdue;
  private long endedNanos;

  /** Rises with the clock while a queue stands, and falls otherwise. */
  private double queuedForNanos;

  // The places that it may add without an answer, as of when it last tried.
  private double savedPlaces;
  private long widenedNanos;

  QueryWindow(long nowNanos) {
    recentQueues = new RecentPeak(QUEUE_MEMORY_NANOS, nowNanos);
    widenedNanos = nowNanos;
    endedNanos = nowNanos;
  }

  double size() {
    return size;
  }

  /** The queries that would come during a short stall, at the rate at which they have ended. */
  double slack() {
    return recentlyEnded * SLACK_NANOS / MEMORY_NANOS;
  }

  /** The mean time of about the last two windows of queries. */
  double usualNanos() {
    return usualNanos;
  }

  /** Notes that nothing is being refused, and how many data nodes a query reaches. */
  void reopenIfIdle(int leaves) {
    if (running.queries() == 0) {
      atRest = Math.max(AT_REST, AT_REST_PER_LEAF * leaves);
      size = Math.max(size, atRest);
    }
  }

  /**
   * Widens a full window by one, unless work waits so long at the busiest copyset. It grows by its
   * size in 125 ms at most, since a surge would be in before its queue is reported.
   */
  void makeRoomUnlessQueued(long queueNanos, long nowNanos) {
    double earned = size * (double) (nowNanos - widenedNanos) / SLACK_NANOS;
    savedPlaces = Math.min(MOST_SAVED_PLACES, savedPlaces + earned);
    widenedNanos = nowNanos;
    if (seesNoQueue(queueNanos, nowNanos) && running.taken() >= size && savedPlaces >= 1) {
      savedPlaces--;
      size = running.taken() + 1;
    }
  }

  /** Whether work waits only briefly at the busiest copyset, now and of late. */
  boolean seesNoQueue(long queueNanos, long nowNanos) {
    return recentQueues.with(queueNanos, nowNanos) < QUEUE_NANOS;
  }

  static boolean isQueue(long queueNanos) {
    return queueNanos >= QUEUE_NANOS;
  }

  boolean tryStart(long timeoutNanos) {
    boolean room = running.hasRoom(size, timeoutNanos);
    if (room) {
      running.take(timeoutNanos);
    }
    return room;
  }

  /**
   * Learns from a query that has ended.
   *
   * @param tookNanos its time in the window
   * @param lostInQueue whether it ran out of time while some of its work may have been in a queue
   * @param queueNanos how long work waits at the busiest copyset
   * @param strain from 0, while few are refused, to 1
   */
  void ended(
      long tookNanos,
      long timeoutNanos,
      boolean lostInQueue,
      long queueNanos,
      double strain,
      long nowNanos) {
    running.free(timeoutNanos);
    // A stall says nothing of the rate.
    double gapNanos = Math.min((double) (nowNanos - endedNanos), QUEUE_NANOS);
    recentlyEnded = recentlyEnded * (1 - gapNanos / MEMORY_NANOS) + 1;
    endedNanos = nowNanos;

    usualNanos += (Math.min((double) tookNanos, Places.USUAL_NANOS) - usualNanos) / (2 * size);
    // Relays tell of their queues only when they answer, which a jammed one seldom does. And a
    // queue may hide from the askers altogether, but not from the deadline.
    double recentQueueNanos = (double) recentQueues.with(queueNanos, nowNanos);
    queuedForNanos += recentQueueNanos >= QUEUE_NANOS ? gapNanos : -gapNanos / 2;
    queuedForNanos = Math.clamp(queuedForNanos, 0, 1.5 * LASTING_NANOS);
    boolean overdue =
        tookNanos > OVERDUE_NANOS
            && recentQueueNanos >= QUEUE_NANOS
            && queuedForNanos >= LASTING_NANOS;
    recentlyOverdue = recentlyOverdue * (1 - gapNanos / MEMORY_NANOS) + (overdue ? 1 : 0);
    double caution = 1 + Math.min(1, recentlyOverdue / recentlyEnded / OVERDUE_SHARE);
    if (queuedForNanos == 0) {
      unqueuedNanos +=
          (Math.min((double) tookNanos, MOST_AIM_NANOS) - unqueuedNanos) / recentlyEnded;
    }
    double slowness = caution * tookNanos / aimNanos(timeoutNanos);
    double queued = Math.max((double) queueNanos, strain * recentQueueNanos) / QUEUE_NANOS;
    boolean lost = lostInQueue && size > AT_REST / 2;
    double pressure = lost ? slowness : Math.min(slowness, queued);
    double useful = Math.max(slack(), 2 * running.taken());
    // With no queue it grows by whole steps, as in TCP's slow start. Going on until answers are
    // slow would let in more than can finish, since those come too late.
    boolean opening = recentQueueNanos < QUEUE_NANOS && strain * slowness < 1 && !lost;
    // One that is narrower than at rest doubles, or refusals would outlast their cause.
    int openingSteps = size < atRest && slowness < 1 ? 2 : 1;
    size +=
        STEP * Places.sizeOf(timeoutNanos) * (opening ? openingSteps : Math.max(-1, 1 - pressure));
    size = Math.clamp(size, LEAST, Math.max(atRest / 2, useful));
  }

  private double aimNanos(long timeoutNanos) {
    return Math.clamp(unqueuedNanos + QUEUED_NANOS, LEAST_AIM_NANOS, MOST_AIM_NANOS)
        * Math.clamp((double) timeoutNanos, 1, FULL_TIME_NANOS)
        / FULL_TIME_NANOS;
  }
}
