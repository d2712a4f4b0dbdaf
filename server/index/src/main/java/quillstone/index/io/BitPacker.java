package quillstone.index.io;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** Gathers on the heap numbers of any width up to {@link #MAX_WIDTH}, with no gaps between them. */
public final class BitPacker {
  public static final int MAX_WIDTH = 56;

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
    if (size > bytes.length - Long.BYTES) {
      bytes = ArrayUtil.grow(bytes, Math.toIntExact(2L * size + Long.BYTES));
    }
    pending |= value << pendingBits;
    pendingBits += width;
    BitUtil.VH_LE_LONG.set(bytes, size, pending);
    size += pendingBits >> 3;
    pending >>>= pendingBits & ~7;
    pendingBits &= 7;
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
