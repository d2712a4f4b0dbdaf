package quillstone.index.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.MemoryPlan;

/**
 * The background work of a {@link BlockPool}: follows its budget, and fills its free room, which is
 * far quicker than searches would a block at a time. Each has a thread, since a read may wait for
 * ever.
 */
final class PoolKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(PoolKeeper.class);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1000);
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(20);

  /** Others are taken to need this long for each MB that they take. */
  private static final long NANOS_PER_FREE_MB = MILLISECONDS.toNanos(1);

  private static final long MIN_LOOK_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_LOOK_NANOS = MILLISECONDS.toNanos(500);

  static final BlockPool OF_PROCESS = start(MemoryPlan::indexBytesNow);

  private final BlockPool pool;
  private final LongUnaryOperator budget;

  /** The budget is told what the pool has at present. */
  PoolKeeper(BlockPool pool, LongUnaryOperator budget) {
    this.pool = pool;
    this.budget = budget;
  }

  /** A container's limit can change, and so can what others take. Says if it is still over. */
  boolean followBudget() {
    pool.setBudget(budget.applyAsLong(pool.residentBytes()));
    return !pool.shrink();
  }

  /** Says whether there is more to do soon. */
  boolean fill() {
    boolean pending = false;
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
    var keeper = new PoolKeeper(pool, budget);
    Thread follower = repeat("index-budget-1", keeper::followBudget, keeper::lookAgainNanos);
    Thread filler = repeat("index-cache-1", keeper::fill, () -> IDLE_NANOS);
    pool.onChange(() -> LockSupport.unpark(filler));
    pool.onGrowth(() -> LockSupport.unpark(follower));
    return pool;
  }

  private long lookAgainNanos() {
    long freeMegabytes = (pool.budgetBytes() - pool.usedBytes()) >> 20;
    return Math.clamp(freeMegabytes * NANOS_PER_FREE_MB, MIN_LOOK_NANOS, MAX_LOOK_NANOS);
  }

  private static Thread repeat(String name, BooleanSupplier work, LongSupplier idleNanos) {
    Runnable loop =
        () -> {
          while (true) {
            boolean pending = false;
            try {
              pending = work.getAsBoolean();
            } catch (RuntimeException e) {
              LOG.warn("Could not tend the index's memory", e);
            }
            LockSupport.parkNanos(pending ? BUSY_NANOS : idleNanos.getAsLong());
          }
        };
    return Thread.ofPlatform().daemon().name(name).start(loop);
  }
}
