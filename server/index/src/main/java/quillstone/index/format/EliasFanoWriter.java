package quillstone.index.format;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import quillstone.index.io.BitPacker;

/**
 * Writes {@link EliasFano} numbers from their gaps, of which the first is from -1. Each low and
 * each bit of the highs is first stored by itself, so that no number waits for the one before, and
 * they are then packed a word at a time. Owned by one thread.
 */
final class EliasFanoWriter {
  private static final int LOWS_IN_WORD = Long.BYTES / Short.BYTES;
  private static final int MAX_SHORT_WIDTH = BitPacker.MAX_WIDTH / LOWS_IN_WORD;
  private static final long EACH_SHORT = 0x0001_0001_0001_0001L;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  private byte[] lows = new byte[0];

  /** A byte for each bit. All zero between calls. */
  private byte[] highs = new byte[0];

  static int widthFor(int[] gaps, int from, int count) {
    long last = -1;
    for (int i = from; i < from + count; i++) {
      last += gaps[i];
    }
    return EliasFano.lowWidth(count, last);
  }

  void write(int[] gaps, int from, int count, int width, BitPacker packer) {
    if (count <= LOWS_IN_WORD || width > MAX_SHORT_WIDTH) {
      writeSingly(gaps, from, count, width, packer);
      return;
    }
    lows = ArrayUtil.growNoCopy(lows, count * Short.BYTES + Long.BYTES);
    // There are at most two buckets for each number.
    highs = ArrayUtil.growNoCopy(highs, 3 * count + Long.SIZE);
    int highBits = spread(gaps, from, count, width);
    packLows(count, width, packer);
    packHighs(highBits, packer);
  }

  private static void writeSingly(int[] gaps, int from, int count, int width, BitPacker packer) {
    long number = -1;
    for (int i = from; i < from + count; i++) {
      number += gaps[i];
      packer.add(number & ((1L << width) - 1), width);
    }
    number = -1;
    for (int i = from, bucket = 0; i < from + count; i++) {
      number += gaps[i];
      int zeros = (int) (number >> width) - bucket;
      for (bucket += zeros; zeros >= BitPacker.MAX_WIDTH; zeros -= BitPacker.MAX_WIDTH) {
        packer.add(0, BitPacker.MAX_WIDTH);
      }
      packer.add(1L << zeros, zeros + 1);
    }
  }

  /** Returns how many bits the highs have. */
  private int spread(int[] gaps, int from, int count, int width) {
    byte[] shorts = lows;
    byte[] flags = highs;
    long number = -1;
    for (int i = 0; i < count; i++) {
      number += gaps[from + i];
      BitUtil.VH_LE_SHORT.set(shorts, i * Short.BYTES, (short) number);
      flags[(int) (number >> width) + i] = 1;
    }
    return (int) (number >> width) + count;
  }

  private void packLows(int count, int width, BitPacker packer) {
    BitUtil.VH_LE_LONG.set(lows, count * Short.BYTES, 0L);
    long kept = ((1L << width) - 1) * EACH_SHORT;
    for (int i = 0; i < count; i += LOWS_IN_WORD) {
      long word = (long) BitUtil.VH_LE_LONG.get(lows, i * Short.BYTES);
      packer.add(Long.compress(word, kept), Math.min(LOWS_IN_WORD, count - i) * width);
    }
  }

  private void packHighs(int bits, BitPacker packer) {
    for (int first = 0; first < bits; first += BitPacker.MAX_WIDTH) {
      long packed = 0;
      for (int i = 0; i < BitPacker.MAX_WIDTH; i += Long.BYTES) {
        packed |= Long.compress((long) BitUtil.VH_LE_LONG.get(highs, first + i), EACH_BYTE) << i;
        BitUtil.VH_LE_LONG.set(highs, first + i, 0L);
      }
      packer.add(packed, Math.min(BitPacker.MAX_WIDTH, bits - first));
    }
  }
}
