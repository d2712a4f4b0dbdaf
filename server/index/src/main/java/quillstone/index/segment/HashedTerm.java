package quillstone.index.segment;

import java.security.SecureRandom;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.UnicodeUtil;

/**
 * A term that is looked up in many segments, with what those look-ups share. Owned by one thread at
 * a time.
 */
public final class HashedTerm {
  /** The objects around a term's bytes. */
  private static final int FRAME_BYTES = 96;

  /** Each process has its own, so that nobody can write words that crowd one slot. */
  private static final long KEY_SEED = new SecureRandom().nextLong() | 1;

  private final BytesRef text;
  private final long head;
  private final long tail;
  private final long keyHash;

  // The last seed that was asked about, if any, and the hash that it gave.
  private long lastSeed = Long.MAX_VALUE;
  private int lastHash;

  public HashedTerm(String text) {
    this(padded(text));
  }

  public HashedTerm(BytesRef text) {
    this.text = text;
    head = eightBytes(text, 0);
    tail = eightBytes(text, Long.BYTES) | (long) text.length << (Long.SIZE - Byte.SIZE);
    long mixed = (head ^ KEY_SEED) * 0xD6E8_FEB8_6659_FD93L;
    mixed = (mixed ^ mixed >>> Integer.SIZE ^ tail) * 0x9E37_79B9_7F4A_7C15L;
    keyHash = (mixed ^ mixed >>> Integer.SIZE) * KEY_SEED;
  }

  private static long eightBytes(BytesRef text, int from) {
    int length = Math.clamp(text.length - from, 0, Long.BYTES);
    int start = text.offset + from;
    long bytes = 0;
    if (start + Long.BYTES <= text.bytes.length) {
      bytes = (long) BitUtil.VH_LE_LONG.get(text.bytes, start);
    } else {
      for (int i = length - 1; i >= 0; i--) {
        bytes = bytes << Byte.SIZE | Byte.toUnsignedLong(text.bytes[start + i]);
      }
    }
    return bytes & ~(-1L << (4 * length) << (4 * length));
  }

  /** About the heap that a text takes as a term. */
  public static long bytesOf(String text) {
    return FRAME_BYTES + (long) UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR * text.length();
  }

  /** With room for two longs, whoever reads it needs no loop whose end is hard to predict. */
  private static BytesRef padded(String text) {
    byte[] bytes = new byte[Math.max(2 * Long.BYTES, UnicodeUtil.maxUTF8Length(text.length()))];
    return new BytesRef(bytes, 0, UnicodeUtil.UTF16toUTF8(text, 0, text.length(), bytes));
  }

  public static int hash(BytesRef text, int seed) {
    return StringHelper.murmurhash3_x86_32(text, seed);
  }

  public BytesRef text() {
    return text;
  }

  /** Its first eight bytes, the first lowest, and zeros for those that it lacks. */
  public long head() {
    return head;
  }

  /** Whether its head and its tail tell it from all other terms. */
  public boolean isShort() {
    return text.length < 2 * Long.BYTES;
  }

  /** Of a short term, its next seven bytes below its length. */
  public long tail() {
    return tail;
  }

  /** A hash of its head and its tail, best in its high bits, for tables that are never stored. */
  public long keyHash() {
    return keyHash;
  }

  public int hash(int seed) {
    if (lastSeed != seed) {
      lastSeed = seed;
      lastHash = hash(text, seed);
    }
    return lastHash;
  }
}
