package quillstone.model.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what {@link WireWriter} wrote. Bad bytes give a {@link MalformedException}. */
public final class WireReader {
  /** Deeper than any valid message, and far too shallow to exhaust a stack. */
  private static final int MAX_DEPTH = 200;

  private final ByteBuffer buffer;
  private int depth;
  private @Nullable List<String> strings;
  private @Nullable List<Object> values;

  public WireReader(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public long number() {
    long raw = 0;
    for (int shift = 0; shift < Long.SIZE && buffer.hasRemaining(); shift += 7) {
      byte next = buffer.get();
      raw |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (raw >>> 1) ^ -(raw & 1);
      }
    }
    throw new MalformedException("a number is cut off or too long");
  }

  public int intNumber() {
    long value = number();
    if (value != (int) value) {
      throw new MalformedException(value + " does not fit 32 bits");
    }
    return (int) value;
  }

  /** Reads a number from 0 up to, but not including, the bound. */
  public int below(int bound) {
    long value = number();
    if (value < 0 || value >= bound) {
      throw new MalformedException(value + " is outside 0 to " + (bound - 1));
    }
    return (int) value;
  }

  /** Reads a count of items of one byte or more, so that a false count allocates nothing. */
  public int count() {
    long count = number();
    if (count < 0 || count > buffer.remaining()) {
      throw new MalformedException(count + " items cannot fit " + buffer.remaining() + " bytes");
    }
    return (int) count;
  }

  public int remainingBytes() {
    return buffer.remaining();
  }

  public byte[] bytes() {
    byte[] value = new byte[count()];
    buffer.get(value);
    return value;
  }

  public String string() {
    if (strings == null) {
      return new String(bytes(), UTF_8);
    }
    int start = buffer.position();
    long earlier = -1 - number();
    if (earlier >= 0 && earlier < strings.size()) {
      return strings.get((int) earlier);
    }
    buffer.position(start);
    strings.add(new String(bytes(), UTF_8));
    return strings.getLast();
  }

  /** The counterpart of {@link WireWriter#shareStrings}. */
  public void shareStrings() {
    strings = new ArrayList<>();
  }

  /** The counterpart of {@link WireWriter#shared}. The codec must share no value itself. */
  public <T> @Nullable T shared(Codec<T> codec, Class<T> type) {
    int earlier = intNumber();
    if (earlier == -1) {
      return null;
    }
    values = values == null ? new ArrayList<>() : values;
    if (earlier == 0) {
      values.add(codec.read(this));
      earlier = values.size();
    }
    if (earlier < 0 || earlier > values.size() || !type.isInstance(values.get(earlier - 1))) {
      throw new MalformedException("there is no earlier value " + earlier);
    }
    return type.cast(values.get(earlier - 1));
  }

  /** Fails unless every byte has been read. */
  public void expectEnd() {
    if (buffer.hasRemaining()) {
      throw new MalformedException(buffer.remaining() + " bytes follow the value");
    }
  }

  /** Moves on to the tag of an added component, if one of the present record comes next. */
  boolean enterAdded() {
    int start = buffer.position();
    if (buffer.remaining() < Short.BYTES
        || buffer.get(start) != (byte) (WireWriter.ADDED >> Byte.SIZE)
        || buffer.get(start + 1) != (byte) WireWriter.ADDED) {
      return false;
    }
    buffer.position(start + Short.BYTES);
    if (number() == depth) {
      return true;
    }
    buffer.position(start);
    return false;
  }

  /** Moves past some bytes that have their length in front, and returns a reader of them. */
  WireReader section() {
    int length = count();
    var section = new WireReader(buffer.slice(buffer.position(), length));
    section.depth = depth;
    buffer.position(buffer.position() + length);
    return section;
  }

  void descend() {
    if (++depth > MAX_DEPTH) {
      throw new MalformedException("values nest deeper than " + MAX_DEPTH);
    }
  }

  void ascend() {
    depth--;
  }
}
