package quillstone.model.wire;

import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link Added} components of one record, which follow the others under their tags. */
final class AddedComponents {
  private static final Map<Class<?>, Object> EMPTY_VALUES =
      Map.ofEntries(
          Map.entry(boolean.class, false),
          Map.entry(int.class, 0),
          Map.entry(long.class, 0L),
          Map.entry(float.class, 0f),
          Map.entry(double.class, 0d),
          Map.entry(String.class, ""),
          Map.entry(List.class, List.of()),
          Map.entry(Map.class, Map.of()));

  private record Component(int index, Codec<Object> codec) {}

  private final Map<Integer, Component> byTag = new HashMap<>();

  /** Each one's value while it is absent, at its place among all the record's components. */
  private final @Nullable Object[] absent;

  AddedComponents(int allComponents) {
    absent = new Object[allComponents];
  }

  int count() {
    return byTag.size();
  }

  /** Returns what writes the component, unless it is empty. Only {@link #read} reads it. */
  Codec<Object> declare(
      int index, RecordComponent component, boolean nullable, Codec<Object> codec) {
    int tag = component.getAnnotation(Added.class).value();
    if (byTag.putIfAbsent(tag, new Component(index, codec)) != null) {
      throw new IllegalArgumentException(
          component.getDeclaringRecord() + " uses the tag " + tag + " twice");
    }
    absent[index] = nullable ? null : emptyValue(component);
    return Codec.of(
        (out, value) -> {
          if (value != null && !value.equals(absent[index])) {
            out.added(tag, codec, value);
          }
        },
        codec::read);
  }

  /** Reads those that come next, and skips any of a later release. Do not change the array. */
  @Nullable Object[] read(WireReader in) {
    @Nullable Object[] values = absent;
    while (in.enterAdded()) {
      Component known = byTag.get(in.intNumber());
      WireReader content = in.section();
      if (known != null) {
        values = values.clone();
        values[known.index] = known.codec.read(content);
        content.expectEnd();
      }
    }
    return values;
  }

  private static Object emptyValue(RecordComponent component) {
    Object empty = EMPTY_VALUES.get(component.getType());
    if (empty == null) {
      throw new IllegalArgumentException(
          component.getAccessor() + " is @Added and has no empty value, so it must be @Nullable");
    }
    return empty;
  }
}
