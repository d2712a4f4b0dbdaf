package quillstone.model.wire;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** Finds or builds the codec of a Java type. */
final class DerivedCodecs {
  /** No lock guards deriving: it runs classes' initializers, which derive codecs themselves. */
  private static final Map<Type, Codec<?>> FINISHED = new ConcurrentHashMap<>(PlainCodecs.BY_TYPE);

  private final Map<Type, Codec<?>> known = new HashMap<>();

  private DerivedCodecs() {}

  @SuppressWarnings("unchecked")
  static <T> Codec<T> derive(Class<T> type) {
    var derived = new DerivedCodecs();
    var codec = (Codec<T>) derived.codecOf(type);
    FINISHED.putAll(derived.known);
    return codec;
  }

  @SuppressWarnings("unchecked")
  Codec<Object> codecOf(Type type) {
    Codec<?> codec = known.getOrDefault(type, FINISHED.get(type));
    if (codec == null) {
      // A type that contains itself meets this stand-in while its own codec is being built.
      var built = new AtomicReference<Codec<Object>>();
      known.put(
          type,
          Codec.of(
              (out, value) -> requireNonNull(built.get()).write(out, value),
              in -> requireNonNull(built.get()).read(in)));
      codec = build(type);
      built.set((Codec<Object>) codec);
      known.put(type, codec);
    }
    return (Codec<Object>) codec;
  }

  private Codec<?> build(Type type) {
    return switch (type) {
      case ParameterizedType list when list.getRawType().equals(List.class) ->
          PlainCodecs.list(codecOf(list.getActualTypeArguments()[0]));
      case ParameterizedType map when map.getRawType().equals(Map.class) ->
          PlainCodecs.map(
              codecOf(map.getActualTypeArguments()[0]), codecOf(map.getActualTypeArguments()[1]));
      case Class<?> c when c.isEnum() -> new EnumCodec(c);
      case Class<?> c when c.isRecord() -> RecordCodec.derive(c, this);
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
