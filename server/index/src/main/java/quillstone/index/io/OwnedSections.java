package quillstone.index.io;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;

/**
 * Sections that end together. Their memory then goes back to the system, and any load from them
 * throws. Thread-safe.
 */
public final class OwnedSections implements AutoCloseable {
  private final BlockPool pool;
  private final Arena arena = Arena.ofShared();
  private final List<OwnedBlocks> opened = new ArrayList<>();

  public OwnedSections(BlockPool pool) {
    this.pool = pool;
  }

  /** One for any number of readers, whose blocks the pool evicts. */
  public Section shared(SectionFile file) {
    OwnedBlocks blocks = open(file, /* exclusive= */ false);
    pool.sections().add(blocks);
    return new Section(blocks, pool);
  }

  /**
   * One for a single long reader, whose lease would keep the pool from evicting anything. It needs
   * none, and must {@link Section#trim} instead.
   */
  public Section exclusive(SectionFile file) {
    return new Section(open(file, /* exclusive= */ true), pool);
  }

  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      pool.sections().removeAll(opened);
      opened.forEach(blocks -> blocks.table.close());
      arena.close();
      pool.noteChange();
    }
  }

  private synchronized OwnedBlocks open(SectionFile file, boolean exclusive) {
    var blocks = new OwnedBlocks(file, pool, exclusive, arena);
    opened.add(blocks);
    return blocks;
  }
}
