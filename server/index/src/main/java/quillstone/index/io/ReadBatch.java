package quillstone.index.io;

import java.util.ArrayList;
import java.util.List;

/**
 * Gathers absent blocks of any sections, and reads them together. A wait for the disk costs about
 * 40 µs of processor time and each further read 6, whatever its length, so blocks that adjoin make
 * one read. It only spares their checks a read each, and does not replace them. Owned by one
 * thread.
 */
final class ReadBatch {
  private record Run(OwnedBlocks section, int from, int to) {}

  private final List<Run> runs = new ArrayList<>();
  private int blocks;

  /** Adds the absent ones of a range of blocks. It reads what it has whenever it is full. */
  void add(OwnedBlocks section, int from, int to) {
    for (int block = from; block < to; block++) {
      if (!section.table.isPresent(block)) {
        add(section, block);
        if (runs.size() == BatchReader.MAX_READS || blocks == BatchReader.MAX_BLOCKS) {
          read();
        }
      }
    }
  }

  void read() {
    if (runs.isEmpty()) {
      return;
    }
    List<Run> taken = List.copyOf(runs);
    runs.clear();
    blocks = 0;
    BlockPool pool = taken.getFirst().section.pool;
    pool.admitMisses(taken.size());
    SectionFile.readTogether(
        taken.stream().map(run -> run.section.toRead(run.from, run.to)).toList());
    pool.makeRoom();
  }

  private void add(OwnedBlocks section, int block) {
    for (int i = runs.size() - 1; i >= 0; i--) {
      Run run = runs.get(i);
      if (run.section.equals(section) && run.from <= block && block <= run.to) {
        if (block == run.to) {
          runs.set(i, new Run(section, run.from, block + 1));
          blocks++;
        }
        return;
      }
    }
    runs.add(new Run(section, block, block + 1));
    blocks++;
  }
}
