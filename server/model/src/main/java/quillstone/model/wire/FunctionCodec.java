package quillstone.model.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** A codec of two functions. It is a record so that the compiler takes them for constants. */
record FunctionCodec<T>(BiConsumer<WireWriter, T> writer, Function<WireReader, T> reader)
    implements Codec<T> {
  @Override
  public void write(WireWriter out, T value) {
    writer.accept(out, value);
  }

  @Override
  public T read(WireReader in) {
    return reader.apply(in);
  }
}
