package quillstone.engine;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.LockSupport;
import quillstone.index.io.AnonymousPages;
import quillstone.index.io.BlockPool;
import quillstone.index.io.Pages;

/**
 * A pool with no room, which evicts all the time and leaves rubbish where a block was. A search
 * that reads a block without its check or its lease then fails an assertion, or answers wrongly.
 */
final class ChurningPool {
  private static final long PAUSE_NANOS = 1_000_000;

  static final BlockPool SHARED = start();

  private ChurningPool() {}

  private static BlockPool start() {
    var pool = new BlockPool(0, 0, new RubbishPages());
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                var _ = pool.shrink();
                LockSupport.parkNanos(PAUSE_NANOS);
              }
            });
    return pool;
  }

  private static final class RubbishPages implements Pages {
    @Override
    public MemorySegment reserve(long bytes, Arena arena) {
      MemorySegment range = new AnonymousPages().reserve(bytes, arena);
      release(range);
      return range;
    }

    @Override
    public void release(MemorySegment range) {
      range.fill((byte) 0xA5);
    }
  }
}
