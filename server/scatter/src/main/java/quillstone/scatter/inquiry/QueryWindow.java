package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * The one limit on the searches that are at the shards. There are as many places as searches end in
 * the <i>aim</i>, so by Little's law each is held for about that long at most, whatever the
 * capacity and however many coordinators share it. A search holds its place until it ends, or until
 * no queue could explain its wait. So slow shards, pauses and costly searches hold no other back,
 * which would not speed them up. See journal/one-rule-for-overload.md. Not thread-safe.
 */
final class QueryWindow {
  /** A queue is seen only this long after it has formed, so a place is held that much longer. */
  private static final long NOTICE_NANOS = MILLISECONDS.toNanos(25);

  /**
   * A place is held for twice a short queue, which may have grown since it was seen, and for so
   * many times the rest of a long one. So one of 28 ms fills the aim.
   */
  private static final int QUEUES_HELD = 6;

  private static final long SHORT_NANOS = MILLISECONDS.toNanos(15);

  /** A queue counts for one to two of these. Any longer, and refusals outlast their cause. */
  private static final long QUEUE_MEMORY_NANOS = MILLISECONDS.toNanos(30);

  /** With this mean, nearly all searches are done in the usual time. */
  private static final double MOST_AIM_NANOS = MILLISECONDS.toNanos(100);

  /**
   * Most queues come of a pause, and go with it. So there are places for this much more while the
   * queue leaves a search its time, unless a flood has made it. See journal/riding-out-a-pause.md.
   */
  private static final double SLACK_NANOS = MILLISECONDS.toNanos(60);

  // The slack shrinks to nothing between these queues.
  private static final long BEARABLE_NANOS = MILLISECONDS.toNanos(60);
  private static final long UNBEARABLE_NANOS = MILLISECONDS.toNanos(110);

  // In a flood, this many times as many searches have just been offered as usually end.
  private static final double FLOOD = 1.35;
  private static final double OFFERS_NANOS = MILLISECONDS.toNanos(100);

  /** Where the queue is in a node's loop, each of a search's rounds and hedges stands in it. */
  private static final double LEAST_AIM_NANOS = MILLISECONDS.toNanos(55);

  /** A shorter wait may be only the way there and back. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(18);

  /**
   * Behind a queue, the aim falls against the clock by the share of searches that run out of time,
   * and in overload it rises by this. Otherwise it rises faster, so that refusals end with a pause.
   */
  private static final double TOLERATED_SHARE = 0.01;

  private static final double RISE = 0.1;

  /** It rises faster only once no search has run out for this long. */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(50);

  private static final double MEMORY_NANOS = MILLISECONDS.toNanos(500);

  /** A low rate says little of the capacity, so it has these until searches are lost in a queue. */
  private static final double AT_REST = 64;

  /** They shrink too behind a queue of over 45 ms, which makes places be held for this long. */
  private static final double LONG_HOLD_NANOS = MILLISECONDS.toNanos(220);

  /** So that a coordinator with little traffic gets its share. */
  private static final double SPARE = 2;

  /** One search's. */
  static final class Place {
    private final long takenNanos;
    private boolean held = true;

    private Place(long takenNanos) {
      this.takenNanos = takenNanos;
    }
  }

  /** Oldest first. It may have some that are no longer held. */
  private final ArrayDeque<Place> places = new ArrayDeque<>();

  private long recentQueueNanos;
  private final RecentPeak queues;
  private boolean refusing;
  private int held;
  private long holdNanos = NOTICE_NANOS;
  private double aimNanos = MOST_AIM_NANOS;
  private double slackNanos;

  /** The searches that ended, each fading with age. */
  private double ended;

  /** Those that were offered, each fading sooner. */
  private double offered;

  private long endedNanos;
  private long ranOutNanos;
  private long lastNanos;

  QueryWindow(long nowNanos) {
    endedNanos = nowNanos;
    ranOutNanos = nowNanos;
    lastNanos = nowNanos;
    queues = new RecentPeak(QUEUE_MEMORY_NANOS, nowNanos);
  }

  /** Notes how long work now waits at the busiest copyset, and what is being refused. */
  void advance(long queueNanos, Refusals refusals, long nowNanos) {
    refusing = refusals.areRecent(nowNanos);
    double gapNanos = (double) (nowNanos - lastNanos);
    lastNanos = nowNanos;
    recentQueueNanos = queues.with(queueNanos, nowNanos);
    holdNanos =
        NOTICE_NANOS
            + Math.max(2 * recentQueueNanos, QUEUES_HELD * (recentQueueNanos - SHORT_NANOS));
    double bearable =
        (double) (UNBEARABLE_NANOS - recentQueueNanos) / (UNBEARABLE_NANOS - BEARABLE_NANOS);
    offered *= Math.max(0, 1 - gapNanos / OFFERS_NANOS);
    boolean flooded = offered / OFFERS_NANOS > FLOOD * ended / MEMORY_NANOS;
    slackNanos = flooded ? 0 : SLACK_NANOS * Math.clamp(bearable, 0, 1);
    boolean strained = refusals.showOverload(nowNanos) || nowNanos - ranOutNanos < CALM_NANOS;
    double rise = seesQueue() && strained ? TOLERATED_SHARE : RISE;
    aimNanos = Math.min(MOST_AIM_NANOS, aimNanos + rise * gapNanos);
    while (!places.isEmpty() && nowNanos - places.getFirst().takenNanos >= holdNanos) {
      free(places.removeFirst());
    }
  }

  /** Hears once of each search that comes, whatever becomes of it. */
  void noteOffer() {
    offered++;
  }

  boolean seesQueue() {
    return recentQueueNanos >= QUEUE_NANOS;
  }

  /** The longest wait at the busiest copyset, now and of late. */
  long queueNanos() {
    return recentQueueNanos;
  }

  double size() {
    double trust = (aimNanos - LEAST_AIM_NANOS) / (MOST_AIM_NANOS - LEAST_AIM_NANOS);
    double calm = Math.min(1, LONG_HOLD_NANOS / holdNanos);
    double least = refusing && seesQueue() ? 0 : AT_REST * trust * trust * calm;
    return Math.max(least, SPARE + ended * (aimNanos + trust * slackNanos) / MEMORY_NANOS);
  }

  boolean hasRoom() {
    return held < size();
  }

  /** How long a search would wait for a place behind so many others. */
  long waitNanos(int ahead) {
    double size = size();
    return (long)
        (Math.max(0, ahead + held - size) * Math.min(aimNanos, (double) holdNanos) / size);
  }

  Place take(long nowNanos) {
    held++;
    places.add(new Place(nowNanos));
    return places.getLast();
  }

  /**
   * Hears once of each search, after {@link #advance}.
   *
   * @param ranOut whether it has run out of time
   */
  void end(Place place, boolean ranOut) {
    free(place);
    // A stall says nothing of the rate.
    ended = ended * (1 - Math.min(lastNanos - endedNanos, NOTICE_NANOS) / MEMORY_NANOS) + 1;
    endedNanos = lastNanos;
    if (ranOut && seesQueue()) {
      ranOutNanos = lastNanos;
      aimNanos = Math.max(LEAST_AIM_NANOS, aimNanos - MEMORY_NANOS / Math.max(AT_REST, ended));
    }
  }

  private void free(Place place) {
    held -= place.held ? 1 : 0;
    place.held = false;
  }
}
