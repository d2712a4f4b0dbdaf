package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.SmallHeapLoad.Shape;

/** Whatever its documents look like, the index keeps within the heap, under a node's options. */
class SmallHeapTest {
  /** Five times what the dearest program takes. Only endless collections or merges reach it. */
  private static final Duration MOST_CPU = Duration.ofMinutes(2);

  /** A program that writes nothing for so long is stuck. */
  private static final Duration LONGEST_STILLNESS = Duration.ofMinutes(2);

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
      awaitEnd(process, index);
      assertThat(process.exitValue()).as("%s: %s", log, Files.readString(log)).isZero();
      return null;
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  /** A slow machine may take any time, as long as the program gets on. */
  private static void awaitEnd(Process process, Path index) throws InterruptedException {
    long bytes = -1;
    long changedNanos = 0;
    while (!process.waitFor(Duration.ofSeconds(1))) {
      File[] files = index.toFile().listFiles();
      long now = files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
      changedNanos = now == bytes ? changedNanos : System.nanoTime();
      bytes = now;
      assertThat(Duration.ofNanos(System.nanoTime() - changedNanos))
          .as("the time since %s changed", index)
          .isLessThan(LONGEST_STILLNESS);
      assertThat(process.info().totalCpuDuration().orElse(Duration.ZERO))
          .as("the processor time spent on %s", index)
          .isLessThan(MOST_CPU);
    }
  }
}
