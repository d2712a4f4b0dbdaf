package quillstone.model.wire;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** An enum constant as its {@link Tag}. */
final class EnumCodec implements Codec<Object> {
  private final Map<Object, Integer> tags = new HashMap<>();
  private final Tags<Object> byTag;

  EnumCodec(Class<?> type) {
    byTag = new Tags<>(type);
    for (Object constant : type.getEnumConstants()) {
      try {
        int tag = Tags.of(type.getField(((Enum<?>) constant).name()));
        tags.put(constant, tag);
        byTag.add(tag, constant);
      } catch (NoSuchFieldException e) {
        throw new LinkageError(type + " does not declare " + constant, e);
      }
    }
  }

  @Override
  public void write(WireWriter out, Object value) {
    out.number(Objects.requireNonNull(tags.get(value)));
  }

  @Override
  public Object read(WireReader in) {
    return byTag.read(in);
  }
}
