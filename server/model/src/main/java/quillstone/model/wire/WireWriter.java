package quillstone.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A growing buffer of encoded values. */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  /**
   * Announces an added component. These two bytes are zero written the long way, which {@link
   * #number} never does, and every value starts with a number. So no value is mistaken for it.
   */
  static final short ADDED = (short) 0x8000;

  private byte[] bytes = new byte[256];
  private int size;
  private int depth;
  private @Nullable Map<String, Integer> strings;
  private @Nullable Map<Object, Integer> values;

  /** Writes a number in 1 to 10 bytes, fewer the nearer it is to zero. */
  public void number(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = (value << 1) ^ (value >> 63);
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
  }

  public void bytes(byte[] value) {
    number(value.length);
    reserve(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  public void string(String value) {
    Integer earlier = strings == null ? null : strings.putIfAbsent(value, strings.size());
    if (earlier == null) {
      bytes(value.getBytes(UTF_8));
    } else {
      number(-1L - earlier);
    }
  }

  /**
   * From here on, a string that comes again takes a byte or two. The reader must call {@link
   * WireReader#shareStrings} at the same place.
   */
  public void shareStrings() {
    strings = new HashMap<>();
  }

  /** Writes a value, or null. One that is equal to an earlier one takes a byte. */
  public <T> void shared(Codec<T> codec, @Nullable T value) {
    if (value == null) {
      number(-1);
      return;
    }
    values = values == null ? new HashMap<>() : values;
    Integer earlier = values.putIfAbsent(value, values.size() + 1);
    number(earlier == null ? 0 : earlier);
    if (earlier == null) {
      codec.write(this, value);
    }
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** What has been written, without a copy. */
  public ByteBuffer asBuffer() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  /**
   * Writes an added component of the record that is being written. The depth says whose it is,
   * since a record may end at the same byte as those around it.
   */
  <T> void added(int tag, Codec<T> codec, T value) {
    var content = new WireWriter();
    content.depth = depth;
    codec.write(content, value);
    reserve(Short.BYTES);
    bytes[size++] = (byte) (ADDED >> Byte.SIZE);
    bytes[size++] = (byte) ADDED;
    number(depth);
    number(tag);
    bytes(content.toByteArray());
  }

  void descend() {
    depth++;
  }

  void ascend() {
    depth--;
  }

  private void reserve(int more) {
    int needed = Math.addExact(size, more);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed + 64, bytes.length * 2));
    }
  }
}
