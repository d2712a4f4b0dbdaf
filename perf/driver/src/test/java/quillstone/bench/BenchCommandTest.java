package quillstone.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import quillstone.bench.FakeServer.Flaw;
import quillstone.bench.check.LedgerFile;
import quillstone.bench.check.Violation;
import quillstone.bench.report.Outcome;
import quillstone.bench.report.Report;
import quillstone.bench.report.Second;
import quillstone.bench.report.Step;

/** Runs the command as a user would, against a server that can be made to lie. */
class BenchCommandTest {
  private static final String SHORT_RUN =
      "run --rate 150 --writes 100 --warm-up 0s --duration 1s --audit 20";

  /** A driver takes under one. A start by the clock has no state to wait for. */
  private static final int SECONDS_TO_GET_READY = 20;

  private record Result(int exitCode, String output) {
    String headline() {
      return output.lines().toList().getLast();
    }
  }

  @TempDir private Path dir;
  private FakeServer server;

  @BeforeEach
  void load() throws IOException {
    server = new FakeServer();
    assertThat(drive("load --docs 300 --batch 70").headline()).startsWith("loaded ");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void anHonestServerPassesEveryCheckInOneRunAfterAnother() throws IOException {
    for (int run = 0; run < 2; run++) {
      Result result = drive(SHORT_RUN);

      assertThat(result.exitCode()).as(result.output()).isZero();
      assertThat(report().findings().violations()).isEmpty();
      assertThat(report().findings().answers()).isGreaterThan(100);
      assertThat(report().findings().auditedAtRest()).isEqualTo(20);
      assertThat(result.headline()).contains("300 standard documents, 2 shards, 1 nodes");
    }
  }

  @Test
  void measuredSearchesHaveTheClustersOwnDeadline() throws IOException {
    server.searchTargets.clear();

    drive("run --rate 50 --warm-up 0s --duration 1s --audit 0");

    // The first asks the cluster what it is.
    assertThat(server.searchTargets.stream().skip(1)).containsOnly("/archive/_search");
  }

  @ParameterizedTest
  @CsvSource({
    "IGNORES_TAKEDOWNS, TAKEN_DOWN_HIT",
    "IGNORES_DELETES, DELETED_HIT",
    "KEEPS_OLD_VERSIONS, SUPERSEDED_HIT",
    "LOSES_PUTS, NOT_EXACT",
    "WRITES_WHAT_IT_REFUSES, UNWRITTEN_HIT",
    "WRONG_TITLES, WRONG_TITLE",
    "WORST_FIRST, WRONG_ORDER",
    "HIDES_A_MISSING_SHARD, WRONG_COVERAGE",
    "DROPS_THE_BEST_HIT, NOT_EXACT"
  })
  void aLieVoidsTheRun(Flaw flaw, Violation.Kind expected) throws IOException {
    server.flaw = flaw;

    Result result = drive(SHORT_RUN);

    assertThat(report().findings().violations()).containsKey(expected);
    assertThat(report().goodput()).isZero();
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.headline()).startsWith("VOID");
  }

  @Test
  void everyPageIsCheckedWithoutAnAudit() throws IOException {
    String pages = "run --mix pages --rate 50 --writes 100 --warm-up 0s --duration 1s --audit ";
    Result honest = drive(pages + 20);
    assertThat(honest.exitCode()).as(honest.output()).isZero();
    assertThat(honest.output()).contains("newest_first");

    server.flaw = Flaw.COUNTS_ONE_TOO_MANY;
    drive(pages + 0);

    assertThat(report().findings().violations()).containsOnlyKeys(Violation.Kind.WRONG_COUNT);
  }

  @Test
  void aLostPutIsCaughtWithoutAnAudit() throws IOException {
    server.flaw = Flaw.LOSES_PUTS;

    drive("run --rate 150 --writes 100 --warm-up 0s --duration 1s --audit 0");

    assertThat(report().findings().violations())
        .containsOnlyKeys(Violation.Kind.NEW_VERSION_NOT_FOUND);
  }

  @Test
  void aPartialAnswerIsAMissButNoLie() throws IOException {
    server.flaw = Flaw.ADMITS_A_MISSING_SHARD;

    Result result = drive(SHORT_RUN);

    Step step = report().steps().getFirst();
    assertThat(step.queries().count(Outcome.PARTIAL)).isEqualTo(step.queries().count());
    assertThat(step.series().getFirst().leastCoverage()).isEqualTo(0.5);
    assertThat(result.exitCode()).isZero();
    assertThat(result.headline()).startsWith("missed 150.0 queries/s, 0.000% good");
  }

