package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Gate;

/**
 * Lets a <i>window</i> of queries be in flight, and refuses the rest. Thread-safe.
 *
 * <p>The window normally holds all that arrive within one deadline, so a stall that queries can
 * outlive refuses none. As in TCP, each answer moves it. It narrows only if the query was slow
 * <i>and</i> some copyset has a queue at every replica: stragglers, hedges, relays and second
 * rounds make queries slow too, but refusing others would not speed those up.
 */
final class Admission implements Gate {
  /** A query with more time than this takes that much less of a place. */
  private static final double USUAL_NANOS = MILLISECONDS.toNanos(250);

  /** So many may arrive at once at an idle coordinator. */
  private static final double BURST = 256;

  private static final double LEAST_WINDOW = 4;
  private static final int MAX_IN_FLIGHT = 20_000;

  /** The most that one answer moves the window. A whole window of late ones halves it. */
  private static final double STEP = 0.5;

  /** A queue of this length keeps the leaves busy. A longer one only makes queries slower. */
  private static final double QUEUE_NANOS = MILLISECONDS.toNanos(25);

  // The share of its time that the average query may use. While few are refused, each refusal is a
  // miss that might have been spared. Once many are, a short queue costs nothing and saves the
  // dearest queries.
  private static final double USED = 0.6;
  private static final double USED_IN_OVERLOAD = 0.25;

  private static final double RATE_MEMORY_NANOS = SECONDS.toNanos(1);

  /** In overload, puts take no more of the processors than these would at an ordinary rate. */
  private static final double PUTS_PER_SEARCH = 0.1;

  private static final double MOST_SAVED_PUTS = 16;

  /** One admitted query. Only the coordinator's loop may release it. */
  final class Ticket {
    private final long arrivedNanos;
    private final long deadlineNanos;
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
        ended(nowNanos - arrivedNanos, deadlineNanos - arrivedNanos, nowNanos);
      }
    }
  }

  private final LongSupplier clock;
  private final LongSupplier queueNanos;
  private final Outcomes outcomes;
  private final Strain strain;
  private final ReadQueue unread = new ReadQueue();
  private double window = BURST;
  private int inFlight;
  private double places;
  private double savedPuts;

  // Queries that ended, each fading with age, and when the last did.
  private double recentlyEnded;
  private long endedNanos;

  /** {@code queueNanos} says how long work waits at the busiest copyset, when a query ends. */
  Admission(LongSupplier clock, LongSupplier queueNanos, Outcomes outcomes) {
    this.clock = clock;
    this.queueNanos = queueNanos;
    this.outcomes = outcomes;
    endedNanos = clock.getAsLong();
    strain = new Strain(endedNanos);
  }

  @Override
  public synchronized boolean admitsSearch(long waitedNanos, long timeoutNanos) {
    long nowNanos = clock.getAsLong();
    boolean behind =
        unread.isBehind(waitedNanos, timeoutNanos, strain.isOverload(nowNanos), nowNanos);
    if (behind || isFull(timeoutNanos, nowNanos)) {
      refuse(behind, nowNanos);
      return false;
    }
    return true;
  }

  @Override
  public synchronized boolean admitsPut() {
    if (!strain.isOverload(clock.getAsLong())) {
      return true;
    }
    if (savedPuts < 1) {
      return false;
    }
    savedPuts--;
    return true;
  }

  @Override
  public synchronized boolean isRefusing() {
    return strain.level(clock.getAsLong()) > 0;
  }

  /** A place for a query that arrives now, or null if it is refused. */
  synchronized @Nullable Ticket admit(long deadlineNanos) {
    long nowNanos = clock.getAsLong();
    if (isFull(deadlineNanos - nowNanos, nowNanos)) {
      refuse(false, nowNanos);
      return null;
    }
    strain.note(false, nowNanos);
    inFlight++;
    places += placeOf(deadlineNanos - nowNanos);
    savedPuts = Math.min(MOST_SAVED_PUTS, savedPuts + PUTS_PER_SEARCH);
    return new Ticket(nowNanos, deadlineNanos);
  }

  private boolean isFull(long timeoutNanos, long nowNanos) {
    if (inFlight == 0 && strain.level(nowNanos) == 0) {
      window = Math.max(window, BURST);
    }
    return inFlight >= MAX_IN_FLIGHT
        || Math.min(places, inFlight * placeOf(timeoutNanos)) >= window;
  }

  private void refuse(boolean behind, long nowNanos) {
    strain.note(true, nowNanos);
    outcomes.shed(behind);
  }

  private synchronized void ended(long tookNanos, long timeoutNanos, long nowNanos) {
    double place = placeOf(timeoutNanos);
    places = --inFlight == 0 ? 0 : places - place;
    // A stall says nothing of the rate.
    double gapNanos = Math.min(nowNanos - endedNanos, QUEUE_NANOS);
    recentlyEnded = recentlyEnded * (1 - gapNanos / RATE_MEMORY_NANOS) + 1;
    endedNanos = nowNanos;

    double used = tookNanos / (double) Math.max(1, timeoutNanos);
    double slowness = used / (USED + (USED_IN_OVERLOAD - USED) * strain.level(nowNanos));
    // A queue may hide from the askers, but not from the deadline.
    boolean lost = used >= 1 && window > BURST;
    double pressure = lost ? slowness : Math.min(slowness, queueNanos.getAsLong() / QUEUE_NANOS);
    double arrivals = recentlyEnded * USUAL_NANOS / RATE_MEMORY_NANOS;
    window =
        Math.clamp(
            window + STEP * place * Math.max(-1, 1 - pressure),
            LEAST_WINDOW,
            Math.max(BURST, Math.max(arrivals, 2 * places)));
  }

  private static double placeOf(long timeoutNanos) {
    return USUAL_NANOS / Math.max(USUAL_NANOS, (double) timeoutNanos);
  }
}
