package quillstone.scatter;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The policies of the query path that simulations vary. None affects what an answer may contain.
 *
 * @param window how long a busy coordinator gathers queries into one batch
 * @param relayAbove with more data nodes than this, coordinators go through relays
 */
public record Tuning(Span window, Hedging hedging, Routing routing, int relayAbove) {
  public static final Tuning DEFAULT =
      new Tuning(
          new Span(MICROSECONDS.toNanos(1_000), MILLISECONDS.toNanos(25)),
          new Hedging(0.05, new Span(MILLISECONDS.toNanos(5), MILLISECONDS.toNanos(40)), true),
          new Routing(MILLISECONDS.toNanos(20), true),
          144);

  /** The bounds of a time that adapts. */
  public record Span(long minNanos, long maxNanos) {
    public long clamp(double nanos) {
      return Math.clamp((long) nanos, minNanos, maxNanos);
    }
  }

  /**
   * When a second replica is asked for a shard that is late.
   *
   * @param budget hedged shard searches for each one that was needed anyway
   * @param relative whether a shard is late only once it lags the same task's other shards
   */
  public record Hedging(double budget, Span delay, boolean relative) {}

  /**
   * Which replica is asked.
   *
   * @param silenceNanos a node that leaves a ping unanswered for this long, or up to twice that
   *     under load, is routed around
   * @param byLoad whether nodes that have been quick of late are preferred
   */
  public record Routing(long silenceNanos, boolean byLoad) {}

  public Tuning withRelayAbove(int nodes) {
    return new Tuning(window, hedging, routing, nodes);
  }
}
