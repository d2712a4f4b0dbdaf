package quillstone.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobSchedulerTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Needs SHARING = new Needs(2, 1, Set.of());

  @TempDir Path folder;
  private final List<String> printed = new CopyOnWriteArrayList<>();

  /** No build runs these classes by themselves. */
  static class Mixed {
    @Test
    void passes() {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void passesOnce(int number) {
      assertThat(number).isOne();
    }

    @Test
    void aborts() {
      abort();
    }

    @Test
    @Disabled
    void disabled() {}
  }

  static class BrokenSetUp {
    @BeforeAll
    static void setUp() {
      assertThat(List.of()).as("the nodes").isNotEmpty();
    }

    @Test
    void neverRuns() {}
  }

  static class Exits {
    @Test
    @SuppressWarnings("SystemExitOutsideMain")
    void exits() {
      System.exit(0);
    }
  }

  @Test
  void aFailureStopsNoOtherJobAndTheLongestStartsFirst() throws Exception {
    List<Outcome> outcomes = run(PATIENCE, script("short", 1, "true"), script("long", 9, "exit 3"));

    assertThat(outcomes).extracting(Outcome::name).containsExactly("long", "short");
    assertThat(outcomes)
        .extracting(Outcome::tally)
        .containsExactly(Tally.ONE_FAILED, Tally.ONE_PASSED);
  }

  @Test
  void aJobWithADeadlineStartsOnceTheOthersHaveEnded() throws Exception {
    var needs = new Needs(2, 1, Set.of(Needs.Mark.ALONE));
    var alone =
        new Job(
            "alone",
            needs,
            new Cost(9, 1, 1),
            folder,
            List.of("test", "-e", "ended"),
            List.of(),
            false);

    assertThat(run(PATIENCE, alone, script("shares", 1, "sleep 1; touch ended")))
        .extracting(Outcome::tally)
        .containsExactly(Tally.ONE_PASSED, Tally.ONE_PASSED);
  }

  @Test
  void aFailedTestIsPrintedWhileItsJobStillRuns() throws Exception {
    run(Duration.ofSeconds(3), script("goes-on", 1, "echo FAILED first; exec sleep 600"));

    assertThat(printed.getFirst()).isEqualTo("goes-on: FAILED first");
  }

  @Test
  void theTimeOfAProcessThatOutlivesItsParentCounts() throws Exception {
    assumeTrue(CorePool.canPin());
    String orphan =
        "(bash -c 'until (( $(cut -d\" \" -f14 /proc/$$/stat) > 50 )); do"
            + " for ((i = 0; i < 9999; i++)); do :; done; done; sleep 2; touch $0' $TMPDIR/done &);"
            + " until [[ -e $TMPDIR/done ]]; do sleep 0.1; done";

    assertThat(run(PATIENCE, script("leaves", 1, orphan)).getFirst().cost().cpuSeconds())
        .isGreaterThan(0.5);
  }

  @Test
  void thePartsOfAClassRunEachTestOnce() throws Exception {
    Job[] parts =
        IntStream.range(0, 3)
            .mapToObj(part -> tests(Mixed.class, "*", part, 3))
            .toArray(Job[]::new);

    assertThat(run(PATIENCE, parts).stream().map(Outcome::tally).reduce(Tally::plus))
        .hasValue(new Tally(2, 2, 2));
  }

  @Test
  void aClassFailsIfItsTestsNeverRan() throws Exception {
    List<Outcome> outcomes =
        run(
            PATIENCE,
            tests(BrokenSetUp.class, "*", 0, 1),
            tests(Exits.class, "*", 0, 1),
            tests(Mixed.class, "misspelt*", 0, 1));

    assertThat(outcomes).extracting(Outcome::tally).hasSize(3).containsOnly(Tally.ONE_FAILED);
  }

  @Test
  void aMisspeltMethodIsNotHiddenByAnotherPattern() throws Exception {
    assertThat(run(PATIENCE, tests(Mixed.class, "misspelt,*", 0, 1)).getFirst().tally())
        .isEqualTo(new Tally(2, 2, 2).plus(Tally.ONE_FAILED));
  }

  @Test
  void aJobThatHangsFails() throws Exception {
    Outcome outcome = run(Duration.ofMillis(1), script("hangs", 1, "exec sleep 600")).getFirst();

    assertThat(outcome.failed()).isTrue();
    assertThat(outcome.log()).content().contains("It was stopped");
  }

  @Test
  void aProcessThatAJobLeftIsStopped() throws Exception {
    String leave =
        "touch $TMPDIR/log; tail -f $TMPDIR/log & echo $! > pid;"
            + " until ps -o args= $! | grep -q ^tail; do sleep 0.01; done";

    assertThat(run(PATIENCE, script("leaves", 1, leave)).getFirst().failed()).isFalse();

    var left = ProcessHandle.of(Long.parseLong(Files.readString(folder.resolve("pid")).strip()));
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (left.flatMap(process -> process.info().command()).isPresent()) {
      assertThat(endNanos - System.nanoTime()).as("time left for its end").isPositive();
      TimeUnit.MILLISECONDS.sleep(10);
    }
  }

  @Test
  void noTwoJobsWithDeadlinesShareACore() {
    var pool = new CorePool(CorePool.parse("0-3,8,10-11"));

    List<Integer> first = pool.take(4);
    assertThat(first).containsExactly(0, 1, 2, 3);
    List<Integer> second = pool.take(2);
    assertThat(second).as("with the odd one").containsExactly(8, 10, 11);
    pool.giveBack(first);
    pool.giveBack(second);
    assertThat(pool.take(32)).hasSize(7);
  }

  private List<Outcome> run(Duration limit, Job... jobs) throws Exception {
    return new JobScheduler(
            CorePool.ofThisMachine(),
            folder.resolve("logs"),
            folder.resolve("scratch"),
            limit,
            printed::add)
        .run(List.of(jobs));
  }

  private Job script(String name, int seconds, String script) {
    return new Job(
        name,
        SHARING,
        new Cost(seconds, 1, 1),
        folder,
        List.of("bash", "-c", script),
        List.of(),
        false);
  }

  private Job tests(Class<?> type, String methods, int part, int parts) {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            TestClassMain.class.getName(),
            type.getName(),
            methods,
            Integer.toString(part),
            Integer.toString(parts));
    return new Job(
        type.getSimpleName() + part, SHARING, new Cost(1, 1, 1), folder, command, List.of(), true);
  }
}
