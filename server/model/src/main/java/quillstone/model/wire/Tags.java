package quillstone.model.wire;

import java.lang.reflect.AnnotatedElement;
import java.util.HashMap;
import java.util.Map;

/** The alternatives of one sealed type or enum, by their {@link Tag}s. */
final class Tags<T> {
  private final Class<?> type;
  private final Map<Integer, T> byTag = new HashMap<>();

  Tags(Class<?> type) {
    this.type = type;
  }

  static int of(AnnotatedElement declaration) {
    Tag tag = declaration.getAnnotation(Tag.class);
    if (tag == null) {
      throw new IllegalArgumentException(declaration + " is encoded, so it needs a @Tag");
    }
    return tag.value();
  }

  void add(int tag, T alternative) {
    if (byTag.putIfAbsent(tag, alternative) != null) {
      throw new IllegalArgumentException(type + " uses the tag " + tag + " twice");
    }
  }

  T read(WireReader in) {
    int tag = in.intNumber();
    T found = byTag.get(tag);
    if (found == null) {
      throw new MalformedException("unknown tag " + tag + " of " + type.getName());
    }
    return found;
  }
}
