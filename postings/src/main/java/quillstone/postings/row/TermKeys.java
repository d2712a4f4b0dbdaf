package quillstone.postings.row;

import java.util.SplittableRandom;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.StringHelper;

/**
 * A term and its field as 101 bits: a head of 64 and a tail of 37. A term of up to 11 bytes is
 * spelled out in them, so comparing keys compares terms. A longer one has a hash there instead.
 */
final class TermKeys {
  /** A tail leaves this many low bits of its long free. */
  static final int FREE_BITS = 27;

  private static final int MAX_SPELLED = 11;
  private static final int FIELD_BITS = 9;
  private static final int LENGTH_BITS = 4;
  private static final int LENGTH_SHIFT = FREE_BITS + FIELD_BITS;
  private static final long HASHED = (long) (MAX_SPELLED + 1) << LENGTH_SHIFT;

  /** They differ in each process, so that no client can prepare terms that collide. */
  private static final long HEAD_SEED = new SplittableRandom().nextLong();

  private static final long TAIL_SEED = new SplittableRandom().nextLong();

  private TermKeys() {}

  static boolean isSpelled(int field, int length) {
    return length <= MAX_SPELLED && field >>> FIELD_BITS == 0;
  }

  static long head(int field, byte[] bytes, int offset, int length) {
    return isSpelled(field, length)
        ? load(bytes, offset, Math.min(length, Long.BYTES))
        : StringHelper.murmurhash3_x86_32(bytes, offset, length, (int) HEAD_SEED + field);
  }

  static long tail(int field, byte[] bytes, int offset, int length) {
    if (!isSpelled(field, length)) {
      return HASHED;
    }
    long rest = load(bytes, offset + Long.BYTES, Math.max(0, length - Long.BYTES));
    return ((rest << LENGTH_BITS | length) << FIELD_BITS | field) << FREE_BITS;
  }

  static int hash(long head, long tail) {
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
