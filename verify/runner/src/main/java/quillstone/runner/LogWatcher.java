package quillstone.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads a job's log while it grows. */
final class LogWatcher {
  private static final int LINES_OF_AN_END = 80;
  private static final int CHARACTERS_OF_A_FAILURE = 300;

  private final Path log;
  private long readBytes;

  LogWatcher(Path log) {
    this.log = log;
  }

  /** The first line of each test that has failed since the last call. */
  List<String> newFailures() throws IOException {
    try (var in = Files.newInputStream(log)) {
      in.skipNBytes(readBytes);
      byte[] bytes = in.readAllBytes();
      int whole = bytes.length;
      while (whole > 0 && bytes[whole - 1] != '\n') {
        whole--;
      }
      readBytes += whole;
      return new String(bytes, 0, whole, UTF_8)
          .lines()
          .filter(line -> line.startsWith("FAILED "))
          .map(line -> line.substring(0, Math.min(line.length(), CHARACTERS_OF_A_FAILURE)))
          .toList();
    }
  }

  String end() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
    return "=== The end of %s%n%s%n"
        .formatted(
            log,
            String.join(
                "\n", lines.subList(Math.max(0, lines.size() - LINES_OF_AN_END), lines.size())));
  }
}
