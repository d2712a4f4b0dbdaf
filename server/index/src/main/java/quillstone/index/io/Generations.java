package quillstone.index.io;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Groups a pool's {@link Lease}s by when they were taken, to tell how old the oldest is. Any thread
 * may take one. The other calls are for the thread that turns the pool's hand.
 */
final class Generations {
  /** The leases that were taken between two turns of the hand. */
  static final class Generation {
    private static final long RUNNING = 1;
    private static final long HELD = 1L << Integer.SIZE;

    /** What its leases keep by name, which a recall takes from them too. */
    final Set<LeasedBlocks> named = ConcurrentHashMap.newKeySet();

    private final long number;

    /** How many are held, above how many of those are not paused. */
    private final AtomicLong leases = new AtomicLong();

    private volatile boolean recalled;
    private long endedNanos;

    private Generation(long number) {
      this.number = number;
    }

    boolean isRecalled() {
      return recalled;
    }

    void pause() {
      leases.addAndGet(-RUNNING);
    }

    void resume() {
      leases.addAndGet(RUNNING);
    }

    void leave(boolean running) {
      leases.addAndGet(running ? -HELD - RUNNING : -HELD);
    }

    /** A holder that resumes after it has ended sees the recall. */
    private boolean tryEnd() {
      boolean over = (recalled ? leases.get() % HELD : leases.get()) == 0;
      if (over) {
        named.forEach(LeasedBlocks::letGo);
      }
      return over;
    }
  }

  private final Deque<Generation> earlier = new ArrayDeque<>();
  private volatile Generation current = new Generation(1);

  Lease lease() {
    while (true) {
      Generation joined = current;
      joined.leases.addAndGet(Generation.HELD + Generation.RUNNING);
      // Otherwise the hand may have found it empty, and forgotten it.
      if (joined.number == current.number) {
        return new Lease(joined);
      }
      joined.leave(true);
    }
  }

  /** Begins a generation, and returns its number. No lease has a higher one until the next call. */
  long advance() {
    Generation ended = current;
    ended.endedNanos = System.nanoTime();
    current = new Generation(ended.number + 1);
    earlier.add(ended);
    earlier.removeIf(Generation::tryEnd);
    return current.number;
  }

  /** No lease that is still good has a lower number. */
  long oldest() {
    return earlier.isEmpty() ? current.number : earlier.getFirst().number;
  }

  /** Recalls the oldest leases that have not been, if they are at least so old. */
  void recallOldest(long ageNanos) {
    earlier.stream()
        .filter(generation -> !generation.recalled)
        .findFirst()
        .filter(generation -> System.nanoTime() - generation.endedNanos >= ageNanos)
        .ifPresent(generation -> generation.recalled = true);
  }
}
