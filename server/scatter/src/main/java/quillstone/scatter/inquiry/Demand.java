package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Compares the searches that are offered with those that end, to tell a flood from a pause. Both
 * make a queue. A pause's will drain, so searches do well to wait it out. In a flood some must be
 * refused whatever is done, and any that is let in on a chance takes the place of a sure one. Not
 * thread-safe. See journal/floods.md.
 */
final class Demand {
  /** The searches that ended count for about this long. */
  static final double MEMORY_NANOS = MILLISECONDS.toNanos(500);

  private static final double OFFERS_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A rate that was served counts for about this long, so that a fault does not pass for a flood.
   */
  private static final double SERVED_NANOS = MILLISECONDS.toNanos(5_000);

  /** A longer gap was a stall, which says nothing of the rate. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(25);

  // In a surge, so many times as many have just been offered as were lately served, and so many
  // standard deviations more.
  private static final double SURGE = 1.35;
  private static final double DEVIATIONS = 3;

  /** Crowding that lasts longer than this is no pause. */
  private static final double PAUSE_NANOS = MILLISECONDS.toNanos(1_000);

  /** No replica's return will relieve a full loop, so its crowding counts so many times over. */
  private static final int FULL_LOOP_HASTE = 4;

  /** In a flood the queue that is seen comes and goes, so it counts for this long. */
  private static final long QUEUE_MEMORY_NANOS = MILLISECONDS.toNanos(200);

  // Each fades with age.
  private double ended;
  private double offered;

  /** The recent peak of {@link #ended}. */
  private double served;

  /** It grows with the clock while the shards are crowded, and otherwise falls with it. */
  private double crowdedNanos;

  private long lastNanos;
  private long endedNanos;
  private long queuedNanos;

  Demand(long nowNanos) {
    lastNanos = nowNanos;
    endedNanos = nowNanos;
    queuedNanos = nowNanos - QUEUE_MEMORY_NANOS;
  }

  /**
   * @param queued whether the queue at the shards is long enough to hold searches back
   * @param pressing whether more searches want to be there than the shards can soon finish
   * @param loopIsFull whether the coordinator's own loop makes much of that queue
   */
  void advance(boolean queued, boolean pressing, boolean loopIsFull, long nowNanos) {
    long gapNanos = nowNanos - lastNanos;
    lastNanos = nowNanos;
    queuedNanos = queued ? nowNanos : queuedNanos;
    offered *= Math.max(0, 1 - (double) gapNanos / OFFERS_NANOS);
    served = Math.max(ended, served * Math.max(0, 1 - (double) gapNanos / SERVED_NANOS));
    long crowdingNanos = (loopIsFull ? FULL_LOOP_HASTE : 1) * Math.min(gapNanos, LONGEST_GAP_NANOS);
    crowdedNanos += queued && pressing ? crowdingNanos : -gapNanos;
    crowdedNanos = Math.clamp(crowdedNanos, 0, 2 * PAUSE_NANOS);
  }

  /** Hears once of each search that comes, whatever becomes of it. */
  void noteOffer() {
    offered++;
  }

  /** Hears once of each search that has started, after {@link #advance}. */
  void noteEnd() {
    ended = ended * (1 - Math.min(lastNanos - endedNanos, LONGEST_GAP_NANOS) / MEMORY_NANOS) + 1;
    endedNanos = lastNanos;
  }

  /** How many searches end in so long. */
  double endingIn(double nanos) {
    return ended * nanos / MEMORY_NANOS;
  }

  /** The same, or as many as now come if that many were lately served. */
  double wantedIn(double nanos) {
    double wanted = Math.min(served / MEMORY_NANOS, offered / OFFERS_NANOS);
    return Math.max(endingIn(nanos), wanted * nanos);
  }

  /** Whether far more come than were lately served. The cluster may well have room for them. */
  boolean isSurging() {
    double usual = SURGE * served * OFFERS_NANOS / MEMORY_NANOS;
    return offered > usual + DEVIATIONS * Math.sqrt(usual);
  }

  /** For how long the shards have been crowded, less the time since. */
  double crowdedNanos() {
    return crowdedNanos;
  }

  /** Whether far more searches come than the cluster can serve. */
  boolean isFlood() {
    return isFull() && isSurging();
  }

  /** Whether the cluster has a queue that is no pause's. It may still serve all that come. */
  boolean isFull() {
    return lastNanos - queuedNanos < QUEUE_MEMORY_NANOS
        && (isSurging() || crowdedNanos > PAUSE_NANOS);
  }
}
