package quillstone.index.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
/** Zeroed memory for one piece of work, for which the process's pool makes room. Owned by one thread. */
public final class PoolScratch implements AutoCloseable {
  private final BlockPool pool = BlockPool.ofProcess();
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment memory;

  public PoolScratch(long bytes) {
    memory = pool.pages().reserve(bytes, arena);
    pool.pages().preferHuge(memory, true);
    pool.charge(bytes);
    var _ = pool.awaitRoom();
  }

  public MemorySegment memory() {
    return memory;
  }

  @Override
  public void close() {
    arena.close();
    pool.charge(-memory.byteSize());
  }
}
