package quillstone.model.wire;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds or builds the codec of a Java type. */
final class DerivedCodecs {
  private final Map<Type, Codec<?>> known = new HashMap<>(PlainCodecs.BY_TYPE);

  private DerivedCodecs() {}

  @SuppressWarnings("unchecked")
  static <T> Codec<T> derive(Class<T> type) {
    return (Codec<T>) new DerivedCodecs().codecOf(type);
  }

  @SuppressWarnings("unchecked")
  Codec<Object> codecOf(Type type) {
    if (!known.containsKey(type)) {
      // A type that contains itself meets this stand-in while its own codec is being built.
      known.put(
          type,
          Codec.of((out, value) -> built(type).write(out, value), in -> built(type).read(in)));
      known.put(type, build(type));
    }
    return (Codec<Object>) requireNonNull(known.get(type));
  }

  @SuppressWarnings("unchecked")
  private Codec<Object> built(Type type) {
    return (Codec<Object>) requireNonNull(known.get(type));
  }

  private Codec<?> build(Type type) {
    return switch (type) {
      case ParameterizedType list when list.getRawType().equals(List.class) ->
          PlainCodecs.list(codecOf(list.getActualTypeArguments()[0]));
      case ParameterizedType map when map.getRawType().equals(Map.class) ->
          PlainCodecs.map(
              codecOf(map.getActualTypeArguments()[0]), codecOf(map.getActualTypeArguments()[1]));
      case Class<?> c when c.isEnum() -> new EnumCodec(c);
      case Class<?> c when c.isRecord() -> new RecordCodec(c, this);
      case Class<?> c when c.isSealed() -> new SealedCodec(c, this);
      case Class<?> c -> declared(c);
      default -> throw new IllegalArgumentException("no codec for " + type);
    };
  }

  private static Codec<?> declared(Class<?> type) {
    try {
      Field field = type.getField("CODEC");
      field.setAccessible(true);
      return (Codec<?>) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no codec for " + type, e);
    }
  }
}
