package quillstone.system.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.Program;

/** One node's stores, in a process with a small heap. */
class StoreLimitsTest {
  static Stream<Extremes> extremes() {
    return Extremes.chosen("GRAMS,COPIES,SHARDS+FIELDS,INDICES+COPIES");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("extremes")
  void whatIsTakenFitsTheHeapOnEveryPath(Extremes extremes, @TempDir Path folder)
      throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    long startNanos = System.nanoTime();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Program.HOME.resolve("bin/node.options"),
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                StoresAtLimits.class.getName(),
                folder.toString(),
                extremes.toString(),
                System.getProperty("seed", "1"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(10))).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly().onExit().join();
      System.out.printf(
          "%s took %d s%n", extremes, Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    }
  }
}
