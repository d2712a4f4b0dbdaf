package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.SmallHeapLoad.Shape;

/** Whatever its documents look like, the index keeps within the heap, under a node's options. */
class SmallHeapTest {
  @TempDir Path folder;
  private final List<Callable<Void>> loads = new ArrayList<>();

  @Test
  void aLoadOfAnyShapeFitsWithSlowReadersAndWithout() throws InterruptedException {
    for (Shape shape : Shape.values()) {
      for (boolean read : List.of(false, true)) {
        loads.add(() -> run(SmallHeapLoad.class, shape, read));
      }
    }
    assertAllEndWell();
  }

  @Test
  void theLargestDocumentsThatAreTakenFitWhateverTheMapping() throws InterruptedException {
    for (var shape : LargestDocumentsLoad.Shape.values()) {
      loads.add(() -> run(LargestDocumentsLoad.class, shape, false));
    }
    assertAllEndWell();
  }

  @Test
  void aMergeFitsThoughItFindsFarMorePairsThanItsSourcesHad()
      throws IOException, InterruptedException {
    HiddenPairs.write(folder.resolve("PAIRS-unread"));
    loads.add(() -> run(HiddenPairs.class, "-Xmx32m", "PAIRS", false));
    assertAllEndWell();
  }

  /** One load runs for each core, however many there are. */
  private void assertAllEndWell() throws InterruptedException {
    try (var threads = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      assertThat(threads.invokeAll(loads)).allSatisfy(Future::get);
    }
  }

  private Void run(Class<?> program, Enum<?> shape, boolean read)
      throws IOException, InterruptedException {
    return run(program, "-Xmx128m", shape.name(), read);
  }

  private Void run(Class<?> program, String heap, String shape, boolean read)
      throws IOException, InterruptedException {
    Path index = folder.resolve(shape + (read ? "-read" : "-unread"));
    Path log = Path.of(index + ".log");
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + Path.of(System.getProperty("quillstone.home"), "bin", "node.options"),
            heap,
            "-XX:ActiveProcessorCount=2",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            program.getName(),
            index.toString(),
            shape,
            Boolean.toString(read));
    Process process = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(5))).as("%s ends", log).isTrue();
      assertThat(process.exitValue()).as("%s: %s", log, Files.readString(log)).isZero();
      return null;
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }
}
