package quillstone.index.segment;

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
  private static final int FRAME_BYTES = 80;

  private final BytesRef text;
  private final long head;

  // The last seed that was asked about, if any, and the hash that it gave.
  private long lastSeed = Long.MAX_VALUE;
  private int lastHash;

  public HashedTerm(String text) {
    this(padded(text));
  }

  public HashedTerm(BytesRef text) {
    this.text = text;
    int length = Math.min(text.length, Long.BYTES);
    long bytes = 0;
    if (text.offset + Long.BYTES <= text.bytes.length) {
      bytes = (long) BitUtil.VH_LE_LONG.get(text.bytes, text.offset);
    } else {
      for (int i = length - 1; i >= 0; i--) {
        bytes = bytes << Byte.SIZE | Byte.toUnsignedLong(text.bytes[text.offset + i]);
      }
    }
    head = bytes & ~(-1L << (4 * length) << (4 * length));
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

  public int hash(int seed) {
    if (lastSeed != seed) {
      lastSeed = seed;
      lastHash = hash(text, seed);
    }
    return lastHash;
  }
}
