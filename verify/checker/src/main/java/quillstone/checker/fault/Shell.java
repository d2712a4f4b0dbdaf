package quillstone.checker.fault;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs commands, and appends their output to {@code log}. */
record Shell(Path log) {
  Process start(List<?> words) throws IOException {
    return new ProcessBuilder(words.stream().map(Object::toString).toList())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }

  void run(List<?> words) throws IOException, InterruptedException {
    Process process = start(words);
    if (!process.waitFor(10, TimeUnit.MINUTES) || process.exitValue() != 0) {
      process.destroyForcibly();
      throw new IOException(words + " failed. See " + log);
    }
  }
}
