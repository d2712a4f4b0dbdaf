package quillstone.model.wire;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** A sealed type as a tag and then the case. Tags come from names, so a new case moves no other. */
final class SealedCodec implements Codec<Object> {
  private record Case(int tag, Class<?> type, Codec<Object> codec) {}

  private final Map<Class<?>, Case> byType = new HashMap<>();
  private final Map<Integer, Case> byTag = new HashMap<>();

  SealedCodec(Class<?> type, DerivedCodecs codecs) {
    addCases(type, codecs);
  }

  private void addCases(Class<?> type, DerivedCodecs codecs) {
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      if (subtype.isInterface()) {
        addCases(subtype, codecs);
        continue;
      }
      // 14 bits, centred on zero, take two bytes.
      int tag = Math.floorMod(subtype.getSimpleName().hashCode(), 16_381) - 8_190;
      var added = new Case(tag, subtype, codecs.codecOf(subtype));
      byType.put(subtype, added);
      Case clash = byTag.put(tag, added);
      if (clash != null && !clash.type.equals(subtype)) {
        throw new IllegalArgumentException(
            subtype + " and " + clash.type + " share a tag: rename one");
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
    int tag = in.intNumber();
    Case chosen = byTag.get(tag);
    if (chosen == null) {
      throw new MalformedException("unknown tag " + tag);
    }
    return chosen.codec.read(in);
  }
}
