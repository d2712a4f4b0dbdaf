package quillstone.index.io;

import static quillstone.index.io.BlockTable.bytesOf;
import static quillstone.index.io.BlockTable.mask;

/**
 * The blocks that one long reader of a section, such as a merge, is using at present. A lease would
 * keep the pool from evicting anything meanwhile, and these keep only themselves. They count as
 * pinned, and earn no popularity. Owned by one thread.
 */
final class HeldBlocks {
  private static final long TRIM_BYTES = 512 << 10;

  /** A set bit's block is present. They change only under the table's locks. */
  final long[] bits;

  private final OwnedBlocks blocks;
  private final BlockPool pool;
  private long bytes;

  // The words that have any.
  private int fromWord = Integer.MAX_VALUE;
  private int toWord;

  HeldBlocks(OwnedBlocks blocks, BlockPool pool) {
    this.blocks = blocks;
    this.pool = pool;
    bits = blocks.table.addHolder();
  }

  void hold(int from, int to) {
    for (int word = from / Long.SIZE; word * Long.SIZE < to; word++) {
      fromWord = Math.min(fromWord, word);
      toWord = Math.max(toWord, word + 1);
      long before = bits[word];
      try {
        blocks.hold(word, mask(word, from, to), bits);
      } finally {
        bytes += bytesOf(bits[word] & ~before);
        pool.chargePinned(bytesOf(bits[word] & ~before));
      }
    }
  }

  /** See {@link Section#trim}. */
  boolean trim() {
    boolean due = bytes >= TRIM_BYTES;
    if (due) {
      letGo();
    }
    return due;
  }

  void close() {
    letGo();
    blocks.table.removeHolder(bits);
  }

  private void letGo() {
    for (int word = fromWord; word < toWord; word++) {
      blocks.table.letGo(word, bits);
    }
    pool.chargePinned(-bytes);
    bytes = 0;
    fromWord = Integer.MAX_VALUE;
    toWord = 0;
  }
}
