package quillstone.model.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record as its required components in order, and then those {@link Added} ones that are not
 * empty. Reading runs the record's own validation.
 */
final class RecordCodec implements Codec<Object> {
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

  private record Component(int index, Method accessor, Codec<Object> codec, boolean nullable) {
    @Nullable Object of(Object value) {
      Object part;
      try {
        part = accessor.invoke(value);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot call " + accessor, e);
      }
      if (part == null && !nullable) {
        throw new IllegalArgumentException(accessor + " gave null");
      }
      return part;
    }
  }

  private final Component[] required;
  private final Map<Integer, Component> added = new LinkedHashMap<>();

  /** The components' values before any has been read. */
  private final @Nullable Object[] blank;

  private final Constructor<?> constructor;

  RecordCodec(Class<?> type, DerivedCodecs codecs) {
    RecordComponent[] declared = type.getRecordComponents();
    var inOrder = new ArrayList<Component>();
    blank = new Object[declared.length];
    for (int i = 0; i < declared.length; i++) {
      Method accessor = declared[i].getAccessor();
      accessor.setAccessible(true);
      boolean nullable = declared[i].getAnnotatedType().isAnnotationPresent(Nullable.class);
      var component =
          new Component(i, accessor, codecs.codecOf(declared[i].getGenericType()), nullable);
      Added tag = declared[i].getAnnotation(Added.class);
      if (tag == null) {
        inOrder.add(component);
      } else if (added.putIfAbsent(tag.value(), component) != null) {
        throw new IllegalArgumentException(type + " uses the tag " + tag.value() + " twice");
      } else if (!nullable) {
        blank[i] = emptyValue(declared[i]);
      }
    }
    required = inOrder.toArray(Component[]::new);
    if (required.length == 0 && !type.isAnnotationPresent(Tag.class)) {
      // It would take no bytes, so its added components would seem to be its neighbour's.
      throw new IllegalArgumentException(type + " needs a component that is not @Added");
    }
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  private static Object emptyValue(RecordComponent component) {
    Object empty = EMPTY_VALUES.get(component.getType());
    if (empty == null) {
      throw new IllegalArgumentException(
          component.getAccessor() + " is @Added and has no empty value, so it must be @Nullable");
    }
    return empty;
  }

  @Override
  public void write(WireWriter out, Object value) {
    out.descend();
    for (Component component : required) {
      Object part = component.of(value);
      if (component.nullable) {
        out.number(part == null ? 0 : 1);
      }
      if (part != null) {
        component.codec.write(out, part);
      }
    }
    if (!added.isEmpty()) {
      writeAdded(out, value);
    }
    out.ascend();
  }

  private void writeAdded(WireWriter out, Object value) {
    added.forEach(
        (tag, component) -> {
          Object part = component.of(value);
          if (part != null && !Objects.equals(part, blank[component.index])) {
            out.added(tag, component.codec, part);
          }
        });
  }

  @Override
  public Object read(WireReader in) {
    in.descend();
    @Nullable Object[] parts = blank.clone();
    for (Component component : required) {
      if (!component.nullable || in.below(2) == 1) {
        parts[component.index] = component.codec.read(in);
      }
    }
    while (in.enterAdded()) {
      Component known = added.get(in.intNumber());
      WireReader content = in.section();
      if (known != null) {
        parts[known.index] = known.codec.read(content);
        content.expectEnd();
      }
    }
    in.ascend();
    try {
      return constructor.newInstance(parts);
    } catch (InvocationTargetException e) {
      throw new MalformedException("invalid " + constructor.getName() + ": " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + constructor, e);
    }
  }
}
