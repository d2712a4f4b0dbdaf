package quillstone.model.wire;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A record as its required components in order, and then those {@link Added} ones that are not
 * empty. Reading runs the record's own validation.
 */
record RecordCodec(Class<?> type, Codec<Object> components) implements Codec<Object> {
  static RecordCodec derive(Class<?> type, DerivedCodecs derived) {
    RecordComponent[] declared = type.getRecordComponents();
    var codecs = new ArrayList<Codec<?>>();
    var added = new AddedComponents(declared.length);
    for (RecordComponent component : declared) {
      Codec<Object> codec = derived.codecOf(component.getGenericType());
      boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      if (component.isAnnotationPresent(Added.class)) {
        codec = added.declare(codecs.size(), component, nullable, codec);
      } else if (nullable) {
        codec = new OrNull(codec);
      }
      boolean trusted = nullable || component.getType().isPrimitive();
      codecs.add(trusted ? codec : new NeverNull(component, codec));
    }
    if (added.count() == declared.length && !type.isAnnotationPresent(Tag.class)) {
      // It would take no bytes, so its added components would seem to be its neighbour's.
      throw new IllegalArgumentException(type + " needs a component that is not @Added");
    }
    codecs.add(Codec.of((_, _) -> {}, added::read));
    return new RecordCodec(type, RecordCodecGenerator.generate(type, codecs));
  }

  @Override
  public void write(WireWriter out, Object value) {
    out.descend();
    components.write(out, value);
    out.ascend();
  }

  @Override
  public Object read(WireReader in) {
    in.descend();
    try {
      Object value = components.read(in);
      in.ascend();
      return value;
    } catch (MalformedException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new MalformedException("invalid " + type.getName() + ": " + e, e);
    }
  }

  @SuppressWarnings("NullAway") // Only generated code calls it, for a component that may be null.
  private record OrNull(Codec<Object> codec) implements Codec<Object> {
    @Override
    public void write(WireWriter out, @Nullable Object value) {
      out.number(value == null ? 0 : 1);
      if (value != null) {
        codec.write(out, value);
      }
    }

    @Override
    public @Nullable Object read(WireReader in) {
      return in.below(2) == 1 ? codec.read(in) : null;
    }
  }

  private record NeverNull(RecordComponent component, Codec<Object> codec)
      implements Codec<Object> {
    @Override
    public void write(WireWriter out, @Nullable Object value) {
      if (value == null) {
        throw new IllegalArgumentException(component.getAccessor() + " gave null");
      }
      codec.write(out, value);
    }

    @Override
    public Object read(WireReader in) {
      return codec.read(in);
    }
  }
}
