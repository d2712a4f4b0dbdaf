package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Gate;
import quillstone.model.search.Margin;

/**
 * Refuses whole searches for want of capacity. They wait in order for the {@link QueryWindow},
 * first in a socket and then here, where one can still be refused with no work lost. One is refused
 * if its wait in the socket has exceeded the {@link Patience}, or its wait here would leave it too
 * little time. How much it must have left depends on the {@link Demand}.
 *
 * <p>Any thread may ask it. Searches start and end on the coordinator's loop.
 */
final class Admission implements Gate {
  /** Sockets are read in rounds of up to this long, which are no queue and no stall. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(20);

  private static final long LEAST_IN_SOCKET_NANOS = ROUND_NANOS * 3 / 2;

  /** A search with more than the usual time may wait for half of the rest, whatever the load. */
  private static final long USUAL_NANOS = MILLISECONDS.toNanos(250);

  // The share of its time for which a search may expect to wait here. In a flood that need only
  // keep the window full. Without a surge the line is a pause's, and moves on once that is over.
  private static final double WAIT_IN_FLOOD = 0.06;
  private static final double WAIT_IN_SURGE = 0.4;

  /** It falls to the least over this long a crowding, or the line would outlast the pause. */
  private static final double PATIENT_NANOS = MILLISECONDS.toNanos(700);

  // In a full cluster a search must have so many times the slowest one's time left, or this share
  // of its own, so that some always start.
  private static final double HEADROOM = 1.25;
  private static final double MOST_NEEDED = 0.88;

  /** Beside its wait at the shards, a search needs this for a pilot, its ranking and its hedges. */
  private static final long NEEDED_NANOS = MILLISECONDS.toNanos(75);

  /** Places also come free with no search ending, so it looks this often while any waits. */
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(3);

  private static final int MOST_QUERIES = 20_000;

  /** In overload puts get half of their usual share, since removals are never shed. */
  private static final double PUTS_PER_SEARCH = 0.1;

  private static final double MOST_SAVED_PUTS = 16;

  /** After a queue or a refusal, the cluster is taken to be full for so long. */
  private static final long FULL_NANOS = SECONDS.toNanos(1);

  /** One admitted search. Owned by the loop. */
  final class Ticket {
    private final long arrivedNanos;
    private final long deadlineNanos;
    private final Consumer<Ticket> onStart;
    private final Consumer<Refusal> onRefusal;
    private Loop.Timer expiry = () -> {};
    private QueryWindow.@Nullable Place place;

    private Ticket(long deadlineNanos, Consumer<Ticket> onStart, Consumer<Refusal> onRefusal) {
      this.arrivedNanos = loop.nanos();
      this.deadlineNanos = deadlineNanos;
      this.onStart = onStart;
      this.onRefusal = onRefusal;
    }

    long arrivedNanos() {
      return arrivedNanos;
    }

    long deadlineNanos() {
      return deadlineNanos;
    }

    /** A data node has refused it, among a flood of costly searches. */
    void noteShed(long nowNanos) {
      fullNanos = nowNanos;
    }

    /** The search no longer waits in any queue. It does nothing the second time. */
    void release() {
      if (place != null) {
        end(place);
        place = null;
        startWaiting();
      }
    }

    private long timeoutNanos() {
      return Math.max(0, deadlineNanos - arrivedNanos);
    }
  }

  private final Loop loop;
  private final LongSupplier queueNanos;
  private final LongSupplier replies;
  private final LateRisk risk;
  private final Outcomes outcomes;

  /** Of several threads some one is mostly reading what a stall has left, though none is full. */
  @SuppressWarnings("ThreadLocalUsage") // A coordinator lives as long as its threads.
  private final ThreadLocal<Patience> inSockets;

  private volatile long fullNanos;
  private volatile long controllersAwayNanos;

  // Owned by the loop.
  private final SequencedSet<Ticket> waiting = new LinkedHashSet<>();
  private boolean willLook;

