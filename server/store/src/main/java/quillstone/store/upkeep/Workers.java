package quillstone.store.upkeep;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.IdleThreads;

/**
 * One store's use of a pool of threads, which it may share with others ({@link StoreCommons}). They
 * are never interrupted, since that would close the files that they use.
 */
public final class Workers implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** Work with no result. */
  public interface Chore {
    void run() throws Exception;
  }

  /** A store that has been idle gets back to its usual pace of upkeep within this time. */
  private static final long WAKING_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A repeated chore that takes so long had real work, such as a merge. */
  private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final StoreCommons.@Nullable Share share = StoreCommons.current();
  private final String name;
  private final ScheduledThreadPoolExecutor pool;

  // Guarded by this object's lock.
  private int unfinished;
  private boolean closed;

  public Workers(String name, int threads) {
    this.name = name;
    pool = share == null ? newPool(name, threads) : share.borrow(name, threads);
  }

  static ScheduledThreadPoolExecutor newPool(String name, int threads) {
    var pool = IdleThreads.endIn(new ScheduledThreadPoolExecutor(threads, named(name)));
    pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return pool;
  }

  public static ThreadFactory named(String name) {
    return Thread.ofPlatform().name(name + "-", 1).daemon().factory();
  }

  public int threads() {
    return pool.getCorePoolSize();
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  public <T> CompletableFuture<T> call(Callable<T> work) {
    var result = new CompletableFuture<T>();
    if (!begin()) {
      return CompletableFuture.failedFuture(new RejectedExecutionException(name + " is closed"));
    }
    if (share != null) {
      share.noteUse(System.nanoTime());
    }
    pool.execute(
        () -> {
          try {
            result.complete(work.call());
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          } finally {
            end();
          }
        });
    return result;
  }

  public CompletableFuture<Void> run(Chore chore) {
    return call(() -> {
          chore.run();
          return chore;
        })
        .thenAccept(_ -> {});
  }

  /** Runs the task and logs its failure. After {@link #close} it is dropped. */
  @Override
  public void execute(Runnable task) {
    var _ = run(() -> logFailure(task::run));
  }

  /** Runs the chore again and again, with a pause between runs, whether or not it fails. */
  public void repeat(Duration pause, Chore chore) {
    repeatAfter(pause.toNanos(), 0, chore);
  }

  /**
   * Returns what begins to {@link #repeat} the chore the first time that it is run. Until then the
   * chore keeps no thread alive.
   */
  public Runnable repeatOnceNeeded(Duration pause, Chore chore) {
    var begun = new AtomicBoolean();
    return () -> {
      if (!begun.getAndSet(true)) {
        repeat(pause, chore);
      }
    };
  }

  /** Runs the chore soon, and logs its failure. */
  public void start(Chore chore) {
    var _ = run(() -> logFailure(chore));
  }

  /** Takes no more work, and waits for what it has. */
  @Override
  public synchronized void close() {
    boolean first = !closed;
    closed = true;
    boolean interrupted = false;
    while (unfinished > 0) {
      try {
        wait();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (share == null) {
      pool.shutdown();
    } else if (first) {
      share.giveBack();
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits on towards the chore's next run, which an idle store puts off. */
  private synchronized void repeatAfter(long pauseNanos, long waitedNanos, Chore chore) {
    if (closed) {
      return;
    }
    long stepNanos =
        Math.clamp(
            pauseNanos * slowdown() - waitedNanos, pauseNanos, Math.max(pauseNanos, WAKING_NANOS));
    Runnable step =
        () -> {
          boolean due = waitedNanos + stepNanos >= pauseNanos * slowdown();
          if (due) {
            runRepeated(chore);
          }
          repeatAfter(pauseNanos, due ? 0 : waitedNanos + stepNanos, chore);
        };
    var _ = pool.schedule(step, stepNanos, TimeUnit.NANOSECONDS);
  }

  private void runRepeated(Chore chore) {
    if (begin()) {
      long startNanos = System.nanoTime();
      try {
        logFailure(chore);
      } finally {
        end();
      }
      if (share != null && System.nanoTime() - startNanos > BUSY_NANOS) {
        share.noteUse(System.nanoTime());
      }
    }
  }

  private int slowdown() {
    return share == null ? 1 : share.slowdown();
  }

  private synchronized boolean begin() {
    unfinished += closed ? 0 : 1;
    return !closed;
  }

  private synchronized void end() {
    if (--unfinished == 0) {
      notifyAll();
    }
  }

  private void logFailure(Chore chore) {
    try {
      chore.run();
    } catch (AlreadyClosedException _) {
      // The node is stopping.
    } catch (Throwable failure) {
      LOG.warn("Work of {} failed", name, failure);
    }
  }
}
