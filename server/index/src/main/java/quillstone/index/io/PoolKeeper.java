package quillstone.index.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.MemoryPlan;

/**
 * The background work of a {@link BlockPool}: follows its budget, and fills its free room, which is
 * far quicker than searches would a block at a time. Owned by one thread.
 */
final class PoolKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(PoolKeeper.class);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1000);
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(20);

  static final BlockPool OF_PROCESS =
      start(owned -> MemoryPlan.ofThisProcess().indexBytesNow(owned));

  private final BlockPool pool;
  private final LongUnaryOperator budget;

  /** The budget is told what the pool has at present. */
  PoolKeeper(BlockPool pool, LongUnaryOperator budget) {
    this.pool = pool;
    this.budget = budget;
  }

  /** Says whether there is more to do soon. */
  boolean tend() {
    // A container's limit can change while the node runs, and so can what others take.
    pool.setBudget(budget.applyAsLong(pool.usedBytes()));
    boolean pending = !pool.shrink();
    List<OwnedBlocks> sections = List.copyOf(pool.sections());
    if (!pool.hasRoomFor(pool.lackingBytes())) {
      // The sources of a merge stay open until the next commit, and its result needs their room.
      for (OwnedBlocks section : sections) {
        if (section.isRetired() && section.evictableBytes() > 0) {
          pool.sweep(section);
          pending = true;
        }
      }
    }
    sections.stream()
        .sorted(Comparator.comparingInt(OwnedBlocks::words))
        .filter(section -> section.lackingBytes() == 0 || !pool.isCrowded() || section.fits())
        .forEach(OwnedBlocks::preload);
    return pending;
  }

  private static BlockPool start(LongUnaryOperator budget) {
    var pool = new BlockPool(budget.applyAsLong(0));
    Thread thread =
        Thread.ofPlatform().daemon().name("index-cache-1").start(new PoolKeeper(pool, budget)::run);
    pool.onChange(() -> LockSupport.unpark(thread));
    return pool;
  }

  private void run() {
    while (true) {
      long pauseNanos = IDLE_NANOS;
      try {
        pauseNanos = tend() ? BUSY_NANOS : IDLE_NANOS;
      } catch (RuntimeException e) {
        LOG.warn("Could not tend the index's memory", e);
      }
      LockSupport.parkNanos(pauseNanos);
    }
  }
}
