package quillstone.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  private static final int LINES_OF_A_FAILURE = 80;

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
    var build = new Build(home, selection);
    Tally total = build.compile() ? run(build.jobs(), home) : Tally.ONE_FAILED;
    System.out.println(
        "It took " + Duration.ofNanos(System.nanoTime() - start).toSeconds() + " s.");
    System.out.println(total);
    System.exit(total.failed() == 0 ? 0 : 1);
  }

  private static Tally run(List<Job> jobs, Path home)
      throws IOException, InterruptedException, ExecutionException {
    Path logs = home.resolve("target/test-logs");
    // Short, because Chromium's sockets go here, and a socket's path has at most 107 bytes.
    Path scratch = Files.createTempDirectory("qs");
    // Some tests act as other users, and are skipped if those cannot reach their files.
    Files.setPosixFilePermissions(scratch, PosixFilePermissions.fromString("rwx--x--x"));
    CorePool pool = CorePool.ofThisMachine();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAll(pool, scratch)));
    System.out.printf(
        "%d jobs on %d cores. Their output is in %s.%n", jobs.size(), pool.size(), logs);
    List<Outcome> outcomes =
        new JobScheduler(pool, logs, scratch, JOB_LIMIT).run(jobs, System.out::println);
    Files.write(
        logs.resolve("times.txt"),
        outcomes.stream()
            .sorted(Comparator.comparing(Outcome::time).reversed())
            .map(Outcome::toString)
            .toList());
    List<Outcome> failures = outcomes.stream().filter(Outcome::failed).toList();
    for (Outcome failure : failures) {
      System.out.printf("%n=== The end of %s%n", failure.log());
      List<String> lines = new String(Files.readAllBytes(failure.log()), UTF_8).lines().toList();
      lines.stream()
          .skip(Math.max(0, lines.size() - LINES_OF_A_FAILURE))
          .forEach(System.out::println);
    }
    failures.forEach(System.out::println);
    return outcomes.stream().map(Outcome::tally).reduce(Tally.NONE, Tally::plus);
  }

  private static void stopAll(CorePool pool, Path scratch) {
    pool.close();
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    JobProcess.stopProcessesUsing(scratch);
    var _ = scratch.toFile().delete(); // It stays if a job has left its files.
  }
}
