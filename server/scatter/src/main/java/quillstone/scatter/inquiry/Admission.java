package quillstone.scatter.inquiry;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Gate;

/**
 * Refuses whole queries for want of capacity. Those that the {@link QueryWindow} has no room for
 * wait here, where one can still be refused with no work lost, so a burst or a stall refuses none
 * that can be served. In lasting overload few may wait, and the rest are refused at once.
 *
 * <p>Any thread may ask it. Queries start and end on the coordinator's loop.
 */
final class Admission implements Gate {
  /** So many may wait, or as many as the window holds or has lately served in 125 ms. */
  private static final double BURST = 256;

  /**
   * In overload only this share of a window waits, which is enough to keep it full. That ends with
   * the queue.
   */
  private static final double WAITING_IN_OVERLOAD = 0.125;

  /** A query is refused once it has waited this share of its time. */
  private static final double PATIENCE = 0.5;

  /** Nearly every query is done in so many times the mean. */
  private static final double NEEDED_MEANS = 1.6;

  private static final int MOST_QUERIES = 20_000;

  /** In overload puts get half of their usual share, since removals are never shed. */
  private static final double PUTS_PER_SEARCH = 0.1;

  private static final double MOST_SAVED_PUTS = 16;

  /** Data nodes that have had a queue, or refused a search, are taken to be full for so long. */
  private static final long FULL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One admitted query. Owned by the loop. */
  final class Ticket {
    private final long arrivedNanos;
    private final long deadlineNanos;
    private final Consumer<Ticket> onStart;
    private final Runnable onRefusal;
    private Loop.Timer patience = () -> {};
    private long startedNanos;
    private boolean released;
    private boolean mayBeQueued = true;

    private Ticket(long deadlineNanos, Consumer<Ticket> onStart, Runnable onRefusal) {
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

    /** If the query has run out of time, slow shards are to blame, and no hidden queue. */
    void noteEveryQueuePassed() {
      mayBeQueued = false;
    }

    /** A data node has refused it, among a flood of costly searches. */
    void noteShed(long nowNanos) {
      noteFull(nowNanos);
    }

    /** The query no longer waits in any queue. It does nothing the second time. */
    void release(long nowNanos) {
      if (!released) {
        released = true;
        end(this, nowNanos);
        startWaiting();
      }
    }

    private long timeoutNanos() {
      return deadlineNanos - arrivedNanos;
    }
  }

  private final Loop loop;
  private final LongSupplier queueNanos;
  private final IntSupplier leaves;
  private final Outcomes outcomes;

  /** Of several threads some one is mostly reading what a stall has left, though none is full. */
  @SuppressWarnings("ThreadLocalUsage") // A coordinator lives as long as its threads.
  private final ThreadLocal<ReadQueue> unread;

  /** Owned by the loop. The fields below it are guarded by this object's lock. */
  private final SequencedSet<Ticket> waiting = new LinkedHashSet<>();

  private final QueryWindow window;
  private final Strain strain;
  private final Places admitted = new Places();
  private double savedPuts;
  private boolean heldUp;
  private long fullUntilNanos;

  /**
   * Calls both suppliers only on the loop.
   *
   * @param queueNanos how long work waits at the busiest copyset
   * @param leaves how many data nodes a query reaches
   */
  Admission(Loop loop, LongSupplier queueNanos, IntSupplier leaves, Outcomes outcomes) {
    this.loop = loop;
    this.queueNanos = queueNanos;
    this.leaves = leaves;
    this.outcomes = outcomes;
    window = new QueryWindow(loop.nanos());
    unread = ThreadLocal.withInitial(() -> new ReadQueue(loop.nanos()));
    strain = new Strain(loop.nanos());
    fullUntilNanos = loop.nanos();
  }

  @Override
  public synchronized boolean admitsSearch(long waitedNanos, long timeoutNanos) {
    long nowNanos = loop.nanos();
    boolean behind =
        unread.get().isBehind(waitedNanos, timeoutNanos, strain.level(nowNanos), nowNanos);
    if (behind || isFull(timeoutNanos, nowNanos)) {
      noteRefusal(behind, nowNanos);
      return false;
    }
    return true;
  }

