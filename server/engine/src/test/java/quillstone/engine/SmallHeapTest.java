package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.SmallHeapLoad.Shape;

/** Whatever its documents look like, the index keeps within the heap, under a node's options. */
class SmallHeapTest {
  private record Run(Process process, Path log) {}

  @TempDir Path folder;
  private final List<Run> runs = new ArrayList<>();

  @Test
  void aLoadOfAnyShapeFitsWithSlowReadersAndWithout() throws IOException, InterruptedException {
    for (Shape shape : Shape.values()) {
      for (boolean read : List.of(false, true)) {
        runs.add(start(SmallHeapLoad.class, shape, read));
      }
    }
    assertAllEndWell();
  }

  @Test
  void theLargestDocumentsThatAreTakenFitWhateverTheMapping()
      throws IOException, InterruptedException {
    for (var shape : LargestDocumentsLoad.Shape.values()) {
      runs.add(start(LargestDocumentsLoad.class, shape, false));
    }
    assertAllEndWell();
  }

  @Test
  void aMergeFitsThoughItFindsFarMorePairsThanItsSourcesHad()
      throws IOException, InterruptedException {
    HiddenPairs.write(folder.resolve("PAIRS-unread"));
    runs.add(start(HiddenPairs.class, "-Xmx32m", "PAIRS", false));
    assertAllEndWell();
  }

  @AfterEach
  void stop() {
    runs.forEach(run -> run.process.destroyForcibly().onExit().join());
  }

  private void assertAllEndWell() throws IOException, InterruptedException {
    for (Run run : runs) {
      assertThat(run.process.waitFor(5, TimeUnit.MINUTES)).as("%s ends", run.log).isTrue();
      assertThat(run.process.exitValue()).as("%s: %s", run.log, Files.readString(run.log)).isZero();
    }
  }

  private Run start(Class<?> program, Enum<?> shape, boolean read) throws IOException {
    return start(program, "-Xmx128m", shape.name(), read);
  }

  private Run start(Class<?> program, String heap, String shape, boolean read) throws IOException {
    Path index = folder.resolve(shape + (read ? "-read" : "-unread"));
    Path log = Path.of(index + ".log");
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + Path.of(System.getProperty("quillstone.home"), "bin", "node.options"),
            heap,
            "-XX:ActiveProcessorCount=2",
            "-XX:TieredStopAtLevel=1", // Compiling would be most of the test's time.
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            program.getName(),
            index.toString(),
            shape,
            Boolean.toString(read));
    return new Run(command.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
  }
}
