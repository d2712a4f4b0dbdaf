package quillstone.model.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record as its components in order. Reading runs the record's own validation. */
final class RecordCodec implements Codec<Object> {
  private record Component(Method accessor, Codec<Object> codec, boolean nullable) {}

  private final Component[] components;
  private final Constructor<?> constructor;

  RecordCodec(Class<?> type, DerivedCodecs codecs) {
    RecordComponent[] declared = type.getRecordComponents();
    components = new Component[declared.length];
    for (int i = 0; i < declared.length; i++) {
      Method accessor = declared[i].getAccessor();
      accessor.setAccessible(true);
      boolean nullable = declared[i].getAnnotatedType().isAnnotationPresent(Nullable.class);
      components[i] =
          new Component(accessor, codecs.codecOf(declared[i].getGenericType()), nullable);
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

  @Override
  public void write(WireWriter out, Object value) {
    for (Component component : components) {
      Object part;
      try {
        part = component.accessor.invoke(value);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot call " + component.accessor, e);
      }
      if (component.nullable) {
        out.number(part == null ? 0 : 1);
      }
      if (part != null) {
        component.codec.write(out, part);
      } else if (!component.nullable) {
        throw new IllegalArgumentException(component.accessor + " gave null");
      }
    }
  }

  @Override
  public Object read(WireReader in) {
    in.descend();
    Object[] parts = new Object[components.length];
    for (int i = 0; i < parts.length; i++) {
      if (!components[i].nullable || in.below(2) == 1) {
        parts[i] = components[i].codec.read(in);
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
