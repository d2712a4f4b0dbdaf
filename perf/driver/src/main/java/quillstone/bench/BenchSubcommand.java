package quillstone.bench;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that says why, and exits with 2, if it cannot run. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class BenchSubcommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  /** Returns the exit status. */
  abstract int execute() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws InterruptedException {
    try {
      return execute();
    } catch (IOException | IllegalArgumentException e) {
      // The message of a file system's exception is only the file's name.
      Object problem = e instanceof FileSystemException ? e : e.getMessage();
      spec.commandLine().getErr().println("bench: " + problem);
      return 2;
    }
  }

  final void print(String line) {
    spec.commandLine().getOut().println(line);
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
