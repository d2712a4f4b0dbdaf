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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.IdleThreads;

/** A pool of threads that are never interrupted, since that would close the files that they use. */
public final class Workers implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** Work with no result. */
  public interface Chore {
    void run() throws Exception;
  }

  private final String name;
  private final ScheduledThreadPoolExecutor pool;

  public Workers(String name, int threads) {
    this.name = name;
    pool = IdleThreads.endIn(new ScheduledThreadPoolExecutor(threads, named(name)));
    pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  public static ThreadFactory named(String name) {
    return Thread.ofPlatform().name(name + "-", 1).daemon().factory();
  }

  public int threads() {
    return pool.getCorePoolSize();
  }

  public boolean isClosed() {
    return pool.isShutdown();
  }

  public <T> CompletableFuture<T> call(Callable<T> work) {
    var result = new CompletableFuture<T>();
    try {
      pool.execute(
          () -> {
            try {
              result.complete(work.call());
            } catch (Throwable failure) {
              result.completeExceptionally(failure);
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(e);
    }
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
    long nanos = pause.toNanos();
    var _ =
        pool.scheduleWithFixedDelay(() -> logFailure(chore), nanos, nanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Returns what begins to {@link #repeat} the chore the first time that it is run. Until then the
   * chore keeps no thread alive.
   */
  public Runnable repeatOnceNeeded(Duration pause, Chore chore) {
    var begun = new AtomicBoolean();
    return () -> {
      try {
        if (!begun.getAndSet(true)) {
          repeat(pause, chore);
        }
      } catch (RejectedExecutionException _) {
        // The node is stopping.
      }
    };
  }

  /** Runs the chore soon, and logs its failure. */
  public void start(Chore chore) {
    var _ = run(() -> logFailure(chore));
  }

  /** Takes no more work, and waits for what it has. */
  @Override
  public void close() {
    pool.shutdown();
    boolean interrupted = false;
    while (!pool.isTerminated()) {
      try {
        var _ = pool.awaitTermination(1, TimeUnit.DAYS);
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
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
