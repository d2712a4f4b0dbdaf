package quillstone.index.analysis;

import java.util.SplittableRandom;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.StringHelper;

/**
 * A term as 92 bits: a head of 64 and a tail of 28. A term of up to 11 bytes is spelled out in
 * them, so comparing keys compares terms. A longer one has a hash there instead.
 */
final class TermKeys {
  private static final int MAX_SPELLED = 11;
  private static final int LENGTH_BITS = 4;
  private static final int HASHED_TAIL = MAX_SPELLED + 1;

  /** They differ in each process, so that no client can prepare terms that collide. */
  private static final long HEAD_SEED = new SplittableRandom().nextLong();

  private static final long TAIL_SEED = new SplittableRandom().nextLong();

  private TermKeys() {}

  static boolean isSpelled(int tail) {
    return tail != HASHED_TAIL;
  }

  static long head(byte[] bytes, int offset, int length) {
    return length <= MAX_SPELLED
        ? load(bytes, offset, Math.min(length, Long.BYTES))
        : StringHelper.murmurhash3_x86_32(bytes, offset, length, (int) HEAD_SEED);
  }

  static int tail(byte[] bytes, int offset, int length) {
    if (length > MAX_SPELLED) {
      return HASHED_TAIL;
    }
    long rest = load(bytes, offset + Long.BYTES, Math.max(0, length - Long.BYTES));
    return (int) rest << LENGTH_BITS | length;
  }

  static int hash(long head, int tail) {
    long a = head ^ HEAD_SEED;
    long b = tail ^ TAIL_SEED;
    long mixed = (Math.unsignedMultiplyHigh(a, b) ^ (a * b)) * 0x9E3779B97F4A7C15L;
    return (int) (mixed >>> Integer.SIZE);
  }

  /** Up to eight bytes. Where the array has room it is one load, with no branch on the length. */
  private static long load(byte[] bytes, int offset, int length) {
    if (offset + Long.BYTES <= bytes.length) {
      long unwanted = -1L << (4 * length) << (4 * length);
      return (long) BitUtil.VH_LE_LONG.get(bytes, offset) & ~unwanted;
    }
    long value = 0;
    for (int i = length - 1; i >= 0; i--) {
      value = value << Byte.SIZE | Byte.toUnsignedLong(bytes[offset + i]);
    }
    return value;
  }
}
