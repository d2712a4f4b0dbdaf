package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The benchmark fails unless our segments give Lucene's very scores and totals. */
class RankingBenchmarkTest {
  @TempDir Path folder;

  @Test
  void theStandardWorkloadScoresAsLuceneDoes() {
    assertAgreement("--docs=6000");
  }

  @Test
  void aClustersJobsAreSavedAndReplayed() {
    Path saved = folder.resolve("saved");
    var _ =
        run("--docs=3000", "--copysets=3", "--modes=CLUSTER", "--queries=99", "--save=" + saved);
    var out = new ByteArrayOutputStream();
    String build = System.getProperty("java.class.path") + "=" + saved;

    assertThat(
            new CommandLine(new BuildComparison(new PrintStream(out, true, UTF_8)))
                .execute("--warm-up=0", "--rounds=1", build))
        .isZero();
    assertThat(out.toString(UTF_8)).contains("~6 shards", "~9 shards", "~few shards");
  }

  @Test
  void realTextAndQueriesScoreAsLuceneDoes() {
    Path data = Path.of(System.getProperty("quillstone.home"), "../shared/data");
    assumeTrue(Files.isDirectory(data), "the sample of real text is absent");
    assertAgreement(
        "--text=" + data.resolve("executive-orders.ndjson.gz"),
        "--query-lines=" + data.resolve("queries-search-benchmark-game.txt"));
  }

  @Test
  void theFloorOfAnArchiveLeavesOutOnlyLowerScores() {
    String report =
        run("--docs=4000", "--archive=400000", "--pilot-rank=3", "--rounds=1", "--queries=300");

    assertThat(report).contains("with every score equal", "with the floor and the pilot");
  }

  @Test
  void buildsAreComparedOnSavedSearchesAndMustAgree() {
    for (int docs : new int[] {1000, 1100}) {
      var _ =
          run(
              "--docs=" + docs,
              "--queries=40",
              "--long",
              "--save=" + folder.resolve("saved-" + docs));
    }
    String build = System.getProperty("java.class.path") + "=" + folder.resolve("saved-");
    var out = new ByteArrayOutputStream();
    var printed = new PrintStream(out, true, UTF_8);

    assertThat(
            new CommandLine(new BuildComparison(printed))
                .execute("--warm-up=0", "--rounds=1", build + 1000))
        .isZero();
    assertThat(new CommandLine(new BuildComparison(printed)).execute(build + 1000, build + 1100))
        .isOne();
    assertThat(out.toString(UTF_8)).containsSubsequence("~~all", "The builds differ");
  }

  private void assertAgreement(String... corpus) {
    var arguments = new ArrayList<>(List.of(corpus));
    arguments.addAll(List.of("--queries=400", "--modes=TOP,FLOOR,COUNT,HEDGE"));

    assertThat(run(arguments.toArray(String[]::new)))
        .contains("TOP, with every score equal", "COUNT, with every score equal");
  }

  private String run(String... options) {
    var arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--dir=" + folder, "--shards=9", "--buffered=100"));
    var out = new ByteArrayOutputStream();
    var command = new CommandLine(new RankingBenchmark(new PrintStream(out, true, UTF_8)));

    assertThat(command.execute(arguments.toArray(String[]::new))).isZero();
    return out.toString(UTF_8);
  }
}