  // Guarded by this object's lock.
  private final QueryWindow window;
  private final Demand demand;
  private final Refusals refusals;
  private final LoopLag lag;
  private int unstarted;
  private int running;
  private double savedPuts;

  /**
   * @param queueNanos how long work waits at the busiest copyset. Any thread may call it
   * @param replies how many the shards have sent. Any thread may call it
   */
  Admission(
      Loop loop, LongSupplier queueNanos, LongSupplier replies, LateRisk risk, Outcomes outcomes) {
    this.replies = replies;
    this.risk = risk;
    this.loop = loop;
    this.queueNanos = queueNanos;
    this.outcomes = outcomes;
    inSockets = ThreadLocal.withInitial(() -> new Patience(LEAST_IN_SOCKET_NANOS, loop.nanos()));
    fullNanos = loop.nanos() - FULL_NANOS;
    controllersAwayNanos = fullNanos;
    demand = new Demand(loop.nanos());
    window = new QueryWindow(demand, loop.nanos());
    refusals = new Refusals(loop.nanos());
    lag = new LoopLag(loop.nanos());
  }

  @Override
  public synchronized boolean admitsSearch(long waitedNanos, long timeoutNanos) {
    risk.noteStall(waitedNanos - ROUND_NANOS);
    if (inSockets.get().isExceeded(waitedNanos, timeoutNanos, loop.nanos())) {
      noteRefusal(Outcomes.Queue.UNREAD);
    } else if (mayWait(timeoutNanos)) {
      return true;
    }
    demand.noteOffer();
    return false;
  }

  @Override
  public synchronized boolean admitsPut() {
    if (!isRefusing() || loop.nanos() - controllersAwayNanos < FULL_NANOS) {
      return true;
    }
    boolean saved = savedPuts >= 1;
    savedPuts -= saved ? 1 : 0;
    return saved;
  }

  @Override
  public synchronized boolean isRefusing() {
    return refusals.showOverload(loop.nanos());
  }

  @Override
  public Margin margin() {
    if (risk.isBearable()) {
      return Margin.LEAN;
    }
    return isRefusing() ? Margin.WIDE : Margin.USUAL;
  }

  @Override
  public boolean isOverloaded() {
    return loop.nanos() - fullNanos < FULL_NANOS;
  }

  /**
   * Calls one of the two. A search starts on the loop, and is refused there or within this call.
   *
   * @param toLoop runs its task on the loop
   */
  void submit(
      long deadlineNanos, Executor toLoop, Consumer<Ticket> onStart, Consumer<Refusal> onRefusal) {
    var ticket = new Ticket(deadlineNanos, onStart, onRefusal);
    if (tryAdmit(ticket)) {
      toLoop.execute(() -> startOrWait(ticket));
    } else {
      onRefusal.accept(Refusal.LONG_LINE);
    }
  }

  /**
   * Searches cost more without the controllers, so refusing them then is no reason to shed puts.
   * That holds for as long as those refusals are remembered.
   */
  void noteControllersAway() {
    controllersAwayNanos = loop.nanos();
  }

  /** Hears how late each of the loop's ticks began. */
  synchronized void noteTick(long latenessNanos) {
    lag.note(latenessNanos, refusals.areRecent(loop.nanos()), loop.nanos());
  }

  synchronized double windowSize() {
    return window.size();
  }

  private synchronized boolean tryAdmit(Ticket ticket) {
    demand.noteOffer();
    boolean admitted = mayWait(ticket.timeoutNanos());
    unstarted += admitted ? 1 : 0;
    return admitted;
  }

  private boolean mayWait(long timeoutNanos) {
    advance(loop.nanos());
    double patience = Math.max(WAIT_IN_FLOOD, 1 - demand.crowdedNanos() / PATIENT_NANOS);
    double share =
        demand.isFlood()
            ? WAIT_IN_FLOOD
            : Math.min(patience, demand.isSurging() ? WAIT_IN_SURGE : 1);
    long usualNanos = Math.min(timeoutNanos, USUAL_NANOS);
    if (window.waitNanos(unstarted) > share * usualNanos + (timeoutNanos - usualNanos) / 2.0
        || unstarted + running >= MOST_QUERIES) {
      noteRefusal(window.longestQueue());
      return false;
    }
    return true;
  }

