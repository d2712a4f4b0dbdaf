package quillstone.model.wire;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** A sealed type as its case's {@link Tag}, and then the case. */
final class SealedCodec implements Codec<Object> {
  private record Case(int tag, Codec<Object> codec) {}

  private final Map<Class<?>, Case> byType = new HashMap<>();
  private final Tags<Case> byTag;

  SealedCodec(Class<?> type, DerivedCodecs codecs) {
    byTag = new Tags<>(type);
    addCases(type, codecs);
  }

  private void addCases(Class<?> type, DerivedCodecs codecs) {
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      if (subtype.isInterface()) {
        addCases(subtype, codecs);
      } else if (!byType.containsKey(subtype)) {
        var added = new Case(Tags.of(subtype), codecs.codecOf(subtype));
        byType.put(subtype, added);
        byTag.add(added.tag, added);
      }
    }
  }

  @Override
  public void write(WireWriter out, Object value) {
    Case chosen = requireNonNull(byType.get(value.getClass()));
    out.number(chosen.tag);
    chosen.codec.write(out, value);
  }

  @Override
  public Object read(WireReader in) {
    return byTag.read(in).codec.read(in);
  }
}
