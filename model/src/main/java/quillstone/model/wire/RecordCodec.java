package quillstone.model.wire;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record as its components in order. Reading runs the record's own validation.
 *
 * <p>Each direction is one method handle, composed from the accessors, the components' codecs and
 * the constructor. The JIT compiles it as it would the same code written by hand.
 */
final class RecordCodec implements Codec<Object> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private final Class<?> type;

  /** (WireWriter, Object) to void. */
  private final MethodHandle writer;

  /** WireReader to Object. */
  private final MethodHandle reader;

  RecordCodec(Class<?> type, DerivedCodecs codecs) {
    this.type = type;
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    try {
      MethodHandle write = MethodHandles.empty(methodType(void.class, WireWriter.class, type));
      MethodHandle read =
          MethodHandles.dropArguments(
              LOOKUP.unreflectConstructor(opened(type.getDeclaredConstructor(types))),
              0,
              WireReader.class);
      // Each step runs before those added earlier, so the last component is added first.
      for (int i = components.length - 1; i >= 0; i--) {
        Codec<?> codec = codecOf(components[i], codecs);
        MethodHandle accessor = LOOKUP.unreflect(opened(components[i].getAccessor()));
        write =
            MethodHandles.foldArguments(
                write, MethodHandles.filterArguments(writerOf(codec, types[i]), 1, accessor));
        read = readLastArgument(read, readerOf(codec, types[i]));
      }
      writer = write.asType(methodType(void.class, WireWriter.class, Object.class));
      reader = read.asType(methodType(Object.class, WireReader.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot derive the codec of " + type, e);
    }
  }

  @Override
  public void write(WireWriter out, Object value) {
    try {
      writer.invokeExact(out, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("cannot write " + type, e);
    }
  }

  @Override
  public Object read(WireReader in) {
    try {
      in.descend();
      Object value = (Object) reader.invokeExact(in);
      in.ascend();
      return value;
    } catch (MalformedException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("invalid " + type.getName() + ": " + e, e);
    }
  }

  private static Codec<?> codecOf(RecordComponent component, DerivedCodecs codecs) {
    Codec<Object> codec = codecs.codecOf(component.getGenericType());
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
        ? PlainCodecs.nullable(codec)
        : codec;
  }

  private static MethodHandle writerOf(Codec<?> codec, Class<?> type)
      throws ReflectiveOperationException {
    return LOOKUP
        .findVirtual(Codec.class, "write", methodType(void.class, WireWriter.class, Object.class))
        .bindTo(codec)
        .asType(methodType(void.class, WireWriter.class, type));
  }

  private static MethodHandle readerOf(Codec<?> codec, Class<?> type)
      throws ReflectiveOperationException {
    return LOOKUP
        .findVirtual(Codec.class, "read", methodType(Object.class, WireReader.class))
        .bindTo(codec)
        .asType(methodType(type, WireReader.class));
  }

  /** Turns f(in, ..., last) into f(in, ...), which reads the last from {@code in}. */
  private static MethodHandle readLastArgument(MethodHandle target, MethodHandle readOne) {
    int last = target.type().parameterCount() - 1;
    int[] sources = new int[last + 1];
    Arrays.setAll(sources, i -> i == last ? 0 : i);
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(target, last, readOne),
        target.type().dropParameterTypes(last, last + 1),
        sources);
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }
}
