package quillstone.index.io;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sections that end together. Their memory then goes back to the system, and any load from them
 * throws. Thread-safe.
 */
public final class OwnedSections implements AutoCloseable {
  private final BlockPool pool;
  private final List<OwnedBlocks> opened = new ArrayList<>();
  private final List<HeldBlocks> holders = new ArrayList<>();

  /** Made only if it is needed, since closing one stops every thread for a moment. */
  private @Nullable Arena arena;

  public OwnedSections(BlockPool pool) {
    this.pool = pool;
  }

  /** One for any number of readers, whose blocks the pool evicts. */
  public synchronized Section shared(SectionFile file) {
    if (arena == null) {
      arena = Arena.ofShared();
    }
    var blocks = new OwnedBlocks(file, pool, arena);
    opened.add(blocks);
    pool.sections().add(blocks);
    return new Section(blocks, pool, null);
  }

  /**
   * A view of a shared section for one long reader, whose lease would keep the pool from evicting
   * anything. It needs none, and must {@link Section#trim} instead. The section must outlast it.
   */
  public synchronized Section forLongReader(Section shared) {
    var held = new HeldBlocks(shared.blocks(), pool);
    holders.add(held);
    return new Section(shared.blocks(), pool, held);
  }

  /** Likewise of a file that has no other reader. */
  public Section exclusive(SectionFile file) {
    return forLongReader(shared(file));
  }

  @Override
  public synchronized void close() {
    holders.forEach(HeldBlocks::close);
    holders.clear();
    if (arena != null && arena.scope().isAlive()) {
      pool.sections().removeAll(opened);
      long owed = opened.stream().mapToLong(blocks -> blocks.table.close()).sum();
      // Only then may others take its room, or the node would have both for a while.
      arena.close();
      pool.charge(-owed);
      pool.noteChange();
    }
  }
}
