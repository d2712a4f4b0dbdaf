package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import quillstone.cli.InProcessCommand;

/** The {@code quillstone} command, as this build has packaged it. */
public final class Program {
  public static final Path HOME = Path.of(System.getProperty("quillstone.home"));
  public static final Path LAUNCHER = HOME.resolve("bin/quillstone");
  public static final Path LIBRARIES = HOME.resolve("clients/cli/target/lib");

  /** {@code bin/test} sets it, except for classes that {@code needs.txt} marks otherwise. */
  private static final boolean IN_PROCESS = Boolean.getBoolean("quillstone.commandsInProcess");

  /** What a command printed, on both streams. */
  public record Result(int exitCode, String output) {
    public String expectSuccess() {
      assertThat(exitCode).as(output).isZero();
      return output;
    }
  }

  private Program() {}

  public static Result quillstone(Object... arguments) {
    List<String> words = Arrays.stream(arguments).map(String::valueOf).toList();
    Optional<Result> result = IN_PROCESS ? InProcessCommand.tryToRun(words) : Optional.empty();
    return result.orElseGet(
        () -> run(Stream.concat(Stream.of(LAUNCHER), words.stream()).toArray()));
  }

  public static Result run(Object... command) {
    var builder = new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList());
    builder.environment().put("QUILLSTONE_LIB", LIBRARIES.toString());
    try {
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Result(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
