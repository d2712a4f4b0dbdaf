package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SearcherBenchmarkTest {
  @Test
  void everyKindOfJobIsAnsweredAndTimed(@TempDir Path folder) {
    var out = new ByteArrayOutputStream();
    var command = new CommandLine(new SearcherBenchmark(new PrintStream(out, true, UTF_8)));

    assertThat(command.execute("--dir=" + folder, "--docs=2000", "--updates=50", "--queries=30"))
        .isZero();
    assertThat(out.toString(UTF_8)).contains("survey", "page, newest first", "snippets of 20 hits");
  }
}
