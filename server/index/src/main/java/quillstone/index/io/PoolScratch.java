package quillstone.index.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Zeroed memory for one piece of work, for which the process's pool makes room. Owned by one
 * thread.
 */
public final class PoolScratch implements AutoCloseable {
  /** Work that needs no more never waits for other work, as a flush must not for a merge. */
  private static final long SMALL_BYTES = 32 << 20;

  /** It is taken piece by piece, so that searches have room meanwhile. */
  private static final long PIECE_BYTES = 2 * Pages.HUGE_BYTES;

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(20);

  /** The threads that have more than that. */
  private static final List<Thread> OWNERS = new CopyOnWriteArrayList<>();

  private final List<BlockPool.Hold> holds = new ArrayList<>();
  private final Thread owner = Thread.currentThread();
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment memory;

  /** Several that {@linkplain #canTake could each be taken} alone wait for each other. */
  public PoolScratch(long bytes) {
    this(bytes, BlockPool.ofProcess());
  }

  PoolScratch(long bytes, BlockPool pool) {
    memory = pool.pages().reserve(bytes, arena);
    pool.pages().preferHuge(memory, true);
    if (bytes <= SMALL_BYTES) {
      take(pool);
    } else {
      while (!takeInTurn(pool)) {
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  /** False if the pool could not evict enough. */
  public static boolean canTake(long bytes) {
    return canTake(bytes, BlockPool.ofProcess());
  }

  public MemorySegment memory() {
    return memory;
  }

  @Override
  public void close() {
    arena.close();
    holds.forEach(BlockPool.Hold::close);
    if (memory.byteSize() > SMALL_BYTES) {
      OWNERS.remove(owner);
    }
  }

  static boolean canTake(long bytes, BlockPool pool) {
    return bytes <= (pool.budgetBytes() - pool.pinnedBytes()) / 4 * 3;
  }

  private boolean takeInTurn(BlockPool pool) {
    synchronized (PoolScratch.class) {
      boolean due = canTake(memory.byteSize(), pool) || OWNERS.isEmpty() || OWNERS.contains(owner);
      if (due) {
        OWNERS.add(owner);
        take(pool);
      }
      return due;
    }
  }

  private void take(BlockPool pool) {
    for (long at = 0; at < memory.byteSize(); at += PIECE_BYTES) {
      MemorySegment piece = memory.asSlice(at, Math.min(PIECE_BYTES, memory.byteSize() - at));
      holds.add(pool.hold(piece.byteSize()));
      pool.pages().take(piece);
    }
  }
}
