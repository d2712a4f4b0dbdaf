package quillstone.index.io;

import java.util.HashMap;
import java.util.Map;

/**
 * The blocks that one {@link Lease} keeps by name: those that only pass through memory. Kept by its
 * generation instead, all that any search read would stay until the slowest had ended, and a node
 * that reads 300 MB a second has no room for that. Thread-safe.
 */
final class LeasedBlocks {
  private record Word(BlockTable table, int number) {}

  private final Map<Word, Long> kept = new HashMap<>();

  /** Returns those of the blocks that it did not have. */
  synchronized long add(BlockTable table, int word, long blocks) {
    var key = new Word(table, word);
    long before = kept.getOrDefault(key, 0L);
    kept.put(key, before | blocks);
    return blocks & ~before;
  }

  void letGo() {
    // Tables call it under their locks, so it must not call them under its own.
    drain().forEach((word, blocks) -> word.table.endUse(word.number, blocks));
  }

  private synchronized Map<Word, Long> drain() {
    var all = new HashMap<>(kept);
    kept.clear();
    return all;
  }
}
