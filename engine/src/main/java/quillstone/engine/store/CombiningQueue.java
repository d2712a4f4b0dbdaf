package quillstone.engine.store;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import quillstone.engine.store.upkeep.Workers.Chore;

/**
 * Runs chores one at a time, on the thread of whichever caller found none running. With a lock,
 * each chore would wait for its own thread to be woken and scheduled. On a busy machine that takes
 * milliseconds, so a burst of chores of 100 µs would pile up. Thread-safe.
 */
final class CombiningQueue {
  private record Entry(Chore chore, CompletableFuture<Void> done) {
    void run() {
      try {
        chore.run();
        done.complete(null);
      } catch (Throwable failure) {
        done.completeExceptionally(failure);
      }
    }
  }

  private final int maxWaiting;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();

  /** A caller that finds more than so many chores ahead of its own waits for that to end. */
  CombiningQueue(int maxWaiting) {
    this.maxWaiting = maxWaiting;
  }

  CompletableFuture<Void> run(Chore chore) {
    var entry = new Entry(chore, new CompletableFuture<>());
    entries.add(entry);
    int ahead = unfinished.getAndIncrement();
    if (ahead == 0) {
      do {
        entries.remove().run();
      } while (unfinished.decrementAndGet() > 0);
    } else if (ahead > maxWaiting) {
      entry.done.exceptionally(_ -> null).join();
    }
    return entry.done;
  }
}
