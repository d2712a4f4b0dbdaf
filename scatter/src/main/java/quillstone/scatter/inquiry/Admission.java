package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Refuses whole queries that the cluster could not finish in time.
 *
 * <p>By Little's law a new query will take as long as those in flight need to drain at the recent
 * rate. That alone would also refuse a harmless burst, so there must be a standing queue as well: a
 * query has waited for a while, and no later one has overtaken it. A costly query or a slow shard
 * is overtaken at once, and so sheds nothing.
 */
final class Admission {
  /** The share of its time that a query may expect to take after a hiccup, which will pass. */
  private static final double LENIENT_SHARE = 0.85;

  /** The same in lasting overload, where every query waits that long and some wait twice. */
  private static final double STRICT_SHARE = 0.4;

  // Between the two, the share settles where 3 queries in 100 use over 75% of their time.
  private static final double NEAR_MISS_SHARE = 0.75;
  private static final double NEAR_MISSES = 0.03;

  /** It moves with time, not with each query, so that the burst after one stall hardly moves it. */
  private static final double SHARE_PER_NANO = 1.5 / SECONDS.toNanos(1);

  private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(5);

  /** Queries that use less of their time than this show that an overload is over. */
  private static final double EASY_SHARE = 0.25;

  /** A queue stands once its head has waited for the share less this. */
  private static final double STANDING_GAP = 0.3;

  private static final double RATE_MEMORY_NANOS = SECONDS.toNanos(1);

  /** So many may arrive at once at an idle coordinator, for each 250 ms that they can wait. */
  private static final double BURST_PER_NANO = 256.0 / MILLISECONDS.toNanos(250);

  private static final int MAX_IN_FLIGHT = 20_000;
  private static final double MIN_ALLOWANCE = 2;
  private static final double MAX_ALLOWANCE = 32;

  /** One admitted query. */
  final class Ticket {
    private final long arrivedNanos;
    private final long deadlineNanos;
    private boolean overtaken;
    private boolean released;

    private Ticket(long arrivedNanos, long deadlineNanos) {
      this.arrivedNanos = arrivedNanos;
      this.deadlineNanos = deadlineNanos;
    }

    long arrivedNanos() {
      return arrivedNanos;
    }

    long deadlineNanos() {
      return deadlineNanos;
    }

    /** The query no longer waits in any queue. It does nothing the second time. */
    void release(long nowNanos) {
      if (!released) {
        released = true;
        inFlight--;
        learn(this, nowNanos);
      }
    }
  }

  private final ArrayDeque<Ticket> standing = new ArrayDeque<>();
  private int inFlight;

  private double share = LENIENT_SHARE;

  /** Recent queries that finished in time, each fading with its age. */
  private double finished;

  private long fadedNanos;
  private long learntNanos;

  /**
   * So many in flight are never refused, which covers rates too low to measure. It shrinks on a
   * cluster too slow even for that.
   */
  private double allowance = MAX_ALLOWANCE;

  Admission(long nowNanos) {
    fadedNanos = nowNanos;
    learntNanos = nowNanos;
  }

  @Nullable Ticket admit(long arrivedNanos, long deadlineNanos, long nowNanos) {
    double timeoutNanos = (double) (deadlineNanos - arrivedNanos);
    fade(nowNanos);
    double drainable = finished / RATE_MEMORY_NANOS * timeoutNanos;

    Ticket oldest = standing.peekFirst();
    boolean queued =
        oldest != null && nowNanos - oldest.arrivedNanos > (share - STANDING_GAP) * timeoutNanos;
    double limit = queued ? share * drainable : Math.max(drainable, BURST_PER_NANO * timeoutNanos);
    if (inFlight >= Math.clamp(limit, allowance, MAX_IN_FLIGHT)) {

      return null;
    }
    var ticket = new Ticket(arrivedNanos, deadlineNanos);
    standing.addLast(ticket);
    inFlight++;
    return ticket;
  }

  private void learn(Ticket ticket, long nowNanos) {
    double usedShare =
        (nowNanos - ticket.arrivedNanos) / (double) (ticket.deadlineNanos - ticket.arrivedNanos);
    if (usedShare < 0.95) {
      fade(nowNanos);
      finished++;
    }
    double step = SHARE_PER_NANO * Math.min(nowNanos - learntNanos, MAX_STEP_NANOS);
    double rise = usedShare < EASY_SHARE ? 10 * NEAR_MISSES : NEAR_MISSES;
    share =
        Math.clamp(
            share + (usedShare > NEAR_MISS_SHARE ? -step : rise * step),
            STRICT_SHARE,
            LENIENT_SHARE);
    learntNanos = nowNanos;
    if (usedShare < STRICT_SHARE) {
      allowance = Math.min(MAX_ALLOWANCE, allowance + 1 / allowance);
    } else if (usedShare > NEAR_MISS_SHARE && !ticket.overtaken) {
      allowance = Math.max(MIN_ALLOWANCE, allowance * 0.8);
    }
    while (!ticket.overtaken) {
      standing.removeFirst().overtaken = true;
    }
  }

  private void fade(long nowNanos) {
    finished *= StrictMath.exp((fadedNanos - nowNanos) / RATE_MEMORY_NANOS);
    fadedNanos = nowNanos;
  }
}
