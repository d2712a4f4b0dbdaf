package quillstone.index.io;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** Gathers on the heap numbers of any width up to 56 bits, with no gaps between them. */
public final class BitPacker {
  private byte[] bytes = new byte[0];
  private int size;
  private long pending;
  private int pendingBits;

  /** The bits that the numbers from 0 to this one need. */
  public static int widthOf(long max) {
    return Long.SIZE - Long.numberOfLeadingZeros(max);
  }

  /** How many whole bytes it holds. */
  public int size() {
    return size;
  }

  public void add(long value, int width) {
    makeRoom(0);
    pending |= value << pendingBits;
    pendingBits += width;
    BitUtil.VH_LE_LONG.set(bytes, size, pending);
    size += pendingBits >> 3;
    pending >>>= pendingBits & ~7;
    pendingBits &= 7;
  }

  /** Adds the lowest bits of the first so many numbers. */
  public void addLows(int[] numbers, int count, int width) {
    makeRoom((long) count * width);
    byte[] target = bytes;
    int at = size;
    long word = pending;
    int filled = pendingBits;
    for (int i = 0; i < count; i++) {
      word |= (numbers[i] & ((1L << width) - 1)) << filled;
      filled += width;
      BitUtil.VH_LE_LONG.set(target, at, word);
      at += filled >> 3;
      word >>>= filled & ~7;
      filled &= 7;
    }
    size = at;
    pending = word;
    pendingBits = filled;
  }

  /** Adds the Elias-Fano highs of so many numbers in these buckets, up to the last one. */
  public void addHighs(int[] buckets, int count) {
    long end = (long) pendingBits + buckets[count - 1] + count;
    makeRoom(end);
    long word = pending;
    int words = 0;
    for (int i = 0; i < count; i++) {
      long bit = (long) pendingBits + buckets[i] + i;
      for (; words < bit >> 6; word = 0) {
        BitUtil.VH_LE_LONG.set(bytes, size + Long.BYTES * words++, word);
      }
      word |= 1L << bit;
    }
    BitUtil.VH_LE_LONG.set(bytes, size + Long.BYTES * words, word);
    size += (int) (end >> 3);
    pendingBits = (int) end & 7;
    pending = bytes[size] & ((1 << pendingBits) - 1);
  }

  /** Fills the last byte. The packer can then start on other numbers. */
  public void finish() {
    add(0, -pendingBits & 7);
  }

  /** Moves its whole bytes to the output. */
  public void drainTo(SectionOutput out) throws IOException {
    out.writeBytes(bytes, size);
    size = 0;
  }

  private void makeRoom(long bits) {
    long needed = size + bits / Byte.SIZE + 2 * Long.BYTES;
    if (needed > bytes.length) {
      bytes = ArrayUtil.grow(bytes, Math.toIntExact(Math.max(needed, 2L * size)));
    }
  }
}
