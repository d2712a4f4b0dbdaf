package quillstone.engine.store.disk;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.StringHelper;
import quillstone.engine.io.Section;
import quillstone.engine.io.SectionInput;
import quillstone.engine.io.SectionOutput;

/**
 * A Bloom filter of a segment's ids, in blocks of one cache line with a checksum each. A write asks
 * every segment for its id, and all but one lack it.
 *
 * @param blocks none if the segment has too many ids to build one in the heap
 */
record IdFilter(Section section, long offset, int blocks) {
  private static final int BLOCK_BYTES = 64;
  private static final int BIT_BYTES = BLOCK_BYTES - CheckedBytes.SUM_BYTES;

  /** Twelve bits for each id: about one absent id in 200 passes. */
  private static final int IDS_PER_BLOCK = 40;

  private static final int BITS_PER_ID = 6;

  /** Building it for this many takes 8 MB. */
  private static final int MAX_IDS = 1 << 22;

  /** Not the seed that picks the shard, or a shard's ids would share bits. */
  private static final int HASH_SEED = 0x51ED270B;

  static final class Builder {
    private final byte[][] blocks;

    Builder(int ids) {
      blocks = new byte[ids > MAX_IDS ? 0 : Math.ceilDiv(ids, IDS_PER_BLOCK)][BIT_BYTES];
    }

    void add(byte[] id) {
      int hash = hash(id);
      for (int i = 0; i < BITS_PER_ID && blocks.length > 0; i++) {
        int bit = bitOf(hash, i);
        blocks[scale(hash, blocks.length)][bit >>> 3] |= (byte) (1 << (bit & 7));
      }
    }

    void write(SectionOutput out, DataOutput directory) throws IOException {
      directory.writeVLong(out.position());
      directory.writeVInt(blocks.length);
      for (int block = 0; block < blocks.length; block++) {
        CheckedBytes.write(out, blocks[block], BIT_BYTES, block);
      }
    }
  }

  static IdFilter read(Section section, SectionInput directory) {
    return new IdFilter(section, directory.readVLong(), directory.readVInt());
  }

  boolean mayHave(byte[] id) {
    if (blocks == 0) {
      return true;
    }
    int hash = hash(id);
    int block = scale(hash, blocks);
    byte[] bits = CheckedBytes.read(section, offset + (long) block * BLOCK_BYTES, BIT_BYTES, block);
    for (int i = 0; i < BITS_PER_ID; i++) {
      int bit = bitOf(hash, i);
      if ((bits[bit >>> 3] & 1 << (bit & 7)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int hash(byte[] id) {
    return StringHelper.murmurhash3_x86_32(id, 0, id.length, HASH_SEED);
  }

  private static int bitOf(int hash, int number) {
    long mixed = (((long) hash << 3) + number) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    return scale((int) (mixed >>> Integer.SIZE), BIT_BYTES * Byte.SIZE);
  }

  private static int scale(int hash, int bound) {
    return (int) ((Integer.toUnsignedLong(hash) * bound) >>> Integer.SIZE);
  }
}
