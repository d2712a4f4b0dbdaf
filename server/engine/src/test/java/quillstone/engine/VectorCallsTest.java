package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A vector stays in a register only if the call that passes it is inlined. */
class VectorCallsTest {
  private static final String COMMAND = "-XX:CompileCommand=inline,";
  private static final Pattern VECTOR =
      Pattern.compile("Ljdk/incubator/vector/\\w*(Vector|Mask|Shuffle);");

  @Test
  void nodesInlineExactlyTheMethodsThatTakeOrReturnAVector() throws IOException {
    var inlined =
        Files.readAllLines(Path.of(System.getProperty("quillstone.home"), "bin/node.options"))
            .stream()
            .filter(line -> line.startsWith(COMMAND))
            .map(line -> line.substring(COMMAND.length()));

    assertThat(inlined)
        .as("the methods after %s in bin/node.options", COMMAND)
        .containsExactlyInAnyOrderElementsOf(methodsThatPassVectors());
  }

  private static Set<String> methodsThatPassVectors() throws IOException {
    var names = new HashSet<String>();
    try (var files =
        Files.find(
            Path.of(".."),
            Integer.MAX_VALUE,
            (path, _) -> path.toString().contains("/target/classes/"))) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        ClassModel type = ClassFile.of().parse(file);
        for (MethodModel method : type.methods()) {
          if (VECTOR.matcher(method.methodType()).find()) {
            names.add(
                type.thisClass().asInternalName().replace('/', '.') + "::" + method.methodName());
          }
        }
      }
    }
    return names;
  }
}
