package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** The {@code quillstone} command, as this build has packaged it. */
public final class Program {
  public static final Path HOME = Path.of(System.getProperty("quillstone.home"));

  /** What a command printed, on both streams. */
  public record Result(int exitCode, String output) {
    public String expectSuccess() {
      assertThat(exitCode).as(output).isZero();
      return output;
    }
  }

  private Program() {}

  public static Result quillstone(Object... arguments) {
    return run(
        Stream.concat(Stream.of(HOME.resolve("bin/quillstone")), Arrays.stream(arguments))
            .toArray());
  }

  public static Result run(Object... command) {
    var builder = new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList());
    builder.environment().put("QUILLSTONE_LIB", HOME.resolve("clients/cli/target/lib").toString());
    try {
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Result(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
