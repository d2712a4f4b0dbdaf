package quillstone.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** The {@code bin/test} command. It starts at the top of the checkout. */
final class Runner {
  /** Several times what the longest job takes on two cores. */
  private static final Duration JOB_LIMIT = Duration.ofMinutes(30);

  /** What 32 cores get through in 13 minutes, less two for the build and the real deadlines. */
  private static final int BUDGET_CPU_SECONDS = 19_500;

  private Runner() {}

  static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    long start = System.nanoTime();
    Path home = Path.of("").toAbsolutePath();
    Selection selection;
    try {
      selection = Selection.parse(List.of(arguments), TestClass.allIn(home));
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      System.err.println("Usage: bin/test [MODULE | CLASS | CLASS#METHOD | -JVM_OPTION]...");
      System.exit(2);
      return;
    }
    Tally total = new Build(home, selection).compile() ? run(selection, home) : Tally.ONE_FAILED;
    System.out.println(
        "It took " + Duration.ofNanos(System.nanoTime() - start).toSeconds() + " s.");
    System.out.println(total);
    System.exit(total.failed() == 0 ? 0 : 1);
  }

  private static Tally run(Selection selection, Path home)
      throws IOException, InterruptedException, ExecutionException {
    Path tables = home.resolve(Build.RUNNER);
    var needs = new NeedsTable(Files.readAllLines(tables.resolve("needs.txt")));
    var costs = new CostTable(Files.readAllLines(tables.resolve("costs.txt")));
    List<Job> jobs = new JobPlanner(home, selection, needs, costs).jobs();
    Path logs = home.resolve("target/test-logs");
    // Short, because Chromium's sockets go here, and a socket's path has at most 107 bytes.
    Path scratch = Files.createTempDirectory("qs");
    // Some tests act as other users, and are skipped if those cannot reach their files.
    Files.setPosixFilePermissions(scratch, PosixFilePermissions.fromString("rwx--x--x"));
    CorePool pool = CorePool.ofThisMachine();
    var scheduler = new JobScheduler(pool, logs, scratch, JOB_LIMIT, System.out::println);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAll(scheduler, scratch)));
    System.out.printf(
        "%d jobs on %d cores. Their output is in %s.%n", jobs.size(), pool.all().size(), logs);
    List<Outcome> outcomes = scheduler.run(jobs);
    Files.write(logs.resolve("costs.txt"), CostTable.linesOf(outcomes));
    Files.write(
        logs.resolve("times.txt"),
        outcomes.stream()
            .sorted(Comparator.comparingDouble((Outcome one) -> one.cost().cpuSeconds()).reversed())
            .map(Outcome::toString)
            .toList());
    outcomes.stream().filter(Outcome::failed).forEach(System.out::println);
    double used = outcomes.stream().mapToDouble(one -> one.cost().cpuSeconds()).sum();
    System.out.printf(
        "The jobs used %.0f s of CPU. The budget of a whole run is %d s%s%n",
        used,
        BUDGET_CPU_SECONDS,
        used > BUDGET_CPU_SECONDS ? ", so make the first jobs in times.txt cheaper." : ".");
    return outcomes.stream().map(Outcome::tally).reduce(Tally.NONE, Tally::plus);
  }

  private static void stopAll(JobScheduler scheduler, Path scratch) {
    scheduler.close();
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    JobProcess.stopProcessesUsing(scratch);
    var _ = scratch.toFile().delete(); // It stays if a job has left its files.
  }
}
