package quillstone.postings.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import quillstone.model.document.Key;

/**
 * What a hit says of its document: the shard, the id, and a payload that means something only to
 * the caller. It is stored beside the row, so it has been loaded by the time the score is known.
 */
public record Label(byte[] bytes) {
  private static final int ID = 2 * Character.BYTES;

  public static Label of(int shard, BytesRef id, byte[] payload) {
    if (id.length > Character.MAX_VALUE) {
      throw new IllegalArgumentException("an id of " + id.length + " bytes is too long");
    }
    return new Label(
        ByteBuffer.allocate(ID + id.length + payload.length)
            .putChar((char) shard)
            .putChar((char) id.length)
            .put(id.bytes, id.offset, id.length)
            .put(payload)
            .array());
  }

  public static Label of(Key key, byte[] payload) {
    return of(key.shard(), new BytesRef(key.id()), payload);
  }

  public int shard() {
    return number(0);
  }

  public String id() {
    return new String(bytes, ID, idEnd() - ID, UTF_8);
  }

  public byte[] payload() {
    return Arrays.copyOfRange(bytes, idEnd(), bytes.length);
  }

  public int compareIds(Label other) {
    return Arrays.compareUnsigned(bytes, ID, idEnd(), other.bytes, ID, other.idEnd());
  }

  public boolean hasKeyOf(Label other) {
    return Arrays.equals(bytes, 0, idEnd(), other.bytes, 0, other.idEnd());
  }

  public int keyHash() {
    return StringHelper.murmurhash3_x86_32(bytes, 0, idEnd(), StringHelper.GOOD_FAST_HASH_SEED);
  }

  private int idEnd() {
    return ID + number(Character.BYTES);
  }

  private int number(int at) {
    return (bytes[at] & 0xFF) << 8 | (bytes[at + 1] & 0xFF);
  }
}