  @Override
  public synchronized boolean admitsPut() {
    if (!strain.isOverload(loop.nanos())) {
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
    return strain.hasJustRefused(loop.nanos());
  }

  @Override
  public synchronized boolean isOverloaded() {
    return isRefusing() || loop.nanos() - fullUntilNanos < 0;
  }

  /**
   * Calls one of the two. A query starts on the loop, and is refused there or within this call.
   *
   * @param toLoop runs its task on the loop
   */
  void submit(long deadlineNanos, Executor toLoop, Consumer<Ticket> onStart, Runnable onRefusal) {
    var ticket = new Ticket(deadlineNanos, onStart, onRefusal);
    if (tryAdmit(ticket)) {
      toLoop.execute(() -> startOrWait(ticket));
    } else {
      onRefusal.run();
    }
  }

  /**
   * Hears at each tick whether some copyset is late although it has no queue. The queries that wait
   * for it fill the window and are no load, so only a queue elsewhere may then hold others back.
   */
  void noteHeldUp(boolean late) {
    synchronized (this) {
      heldUp = late;
    }
    if (late) {
      startWaiting();
    }
  }

  synchronized double windowSize() {
    return window.size();
  }

  private synchronized boolean tryAdmit(Ticket ticket) {
    if (isFull(ticket.timeoutNanos(), ticket.arrivedNanos)) {
      noteRefusal(false, ticket.arrivedNanos);
      return false;
    }
    strain.note(false, ticket.arrivedNanos);
    admitted.take(ticket.timeoutNanos());
    savedPuts = Math.min(MOST_SAVED_PUTS, savedPuts + PUTS_PER_SEARCH);
    return true;
  }

  private boolean isFull(long timeoutNanos, long nowNanos) {
    double size = window.size();
    boolean overload = strain.isOverload(nowNanos) && !window.seesNoQueue(0, nowNanos);
    double more =
        overload ? WAITING_IN_OVERLOAD * size : Math.max(Math.max(BURST, size), window.slack());
    return admitted.queries() >= MOST_QUERIES || !admitted.hasRoom(size + more, timeoutNanos);
  }

  private void noteRefusal(boolean behind, long nowNanos) {
    strain.note(true, nowNanos);
    outcomes.shed(behind);
  }

  private void startOrWait(Ticket ticket) {
    if (tryStart(ticket)) {
      ticket.onStart.accept(ticket);
    } else {
      waiting.add(ticket);
      long leftNanos = Math.max(0, ticket.deadlineNanos - loop.nanos());
      ticket.patience = loop.schedule((long) (patience() * leftNanos), () -> giveUp(ticket));
    }
  }

  /** If some must be refused anyway, the newest goes first, with all its time ahead of it. */
  private void startWaiting() {
    while (!waiting.isEmpty()) {
      Ticket next = isRefusing() ? waiting.getLast() : waiting.getFirst();
      if (isTooLate(waiting.getFirst())) {
        giveUp(waiting.getFirst());
      } else if (tryStart(next)) {
        waiting.remove(next);
        next.patience.cancel();
        next.onStart.accept(next);
      } else {
        return;
      }
    }
  }

  /**
   * Whether some must be refused anyway, and its wait has left it less time than a queue now makes
   * most queries need.
   */
  private synchronized boolean isTooLate(Ticket ticket) {
    double neededNanos = Math.min(NEEDED_MEANS * window.usualNanos(), 0.9 * ticket.timeoutNanos());
    return strain.hasRefusedAny(loop.nanos())
        && QueryWindow.isQueue(queueNanos.getAsLong())
        && ticket.deadlineNanos - loop.nanos() < neededNanos;
  }

  /** In overload it is halved, since a query that starts so late would only be partial. */
  private synchronized double patience() {
    return PATIENCE / (1 + strain.level(loop.nanos()));
  }

  private synchronized boolean tryStart(Ticket ticket) {
    if (!isRefusing()) {
      window.reopenIfIdle(leaves.getAsInt());
    }
    if (heldUp) {
      window.makeRoomUnlessQueued(queueNanos.getAsLong(), loop.nanos());
    }
    ticket.startedNanos = loop.nanos();
    return window.tryStart(ticket.timeoutNanos());
  }

  private void giveUp(Ticket ticket) {
    waiting.remove(ticket);
    ticket.patience.cancel();
    synchronized (this) {
      admitted.free(ticket.timeoutNanos());
      noteRefusal(false, loop.nanos());
    }
    ticket.onRefusal.run();
  }

  private synchronized void noteFull(long nowNanos) {
    fullUntilNanos = nowNanos + FULL_NANOS;
  }

  private synchronized void end(Ticket ticket, long nowNanos) {
    if (QueryWindow.isQueue(queueNanos.getAsLong())) {
      noteFull(nowNanos);
    }
    admitted.free(ticket.timeoutNanos());
    window.ended(
        nowNanos - ticket.startedNanos,
        ticket.timeoutNanos(),
        nowNanos - ticket.arrivedNanos >= Math.max(1, ticket.timeoutNanos())
            && ticket.mayBeQueued
            && !(heldUp && window.seesNoQueue(queueNanos.getAsLong(), nowNanos)),
        queueNanos.getAsLong(),
        strain.level(nowNanos),
        nowNanos);
  }
}
