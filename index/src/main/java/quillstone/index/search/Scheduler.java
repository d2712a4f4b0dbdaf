package quillstone.index.search;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import quillstone.index.upkeep.Workers;

/**
 * Runs searches in order of arrival, each for as long as an ordinary one could need. One that needs
 * more is <i>costly</i>: it goes on in short turns, only while no other search waits, and on at
 * most a bounded number of cores. A fraction of a core is kept to by pausing between turns.
 */
final class Scheduler implements AutoCloseable {
  /** A search. */
  interface Work {
    /** Runs until it is over or has had this much processor time, and says whether it is over. */
    boolean runFor(long nanos);

    /** Gives part of what is left to new work, if it can be divided. */
    @Nullable Work split();

    void giveUp();
  }

  /** Far more than a node can answer within a deadline. Later searches are declined. */
  private static final int MAX_WAITING = 20_000;

  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MIN_FIRST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_FIRST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final int FIRST_TURN_IN_MEANS = 10;
  private static final int SEARCHES_IN_MEAN = 64;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition workCame = lock.newCondition();
  private final Queue<Work> fresh = new ArrayDeque<>();
  private final Queue<Work> costly = new ArrayDeque<>();
  private final int maxCostlyRunning;
  private final double pausePerTurn;
  private final Workers workers;
  private final Counter demoted;
  private final Counter refused;
  private int costlyRunning;
  private long nextCostlyNanos = System.nanoTime();
  private long arrivals;
  private long meanNanos;
  private boolean closed;

  Scheduler(int threads, double costlyCores, MeterRegistry meters) {
    maxCostlyRunning = Math.max(1, (int) costlyCores);
    pausePerTurn = Math.max(0, 1 / costlyCores - 1);
    demoted = meters.counter("quillstone.index.searches.costly");
    refused = meters.counter("quillstone.index.searches.refused");
    workers = new Workers("index-search", threads);
    for (int i = 0; i < threads; i++) {
      workers.start(this::serve);
    }
  }

  void submit(Work work) {
    lock.lock();
    try {
      if (!closed && fresh.size() + costly.size() < MAX_WAITING) {
        arrivals++;
        fresh.add(work);
        workCame.signal();
        return;
      }
    } finally {
      lock.unlock();
    }
    refused.increment();
    work.giveUp();
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      workCame.signalAll();
    } finally {
      lock.unlock();
    }
    workers.close();
    fresh.forEach(Work::giveUp);
    costly.forEach(Work::giveUp);
  }

  private void serve() throws InterruptedException {
    lock.lock();
    try {
      while (!closed) {
        if (!fresh.isEmpty()) {
          runFresh(fresh.remove());
        } else if (costly.isEmpty() || costlyRunning == maxCostlyRunning) {
          workCame.await();
        } else if (nextCostlyNanos - System.nanoTime() > 0) {
          var _ = workCame.awaitNanos(nextCostlyNanos - System.nanoTime());
        } else {
          runCostly(costly.remove());
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private void runFresh(Work work) {
    long start = System.nanoTime();
    long turn =
        Math.clamp(FIRST_TURN_IN_MEANS * meanNanos, MIN_FIRST_TURN_NANOS, MAX_FIRST_TURN_NANOS);
    if (!runUnlocked(work, turn)) {
      demoted.increment();
      requeue(work);
    }
    meanNanos += (Math.min(turn, System.nanoTime() - start) - meanNanos) / SEARCHES_IN_MEAN;
  }

  private void runCostly(Work work) {
    long start = System.nanoTime();
    long arrivalsBefore = arrivals;
    costlyRunning++;
    boolean over = runUnlocked(work, TURN_NANOS);
    costlyRunning--;
    if (arrivals > arrivalsBefore) {
      long now = System.nanoTime();
      nextCostlyNanos = now + (long) ((now - start) * pausePerTurn);
    }
    if (!over) {
      requeue(work);
    }
  }

  private void requeue(Work work) {
    costly.add(work);
    Work part = costly.size() + costlyRunning < maxCostlyRunning ? work.split() : null;
    if (part != null) {
      costly.add(part);
      workCame.signal();
    }
  }

  private boolean runUnlocked(Work work, long nanos) {
    lock.unlock();
    try {
      return work.runFor(nanos);
    } finally {
      lock.lock();
    }
  }
}
