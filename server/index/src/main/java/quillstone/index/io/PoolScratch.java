package quillstone.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Zeroed memory for one piece of work, for which the process's pool makes room. Owned by one
 * thread.
 */
public final class PoolScratch implements AutoCloseable {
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

  public MemorySegment memory() {
    return memory;
  }

  @Override
  public void close() {
    arena.close();
    hold.close();
  }
}
