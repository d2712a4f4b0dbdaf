package quillstone.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Zeroed memory for one piece of work, for which the process's pool makes room. Owned by one
 * thread.
 */
public final class PoolScratch implements AutoCloseable {
  /** The margin of a node's memory covers this much. */
  private static final long ALWAYS_BYTES = 32 << 20;

  private final BlockPool.Hold hold;
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment memory;

  public PoolScratch(long bytes) {
    BlockPool pool = BlockPool.ofProcess();
    memory = pool.pages().reserve(bytes, arena);
    pool.pages().preferHuge(memory, true);
    hold = pool.hold(bytes);
    pool.pages().take(memory);
  }

  /** False if the pool could not evict enough. */
  public static boolean canTake(long bytes) {
    BlockPool pool = BlockPool.ofProcess();
    return bytes <= Math.max(ALWAYS_BYTES, (pool.budgetBytes() - pool.pinnedBytes()) / 4 * 3);
  }

  public MemorySegment memory() {
    return memory;
  }

  @Override
  public void close() {
    arena.close();
    hold.close();
  }
}
