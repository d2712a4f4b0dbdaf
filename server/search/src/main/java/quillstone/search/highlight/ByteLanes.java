package quillstone.search.highlight;

import org.apache.lucene.util.BitUtil;

/**
 * Tests eight bytes in one long. A <em>mark</em> is the top bit of a byte. Vectors are a fifth
 * quicker on long texts, but so slow until they are compiled that a new node could miss the
 * deadline.
 */
final class ByteLanes {
  static final long ONES = 0x0101010101010101L;
  private static final long MARKS = ONES << 7;

  private ByteLanes() {}

  static long read(byte[] bytes, int at) {
    return (long) BitUtil.VH_LE_LONG.get(bytes, at);
  }

  static long beyondAscii(long eight) {
    return eight & MARKS;
  }

  /** Marks the bytes that are this character of ASCII, but for their top bit. */
  static long equalTo(long eight, char ascii) {
    return ~(((eight & ~MARKS) ^ (ascii * ONES)) + ~MARKS) & MARKS;
  }

  /** The index of the first marked byte, or 8. */
  static int first(long marks) {
    return Long.numberOfTrailingZeros(marks) / Byte.SIZE;
  }
}
