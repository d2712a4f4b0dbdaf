package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.log.StoredFormat;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;
import quillstone.system.harness.Program;

/** A record's declaration is its format, so an innocent edit could make stored data unreadable. */
class FormatsTest {
  private static final List<Class<?>> HOLDERS =
      List.of(Codec.class, Protocol.class, StoredFormat.class);

  private final Map<String, String> shapes = new TreeMap<>();

  @Test
  void everyStoredAndSentTypeKeepsItsShape() throws IOException, ClassNotFoundException {
    try (var jars =
        Files.newDirectoryStream(
            Program.HOME.resolve("clients/cli/target/lib"), "quillstone-*.jar")) {
      for (Path jar : jars) {
        describeEncodedTypesIn(jar);
      }
    }
    List<String> found =
        shapes.entrySet().stream().map(shape -> shape.getKey() + shape.getValue()).toList();
    Files.write(Path.of("target/formats.txt"), found);

    assertThat(found)
        .as("Check the change against docs/formats.md. Then copy target/formats.txt.")
        .containsExactlyElementsOf(Files.readAllLines(Path.of("src/test/resources/formats.txt")));
  }

  private void describeEncodedTypesIn(Path path) throws IOException, ClassNotFoundException {
    try (var jar = new JarFile(path.toFile())) {
      for (String file :
          jar.stream().map(ZipEntry::getName).filter(name -> name.endsWith(".class")).toList()) {
        String name = file.replace(".class", "").replace('/', '.');
        for (Field field :
            Class.forName(name, false, getClass().getClassLoader()).getDeclaredFields()) {
          if (HOLDERS.contains(field.getType())) {
            describe(field.getGenericType());
          }
        }
      }
    }
  }

  /** Records the type and all that it contains, and returns its name. */
  private String describe(Type type) {
    return switch (type) {
      case ParameterizedType generic ->
          ((Class<?>) generic.getRawType()).getSimpleName()
              + Arrays.stream(generic.getActualTypeArguments())
                  .map(this::describe)
                  .collect(joining(", ", "<", ">"));
      case Class<?> own when own.getName().startsWith("quillstone.") -> {
        String name = own.getName().substring("quillstone.".length());
        if (shapes.putIfAbsent(name, "") == null) {
          shapes.put(name, shapeOf(own));
        }
        yield own.getSimpleName();
      }
      case Class<?> plain -> plain.getSimpleName();
      default -> type.getTypeName();
    };
  }

  private String shapeOf(Class<?> type) {
    if (type.isEnum()) {
      return Arrays.stream(type.getFields())
          .filter(Field::isEnumConstant)
          .map(constant -> constant.getName() + tagOf(constant))
          .collect(joining(", ", " [", "]"));
    }
    if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents())
          .map(this::component)
          .collect(joining(", ", "(", ")"));
    }
    if (type.isSealed()) {
      return Arrays.stream(type.getPermittedSubclasses())
          .map(subtype -> describe(subtype) + tagOf(subtype))
          .sorted()
          .collect(joining(" | ", " = ", ""));
    }
    return " has a codec of its own";
  }

  private String component(RecordComponent component) {
    boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    Added added = component.getAnnotation(Added.class);
    return describe(component.getGenericType())
        + (nullable ? "? " : " ")
        + component.getName()
        + (added == null ? "" : " +" + added.value());
  }

  private static String tagOf(AnnotatedElement declaration) {
    Tag tag = declaration.getAnnotation(Tag.class);
    return tag == null ? "" : ":" + tag.value();
  }
}