  private void advance(long nowNanos) {
    window.advance(
        queueNanos.getAsLong(),
        lag.queueNanos(running),
        replies.getAsLong(),
        unstarted,
        refusals,
        nowNanos);
  }

  private void noteRefusal(Outcomes.Queue cause) {
    long nowNanos = loop.nanos();
    fullNanos = nowNanos;
    refusals.note(true, nowNanos);
    outcomes.shed(cause);
  }

  private void startOrWait(Ticket ticket) {
    if (waiting.isEmpty() && isTooLateForLoop(ticket)) {
      giveUp(ticket, Refusal.TOO_LATE);
    } else if (waiting.isEmpty() && tryStart(ticket)) {
      ticket.onStart.accept(ticket);
    } else {
      waiting.add(ticket);
      long leftNanos = Math.max(0, ticket.deadlineNanos - loop.nanos());
      ticket.expiry = loop.schedule(leftNanos / 2, () -> giveUp(ticket, Refusal.WAITED));
      lookSoon();
    }
  }

  private void startWaiting() {
    while (!waiting.isEmpty()) {
      Ticket next = waiting.getFirst();
      if (isTooLate(next)) {
        giveUp(next, Refusal.TOO_LATE);
      } else if (tryStart(next)) {
        waiting.remove(next);
        next.expiry.cancel();
        next.onStart.accept(next);
      } else {
        lookSoon();
        return;
      }
    }
  }

  private void lookSoon() {
    if (!willLook) {
      willLook = true;
      loop.schedule(
          LOOK_NANOS,
          () -> {
            willLook = false;
            startWaiting();
          });
    }
  }

  /** Where the loop is the queue, a search that finds no line here has waited all the same. */
  private synchronized boolean isTooLateForLoop(Ticket ticket) {
    return window.longestQueue() == Outcomes.Queue.LOOP && isTooLate(ticket);
  }

  /** Whether some must be refused anyway, and its wait has left it less time than it needs. */
  private synchronized boolean isTooLate(Ticket ticket) {
    long nowNanos = loop.nanos();
    long neededNanos = Math.min(window.queueNanos() + NEEDED_NANOS, ticket.timeoutNanos() * 3 / 4);
    if (demand.isFull()) {
      double mostNanos = MOST_NEEDED * Math.min(ticket.timeoutNanos(), USUAL_NANOS);
      neededNanos =
          Math.max(neededNanos, (long) Math.min(HEADROOM * window.slowestNanos(), mostNanos));
    }
    return (demand.isFull() || refusals.areRecent(nowNanos))
        && ticket.deadlineNanos - nowNanos < neededNanos;
  }

  private synchronized boolean tryStart(Ticket ticket) {
    long nowNanos = loop.nanos();
    advance(nowNanos);
    if (!window.hasRoom()) {
      return false;
    }
    ticket.place = window.take(ticket.deadlineNanos);
    unstarted--;
    running++;
    refusals.note(false, nowNanos);
    savedPuts = Math.min(MOST_SAVED_PUTS, savedPuts + PUTS_PER_SEARCH);
    return true;
  }

  private void giveUp(Ticket ticket, Refusal why) {
    waiting.remove(ticket);
    ticket.expiry.cancel();
    synchronized (this) {
      unstarted--;
      noteRefusal(window.longestQueue());
    }
    ticket.onRefusal.accept(why);
  }

  private synchronized void end(QueryWindow.Place place) {
    long nowNanos = loop.nanos();
    advance(nowNanos);
    window.end(place);
    running--;
    if (window.seesQueue()) {
      fullNanos = nowNanos;
    }
  }
}
