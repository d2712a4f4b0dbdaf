package quillstone.search;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.ReadWatcher;
import quillstone.search.ScheduledWork.Progress;

/**
 * Runs searches in order of arrival, each for as long as an ordinary one could need. One that needs
 * more is <i>costly</i>: it goes on in short turns from the {@link CostlyBacklog}, mostly while no
 * other search waits, and on at most a bounded number of cores. A fraction of a core is kept to by
 * pausing between turns.
 *
 * <p>On a node with little else to do, a search that is still far from done after a short trial is
 * split between half of the threads. That costs more processor time, and less waiting.
 *
 * <p>A thread that waits for the disk does not count as running, and a <i>spare</i> one may be
 * started in its place. That works only while some thread waits, since the regular ones may have
 * cores of their own.
 */
final class SearchScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SearchScheduler.class);

  /** Far more than a node can answer within a deadline. Later searches are declined. */
  private static final int MAX_WAITING = 20_000;

  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The backlog gets a turn this often however many others wait: 5% of one thread. */
  private static final long MAX_NEGLECT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /**
   * Waking a thread costs a virtual machine as much as a small search. So one is woken only if each
   * of those that run has this much work ahead of it, or they have all been long at one search.
   */
  private static final long WORTH_WAKING_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** On a busy node another thread will soon be free anyway, so up to this much more work waits. */
  private static final double MAX_PATIENCE = 4;

  /** A turn that was long by the clock mostly waited for the processor, and earns no more. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

  private static final long MIN_FIRST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_FIRST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final int FIRST_TURN_IN_MEANS = 64;

  /**
   * A pasted paragraph needs some thirty times the mean, a few need twice that, and all are
   * ordinary searches. On a busy node the backlog would make them late.
   */
  private static final int WORDY_FIRST_TURN_IN_MEANS = 128;

  private static final int SEARCHES_IN_MEAN = 64;

  /**
   * A costly search counts as so many means. The turns then still grow where most searches outlast
   * them, and a few huge ones in a row do not double each other's.
   */
  private static final int COSTLY_IN_MEANS = 8;

  private static final long TRIAL_NANOS = TimeUnit.MICROSECONDS.toNanos(700);

  /** A node is quiet while its threads have lately worked less than this share of their time. */
  private static final double QUIET_SHARE = 0.1;

  private static final long SPARE_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final DiskWaits waits = new DiskWaits(this::standIn);
  private final SchedulerClock clock;
  private final RecentLoad load;
  private final int threads;
  private final int parallelism;
  private final ReentrantLock lock = new ReentrantLock();

  /** The latest to fall idle is woken first, since its buffers are still in some core's cache. */
  private final Deque<Condition> idle = new ArrayDeque<>();

  private final Deque<Condition> idleSpares = new ArrayDeque<>();
  private final ArrivalQueue fresh = new ArrivalQueue();
  private final CostlyBacklog backlog = new CostlyBacklog();
  private final LongSteps longSteps;
  private final int maxCostlyRunning;
  private final double pausePerTurn;
  private final ExecutorService workers;
  private final Counter demoted;
  private final Counter shed;
  private final Counter refused;
  private int spares;
  private int freshRunning;
  private long startedNanos;
  private long lastTurnNanos;
  private int costlyRunning;
  private long nextCostlyNanos;
  private long batches;
  private long meanNanos = MIN_FIRST_TURN_NANOS / FIRST_TURN_IN_MEANS;
  private boolean closed;

  SearchScheduler(int threads, double costlyCores, MeterRegistry meters) {
    this(threads, costlyCores, meters, SchedulerClock.SYSTEM);
  }

  SearchScheduler(int threads, double costlyCores, MeterRegistry meters, SchedulerClock clock) {
    this.clock = clock;
    nextCostlyNanos = clock.nanos();
    load = new RecentLoad(nextCostlyNanos);
    this.threads = threads;
    parallelism = Math.min(threads, Runtime.getRuntime().availableProcessors());
    maxCostlyRunning = Math.max(1, (int) costlyCores);
    longSteps = new LongSteps(maxCostlyRunning);
    pausePerTurn = Math.max(0, 1 / costlyCores - 1);
    demoted = meters.counter("quillstone.index.searches.costly");
    shed = meters.counter("quillstone.index.searches.costly.shed");
    refused = meters.counter("quillstone.index.searches.refused");
    workers =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("index-search-", 1).factory());
    for (int i = 0; i < threads; i++) {
      workers.execute(() -> serve(/* spare= */ false));
    }
  }

  /** The threads that can run at once. Any other stands in for one that is long at a search. */
  int parallelism() {
    return parallelism;
  }

  /** Wakes at most one thread. Each that finds much work behind its own wakes the next. */
  void submit(List<? extends ScheduledWork> batch) {
    lock.lock();
    try {
      if (!closed && fresh.size() + backlog.size() < MAX_WAITING) {
        batches++;
        batch.forEach(fresh::add);
        if (freshWorking() == 0
            || needsHelp()
            || clock.nanos() - startedNanos > WORTH_WAKING_NANOS) {
          wakeOne();
        }
        return;
      }
    } finally {
      lock.unlock();
    }
    refused.increment(batch.size());
    batch.forEach(ScheduledWork::giveUp);
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      idle.forEach(Condition::signal);
      idleSpares.forEach(Condition::signal);
    } finally {
      lock.unlock();
    }
    workers.close();
    longSteps.close();
    while (!fresh.isEmpty()) {
      fresh.remove().giveUp();
    }
    backlog.close();
  }

  private void serve(boolean spare) {
    DiskWaits.Watcher watcher = waits.new Watcher();
    lock.lock();
    try {
      ScopedValue.where(ReadWatcher.OF_THREAD, watcher)
          .where(CpuBudget.ON_LONG_TURN, this::relieve)
          .call(
              () -> {
                takeTurns(watcher, spare);
                return watcher;
              });
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      spares -= spare ? 1 : 0;
      lock.unlock();
    }
  }

  private void takeTurns(DiskWaits.Watcher watcher, boolean spare) throws InterruptedException {
    Condition workCame = lock.newCondition();
    Deque<Condition> peers = spare ? idleSpares : idle;
    for (boolean needed = true; needed && !closed; ) {
      boolean givesWay = spare && unreplaced() < 0;
      if (givesWay && (!fresh.isEmpty() || costlyMayRun())) {
        wakeOne();
      }
      boolean mayRun = !givesWay && hasFreePlace();
      boolean costlyWaits = mayRun && costlyMayRun();
      long dueForNanos = costlyWaits ? clock.nanos() - nextCostlyNanos : -1;
      watcher.costly = dueForNanos >= (fresh.isEmpty() ? 0 : MAX_NEGLECT_NANOS);
      if (watcher.costly) {
        runCostly(backlog.next());
      } else if (mayRun && !fresh.isEmpty()) {
        runFreshOrSplit(fresh.remove());
      } else {
        peers.push(workCame);
        if (costlyWaits) {
          clock.rest(workCame, -dueForNanos);
        } else if (spare) {
          clock.rest(workCame, SPARE_IDLE_NANOS);
        } else {
          workCame.await();
        }
        boolean woken = !peers.remove(workCame);
        needed = woken || costlyWaits || !spare;
      }
    }
  }

  /** A thread is about to wait for the disk. */
  private void standIn() {
    lock.lock();
    try {
      if (needsHelp() || costlyMayRun()) {
        wakeOne();
      }
    } finally {
      lock.unlock();
    }
  }

  /** A thread has met a dear search, so those that were left for it to do next need another. */
  private void relieve() {
    lock.lock();
    try {
      if (!fresh.isEmpty()) {
        wakeOne();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Those in a first turn that do not wait for the disk. */
  private int freshWorking() {
    return freshRunning - waits.fresh();
  }

  private boolean hasFreePlace() {
    return freshWorking() + costlyRunning - waits.costly() < threads;
  }

  private boolean costlyMayRun() {
    return backlog.hasWaiting() && costlyRunning - waits.costly() < maxCostlyRunning;
  }

  private void wakeOne() {
    if (closed || !hasFreePlace()) {
      return;
    }
    if (!idle.isEmpty()) {
      idle.pop().signal();
    } else if (unreplaced() > 0 && !idleSpares.isEmpty()) {
      idleSpares.pop().signal();
    } else if (unreplaced() > 0) {
      spares++;
      workers.execute(() -> serve(/* spare= */ true));
    }
  }

  /** The threads that wait for the disk, less the spare ones that are awake. */
  private int unreplaced() {
    return waits.fresh() + waits.costly() - (spares - idleSpares.size());
  }

  private boolean needsHelp() {
    double patience = Math.min(1 + load.lastBusyThreads(), MAX_PATIENCE);
    int working = freshWorking();
    return working < parallelism
        && (double) (fresh.size() * meanNanos) > working * patience * WORTH_WAKING_NANOS;
  }

  private long firstTurnNanos(ScheduledWork work) {
    return turnNanos(work.kind().isWordy() ? WORDY_FIRST_TURN_IN_MEANS : FIRST_TURN_IN_MEANS);
  }

  private long turnNanos(int means) {
    return Math.clamp(means * meanNanos, MIN_FIRST_TURN_NANOS, MAX_FIRST_TURN_NANOS);
  }

  private boolean isQuiet() {
    return freshRunning + fresh.size() + backlog.size() == 0
        && load.busyThreads(clock.nanos()) < QUIET_SHARE * threads;
  }

  private void runFreshOrSplit(ScheduledWork work) {
    if (threads < 4 || !work.isDivisible() || !isQuiet()) {
      runFresh(work);
    } else if (runFirstTurn(work, TRIAL_NANOS) == Progress.UNFINISHED) {
      List<ScheduledWork> parts = isQuiet() ? work.split(threads / 2) : List.of();
      for (ScheduledWork part : parts) {
        fresh.add(part);
        wakeOne();
      }
      if (parts.isEmpty()) {
        runFresh(work);
      }
    }
  }

  private Progress runFirstTurn(ScheduledWork work, long nanos) {
    startedNanos = clock.nanos();
    freshRunning++;
    if (needsHelp()) {
      wakeOne();
    }
    Progress progress = runUnlocked(work, nanos);
    freshRunning--;
    return progress;
  }

  private void runFresh(ScheduledWork work) {
    long turnNanos = firstTurnNanos(work);
    long countedNanos = turnNanos(FIRST_TURN_IN_MEANS) / FIRST_TURN_IN_MEANS * COSTLY_IN_MEANS;
    // One whose time ran out in a pause ends at once, and must not count against its kind.
    if (!work.isPart() && backlog.suspects(work.kind()) && work.remainingNanos() > 0) {
      countedNanos = demote(work, 0) ? countedNanos : meanNanos;
    } else {
      switch (runFirstTurn(work, turnNanos)) {
        case UNFINISHED -> {
          var _ = demote(work, turnNanos);
        }
        case ANSWERED -> {
          backlog.noteCheap(work.kind());
          countedNanos = Math.min(turnNanos, lastTurnNanos);
        }
        case DROPPED -> countedNanos = meanNanos;
      }
    }
    meanNanos += (countedNanos - meanNanos) / SEARCHES_IN_MEAN;
  }

  /** Returns whether the backlog took it. */
  private boolean demote(ScheduledWork work, long ranNanos) {
    long nowNanos = clock.nanos();
    if (backlog.size() == 0 && nowNanos - nextCostlyNanos > 0) {
      nextCostlyNanos = nowNanos;
    }
    if (backlog.offer(work, ranNanos, nowNanos)) {
      demoted.increment();
      return true;
    }
    refuse(work);
    return false;
  }

  private void runCostly(CostlyBacklog.Entry entry) {
    long start = clock.nanos();
    long batchesBefore = batches;
    Progress progress = Progress.DROPPED;
    nextCostlyNanos = start;
    if (backlog.isHopeless(entry)) {
      refuse(entry.work);
    } else {
      costlyRunning++;
      if (!fresh.isEmpty() || costlyMayRun()) {
        wakeOne();
      }
      progress = runUnlocked(entry.work, TURN_NANOS);
      costlyRunning--;
    }
    long now = clock.nanos();
    if (batches > batchesBefore || !fresh.isEmpty()) {
      nextCostlyNanos = now + Math.min(MAX_PAUSE_NANOS, (long) ((now - start) * pausePerTurn));
    }
    backlog.settle(entry, progress, now - start, firstTurnNanos(entry.work), now);
  }

  private Progress runUnlocked(ScheduledWork work, long nanos) {
    lock.unlock();
    long start = clock.nanos();
    try {
      Progress progress = work.runFor(nanos);
      if (progress == Progress.UNFINISHED && work.hasLongSteps()) {
        longSteps.add(work);
        return Progress.DROPPED;
      }
      return progress;
    } catch (RuntimeException | Error e) {
      // A search changes nothing, so no failure of one is a reason to stop the node.
      LOG.error("A search failed, and could not be declined", e);
      return Progress.DROPPED;
    } finally {
      long end = clock.nanos();
      lock.lock();
      lastTurnNanos = end - start;
      load.add(lastTurnNanos, end);
    }
  }

  private void refuse(ScheduledWork work) {
    shed.increment();
    lock.unlock();
    try {
      work.refuse();
    } finally {
      lock.lock();
    }
  }
}