  @Test
  void openSearchsStaleHitsAreCountedButNotHeldAgainstIt() throws IOException {
    server.flaw = Flaw.IGNORES_DELETES;
    server.posesAsOpenSearch = true;

    Result result = drive(SHORT_RUN);

    assertThat(report().findings().violations()).containsKey(Violation.Kind.DELETED_HIT);
    assertThat(report().steps().getFirst().queries().count(Outcome.WRONG)).isZero();
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void aLedgerThatIsInUseIsRefused() throws IOException {
    try (var _ = LedgerFile.lock(dir.resolve("0.ledger"))) {
      assertThat(drive(SHORT_RUN).output()).contains("another driver is using");
      assertThat(drive("load --docs 300 --resume 300").output())
          .contains("another driver is using");
    }
    assertThat(drive(SHORT_RUN).exitCode()).isZero();
  }

  @Test
  void twoDriversShareARunAndTheirLedgersMakeOneAudit() throws IOException {
    long start = Instant.now().getEpochSecond() + SECONDS_TO_GET_READY;
    String run = SHORT_RUN + " --docs 300 --url " + server.url() + " --start-at " + start;
    var first = CompletableFuture.supplyAsync(() -> bench(run + files(1) + " --driver 1/2"));
    Result second = bench(run + files(2) + " --driver 2/2");
    assertThat(first.join().exitCode()).as(first.join().output()).isZero();
    assertThat(second.exitCode()).as(second.output()).isZero();

    Result merged = bench("merge " + dir.resolve("1.json") + " " + dir.resolve("2.json"));
    String audit = "audit --url " + server.url() + " " + dir.resolve("1.ledger");

    assertThat(merged.headline()).contains(" 150.0 queries/s", "drivers [1, 2] of 2");
    assertThat(bench(audit).output()).contains("give the ledger of each driver");
    assertThat(bench(audit + " " + dir.resolve("2.ledger")).headline()).startsWith("exact 100");
  }

  @Test
  void withOneWriterTheFirstDriverAuditsAndTheOthersOnlyAsk() throws IOException {
    long start = Instant.now().getEpochSecond() + SECONDS_TO_GET_READY;
    String run = SHORT_RUN + " --one-writer --docs 300 --url " + server.url();
    String timed = run + " --start-at " + start;
    var first = CompletableFuture.supplyAsync(() -> bench(timed + files(1) + " --driver 1/2"));
    Result second = bench(timed + files(2) + " --driver 2/2");

    assertThat(first.join().exitCode()).as(first.join().output()).isZero();
    assertThat(second.exitCode()).as(second.output()).isZero();
    Report writer = Report.read(dir.resolve("1.json"));
    Step reader = Report.read(dir.resolve("2.json")).steps().getFirst();
    assertThat(writer.findings().auditedAtRest()).isEqualTo(20);
    assertThat(writer.steps().getFirst().writes().count()).isPositive();
    assertThat(reader.queries().count()).isPositive();
    assertThat(reader.writes().count()).isZero();
  }

  @Test
  void goodputIsARateThatWasHeldAndNotOneThatWasOnlyTried() throws IOException {
    Result result =
        drive("goodput --from 20 --warm-up 0s --duration 500ms --hold 1s --budget 0s --audit 5");

    assertThat(result.output()).contains("step 1");
    assertThat(report().steps().stream().filter(Step::met))
        .singleElement()
        .matches(step -> step.name().startsWith("hold") && step.seconds() == 1);
  }

  @Test
  void anInterruptedLoadGoesOnAndLeavesNoDocumentOut() {
    assertThat(drive("load --docs 500 --batch 30 --resume 280").headline())
        .startsWith("loaded the rest");

    assertThat(drive("audit --mix pages").headline()).startsWith("exact 100 answers");
  }

  @Test
  void aLateDriverJoinsDuringTheWarmUpButNotAfter() {
    String late = "run --rate 20 --duration 1s --audit 0 --start-at ";
    long start = Instant.now().getEpochSecond() - 20;

    assertThat(drive(late + start + " --warm-up 10s").output()).contains("the warm-up is over");
    long over = Instant.now().getEpochSecond() + SECONDS_TO_GET_READY;
    assertThat(drive(late + start + " --warm-up " + (over - start) + "s").exitCode()).isZero();
  }

  @Test
  void aFaultIsInjectedShownInTheSeriesAndCleared() throws IOException {
    drive("run --rate 50 --warm-up 0s --duration 2s --audit 0 --fault slow-shards");

    Second first = report().steps().getFirst().series().getFirst();
    assertThat(first.faults()).containsExactly("slow shards for 2000 ms");
    assertThat(server.faultRequests)
        .containsExactly(
            "POST{\"kind\":\"slow_shards\",\"share\":0.01,\"delay_ms\":1000,\"ms\":2000}",
            "DELETE");
  }

  @Test
  void mistakesAreRefusedInPlainWords() throws IOException {
    assertThat(drive("load --docs 300").output()).contains("the collection is not empty");
    assertThat(drive(SHORT_RUN + " --docs 5").output()).contains("is for another corpus");
    assertThat(drive(SHORT_RUN + " --fault rack").output()).contains("give --dir");
    Files.writeString(dir.resolve("0.ledger"), "{\"version\":2}\n");
    assertThat(drive(SHORT_RUN).output()).contains("is not a ledger of version 1");
  }

  private Report report() throws IOException {
    return Report.read(dir.resolve("0.json"));
  }

  private Result drive(String arguments) {
    return bench(arguments + " --url " + server.url() + files(0));
  }

  private String files(int name) {
    return " --ledger " + dir.resolve(name + ".ledger") + " --json " + dir.resolve(name + ".json");
  }

  private static Result bench(String arguments) {
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    var command = new CommandLine(new BenchCommand()).setOut(out).setErr(out);
    return new Result(command.execute(arguments.split(" ", -1)), text.toString());
  }
}
