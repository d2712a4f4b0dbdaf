package quillstone.engine.segment;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** A term that is looked up in many segments, with what those look-ups share. Thread-safe. */
public final class HashedTerm {
  private final BytesRef text;
  private final long head;

  /** The last seed that was asked about, above the hash that it gave. */
  private volatile long seedAndHash;

  public HashedTerm(BytesRef text) {
    this.text = text;
    long bytes = 0;
    for (int i = Math.min(text.length, Long.BYTES) - 1; i >= 0; i--) {
      bytes = bytes << Byte.SIZE | Byte.toUnsignedLong(text.bytes[text.offset + i]);
    }
    head = bytes;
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
    long known = seedAndHash;
    if (known == 0 || (int) (known >>> Integer.SIZE) != seed) {
      known = (long) seed << Integer.SIZE | Integer.toUnsignedLong(hash(text, seed));
      seedAndHash = known;
    }
    return (int) known;
  }
}
