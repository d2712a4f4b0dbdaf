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
 *
 * <p>A query may normally expect to need all of its time. That share falls only while queries are
 * slow <i>and</i> some copyset has a queue at every replica. Stragglers, hedges, relays and second
 * rounds make queries slow too, but refusing others would not speed those up.
 */
final class Admission {
  /** The least share of its time that a query may expect to need, in lasting overload. */
  private static final double MIN_SHARE = 0.2;

  // The share settles where the average query uses this much of its time, and work waits this long
  // at the busiest copyset. Either one lower makes it rise.
  private static final double USED_TARGET = 0.42;
  private static final double QUEUE_TARGET_NANOS = MILLISECONDS.toNanos(25);

  /**
   * While it refuses queries anyway, the share also falls until no more than this part of the
   * others run out of time. The mean does not show that where some queries cost far more than
   * others.
   */
  private static final double LATE_TARGET = 0.002;

  /** Refusals for each finished query that no passing stall explains. */
  private static final double REFUSING_SHARE = 0.5;

  /** How fast the share falls at twice the targets. A passing stall hardly moves it. */
  private static final double SHARE_PER_NANO = 1.5 / SECONDS.toNanos(1);

  private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(30);
  private static final int QUERIES_IN_MEAN = 16;

  /** A queue stands once its head has waited for this part of the share. */
  private static final double STANDING_PART = 0.55;

  /** Arrivals are random, so the number in flight strays by this many standard deviations. */
  private static final double DEVIATIONS = 3;

  private static final double RATE_MEMORY_NANOS = SECONDS.toNanos(1);

  /** So many may arrive at once at an idle coordinator, for each 250 ms that they can wait. */
  private static final double BURST_PER_NANO = 256.0 / MILLISECONDS.toNanos(250);

  private static final int MAX_IN_FLIGHT = 20_000;

  /** So many in flight are not refused at the full share. It covers rates too low to measure. */
  private static final double ALLOWANCE = 32;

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

  private double share = 1;
  private double meanUsed;

  // Recent queries that finished in time, that did not, and that were refused. Each fades with age.
  private double finished;
  private double late;
  private double refused;

  private long fadedNanos;
  private long observedNanos;

  Admission(long nowNanos) {
    fadedNanos = nowNanos;
    observedNanos = nowNanos;
  }

  @Nullable Ticket admit(long arrivedNanos, long deadlineNanos, long nowNanos) {
    double timeoutNanos = (double) Math.max(1, deadlineNanos - arrivedNanos);
    fade(nowNanos);
    double drainable = finished / RATE_MEMORY_NANOS * timeoutNanos;

    Ticket oldest = standing.peekFirst();
    boolean queued =
        oldest != null && nowNanos - oldest.arrivedNanos > STANDING_PART * share * timeoutNanos;
    double limit =
        queued
            ? share
                * Math.max(drainable + share * DEVIATIONS * Math.sqrt(drainable), share * ALLOWANCE)
            : Math.max(drainable, Math.max(ALLOWANCE, BURST_PER_NANO * timeoutNanos));
    if (inFlight >= Math.min(limit, MAX_IN_FLIGHT)) {
      refused++;
      return null;
    }
    var ticket = new Ticket(arrivedNanos, deadlineNanos);
    standing.addLast(ticket);
    inFlight++;
    return ticket;
  }

  /** Hears how long work waits at the busiest copyset. */
  void observe(long queueNanos, long nowNanos) {
    double pressure = Math.min(queueNanos / QUEUE_TARGET_NANOS, meanUsed / USED_TARGET);
    if (refused > REFUSING_SHARE * finished) {
      pressure = Math.max(pressure, Math.min(2, late / (LATE_TARGET * finished + 1)));
    }
    double step = SHARE_PER_NANO * Math.min(nowNanos - observedNanos, MAX_STEP_NANOS);
    share = Math.clamp(share + step * (1 - pressure), MIN_SHARE, 1);
    observedNanos = nowNanos;
  }

  private void learn(Ticket ticket, long nowNanos) {
    if (ticket.deadlineNanos - ticket.arrivedNanos <= 0) {
      standing.remove(ticket); // It had no time at all, and so says nothing of any queue.
      return;
    }
    double usedShare =
        (nowNanos - ticket.arrivedNanos) / (double) (ticket.deadlineNanos - ticket.arrivedNanos);
    fade(nowNanos);
    if (usedShare < 0.95) {
      finished++;
    } else {
      late++;
    }
    meanUsed += (Math.min(1, usedShare) - meanUsed) / QUERIES_IN_MEAN;
    while (!ticket.overtaken) {
      standing.removeFirst().overtaken = true;
    }
  }

  private void fade(long nowNanos) {
    double kept = StrictMath.exp((fadedNanos - nowNanos) / RATE_MEMORY_NANOS);
    finished *= kept;
    late *= kept;
    refused *= kept;
    fadedNanos = nowNanos;
  }
}
