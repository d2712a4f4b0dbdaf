package quillstone.model.wire;

import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Turns values into bytes and back. Thread-safe. */
public interface Codec<T> {
  void write(WireWriter out, T value);

  T read(WireReader in);

  default byte[] encode(T value) {
    var out = new WireWriter();
    write(out, value);
    return out.toByteArray();
  }

  default T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  default T decode(ByteBuffer bytes) {
    var in = new WireReader(bytes);
    T value = read(in);
    in.expectEnd();
    return value;
  }

  /**
   * Derives the codec of a record, an enum or a sealed interface over records.
   *
   * <p>A component may be one of those, a boolean, int, long, float or double (boxed or not), a
   * String, a byte, int or long array, a List, a Map (which keeps its order), or a class with a
   * public static {@code CODEC} field. A component marked {@code @Nullable} may be null; list
   * elements may not. Each enum constant and each case of a sealed interface has a {@link Tag}.
   * Components go in order of declaration, except those marked {@link Added}, by which a record
   * grows. No name is part of the format.
   */
  static <T> Codec<T> of(Class<T> type) {
    return DerivedCodecs.derive(type);
  }

  static <T> Codec<T> of(BiConsumer<WireWriter, T> writer, Function<WireReader, T> reader) {
    return new FunctionCodec<>(writer, reader);
  }
}
