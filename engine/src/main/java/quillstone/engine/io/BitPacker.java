package quillstone.engine.io;

import java.io.IOException;

/** Writes numbers of any width up to 56 bits, with no gaps between them. */
public final class BitPacker {
  private final SectionOutput out;
  private long pending;
  private int pendingBits;

  public BitPacker(SectionOutput out) {
    this.out = out;
  }

  /** The bits that the numbers from 0 to this one need. */
  public static int widthOf(long max) {
    return Long.SIZE - Long.numberOfLeadingZeros(max);
  }

  public void add(long value, int width) throws IOException {
    pending |= value << pendingBits;
    pendingBits += width;
    out.writeLowBytes(pending, pendingBits >> 3);
    pending >>>= pendingBits & ~7;
    pendingBits &= 7;
  }

  /** Fills the last byte. The packer can then start on other numbers. */
  public void finish() throws IOException {
    add(0, -pendingBits & 7);
  }
}
