package quillstone.index.io;

import java.util.BitSet;
import java.util.IdentityHashMap;

/**
 * The blocks of searchable indexes that one search has read, on {@link CheckingThread}s. A page can
 * leave memory and come back changed at any time, and the kernel tells nobody. So only a check
 * after the last use shows that what was read was right. Owned by one thread at a time.
 */
public final class BlockUses {
  private final IdentityHashMap<Section, BitSet> blocks = new IdentityHashMap<>();

  void add(Section section, int block) {
    if (block >= 0 && block < section.blockCount()) {
      blocks.computeIfAbsent(section, _ -> new BitSet()).set(block);
    }
  }

  /** Throws {@link CorruptSectionException} if any of them is not as it was written. */
  public void verify() {
    blocks.forEach((section, used) -> used.stream().forEach(section::verify));
  }
}
