package quillstone.index.io;

import java.io.IOException;
import java.util.function.IntToLongFunction;
import org.apache.lucene.store.DataOutput;

/** Numbers that are not negative, each in as many bits as the greatest needs. */
public record PackedArray(Section section, long firstBit, int width) {
  /** Writes the numbers to {@code out}, and where they are to {@code directory}. */
  public static void write(
      int count, IntToLongFunction values, SectionOutput out, DataOutput directory)
      throws IOException {
    long all = 0;
    for (int i = 0; i < count; i++) {
      all |= values.applyAsLong(i);
    }
    int width = BitPacker.widthOf(all);
    directory.writeVLong(out.position());
    directory.writeVInt(width);
    var packer = new BitPacker();
    for (int i = 0; i < count; i++) {
      packer.add(values.applyAsLong(i), width);
    }
    packer.finish();
    packer.drainTo(out);
  }

  public static PackedArray read(Section section, SectionInput directory) {
    return new PackedArray(section, directory.readVLong() * Byte.SIZE, directory.readVInt());
  }

  /** Keeps its first so many numbers in memory. */
  public void pin(int count) {
    section.pin(firstBit / Byte.SIZE, (firstBit + (long) count * width) / Byte.SIZE);
  }

  public long get(int index) {
    return section.getBits(firstBit + (long) index * width, width);
  }

  /** Loads so many numbers. In so short a loop the cache misses overlap. */
  public void touch(int[] indexes, int count) {
    long first = firstBit / Byte.SIZE;
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += section.getByte(first + (((long) indexes[i] * width) >> 3));
    }
    Prefetcher.keep(loaded);
  }

  public int getInt(int index) {
    return (int) get(index);
  }
}
