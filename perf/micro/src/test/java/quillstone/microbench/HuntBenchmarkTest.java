package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import quillstone.bench.workload.StandardCorpus;

class HuntBenchmarkTest {
  @Test
  void everyKindOfSearchAnswersAsLuceneDoes(@TempDir Path folder) throws IOException {
    var corpus = new StandardCorpus(1);
    Path text =
        Files.write(
            folder.resolve("text.ndjson"),
            IntStream.range(0, 1500)
                .mapToObj(n -> new String(corpus.source(n, 0), UTF_8))
                .toList());
    var out = new ByteArrayOutputStream();
    var command = new CommandLine(new HuntBenchmark(new PrintStream(out, true, UTF_8)));

    int status =
        command.execute(
            "--dir=" + folder, "--text=" + text, "--shape=DELETED", "--shards=9", "--millis=0");

    assertThat(out.toString(UTF_8)).containsPattern("\n0 of \\d{4} answers differ");
    assertThat(status).isZero();
  }
}
