package quillstone.engine.io;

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
    if (size + Long.BYTES > bytes.length) {
      bytes = ArrayUtil.grow(bytes, 2 * size + Long.BYTES);
    }
    pending |= value << pendingBits;
    pendingBits += width;
    BitUtil.VH_LE_LONG.set(bytes, size, pending);
    size += pendingBits >> 3;
    pending >>>= pendingBits & ~7;
    pendingBits &= 7;
  }

  /** Adds so many zeros and a one. */
  public void addUnary(int zeros) {
    int left = zeros;
    for (; left >= Integer.SIZE; left -= Integer.SIZE) {
      add(0, Integer.SIZE);
    }
    add(1L << left, left + 1);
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
}
