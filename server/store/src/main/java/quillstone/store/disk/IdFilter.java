package quillstone.store.disk;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.StringHelper;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;

/**
 * A Bloom filter of a segment's ids. A write asks every segment for its id, and all but one lack
 * it. A block is four words: three in which an id has two bits each, and their checksum.
 *
 * @param blocks none if the segment has too many ids to build one in the heap
 */
record IdFilter(Section section, long offset, int blocks) {
  private static final int BIT_WORDS = 3;
  private static final int BLOCK_BYTES = (BIT_WORDS + 1) * Long.BYTES;

  /** Sixteen bits for each id: about one absent id in 400 passes. */
  private static final int IDS_PER_BLOCK = 12;

  /** Building it for this many takes 8 MB. */
  private static final int MAX_IDS = 1 << 22;

  /** Not the seed that picks the shard, or a shard's ids would share bits. */
  private static final int HASH_SEED = 0x51ED270B;

  private static final long MIXER = 0x9E3779B97F4A7C15L;

  static final class Builder {
    private final int blocks;
    private final long[] words;

    Builder(int ids) {
      blocks = ids > MAX_IDS ? 0 : Math.ceilDiv(ids, IDS_PER_BLOCK);
      words = new long[blocks * BIT_WORDS];
    }

    void add(byte[] id) {
      int hash = hash(id);
      for (int word = 0; word < BIT_WORDS && blocks > 0; word++) {
        words[blockOf(hash, blocks) * BIT_WORDS + word] |= bitsOf(hash, word);
      }
    }

    void write(SectionOutput out, DataOutput directory) throws IOException {
      directory.writeVLong(out.position());
      directory.writeVInt(blocks);
      for (int block = 0; block < blocks; block++) {
        long sum = mix(block, 1);
        for (int word = 0; word < BIT_WORDS; word++) {
          out.writeLong(words[block * BIT_WORDS + word]);
          sum = mix(sum, words[block * BIT_WORDS + word]);
        }
        out.writeLong(sum);
      }
    }
  }

  static IdFilter read(Section section, SectionInput directory) {
    var filter = new IdFilter(section, directory.readVLong(), directory.readVInt());
    section.pin(filter.offset, filter.offset + (long) filter.blocks * BLOCK_BYTES);
    return filter;
  }

  boolean mayHave(byte[] id) {
    if (blocks == 0) {
      return true;
    }
    int hash = hash(id);
    int block = blockOf(hash, blocks);
    long start = offset + (long) block * BLOCK_BYTES;
    long sum = mix(block, 1);
    long missing = 0;
    for (int word = 0; word < BIT_WORDS; word++) {
      long bits = section.getLong(start + (long) word * Long.BYTES);
      sum = mix(sum, bits);
      missing |= bitsOf(hash, word) & ~bits;
    }
    if (sum != section.getLong(start + BIT_WORDS * Long.BYTES)) {
      throw new CorruptSectionException("the filter's block at " + start + " fails its checksum");
    }
    return missing == 0;
  }

  private static int hash(byte[] id) {
    return StringHelper.murmurhash3_x86_32(id, 0, id.length, HASH_SEED);
  }

  private static int blockOf(int hash, int blocks) {
    return (int) ((Integer.toUnsignedLong(hash) * blocks) >>> Integer.SIZE);
  }

  private static long bitsOf(int hash, int word) {
    long mixed = mix(hash, 0) >>> (12 * word);
    return (1L << mixed) | (1L << (mixed >>> 6));
  }

  /** It is one-to-one in each argument, so any change to one word changes the sum. */
  private static long mix(long sum, long word) {
    long mixed = (sum + word) * MIXER;
    return mixed ^ (mixed >>> Integer.SIZE);
  }
}
