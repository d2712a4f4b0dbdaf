package quillstone.runner;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs one job on given cores, and leaves none of its processes behind. */
final class JobProcess {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final Job job;
  private final Path log;
  private final Usage usage;
  private final Consumer<String> printer;

  /** The job's {@code $TMPDIR}. It is kept only if the job fails. */
  private final Path folder;

  JobProcess(Job job, Path log, Usage usage, Consumer<String> printer) {
    this.job = job;
    this.log = log;
    this.usage = usage;
    this.printer = printer;
    this.folder = usage.folder();
  }

  Outcome run(List<Integer> cores, Duration limit, UsageMeter meter)
      throws IOException, InterruptedException {
    Files.createDirectories(folder);
    Files.createDirectories(log.getParent());
    Files.deleteIfExists(log);
    Process process = start(cores);
    meter.follow(process, usage);
    var watcher = new LogWatcher(log);
    if (!endsWithin(limit, process, watcher)) {
      note("It was stopped after " + limit.toSeconds() + " s.");
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    Tally tally = tallyAfter(process.waitFor());
    stopProcessesUsing(folder);
    if (tally.failed() == 0) {
      new ProcessBuilder("rm", "-rf", folder.toString()).inheritIO().start().waitFor();
    }
    var outcome = new Outcome(job, usage.soFar(), tally, log);
    printer.accept((outcome.failed() ? watcher.end() : "") + outcome);
    return outcome;
  }

  private boolean endsWithin(Duration limit, Process process, LogWatcher watcher)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + limit.toNanos();
    while (!process.waitFor(BETWEEN_LOOKS)) {
      watcher.newFailures().forEach(line -> printer.accept(job.name() + ": " + line));
      if (System.nanoTime() - endNanos > 0) {
        return false;
      }
    }
    return true;
  }

  static void stopProcessesUsing(Path folder) {
    ProcessHandle.allProcesses()
        .filter(process -> uses(process, folder))
        .forEach(ProcessHandle::destroyForcibly);
  }

  /** A node outlives the command that started it, but names its folder on its command line. */
  static boolean uses(ProcessHandle process, Path folder) {
    return process.info().commandLine().filter(line -> line.contains(folder + "/")).isPresent();
  }

  private Process start(List<Integer> cores) throws IOException {
    var command = new ArrayList<String>();
    if (CorePool.canPin()) {
      String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
      // Linux may share the cores among sessions. Each node has one, and would starve the tests.
      command.addAll(List.of("setsid", "taskset", "--cpu-list", list));
    }
    command.add(job.command().getFirst());
    if (job.isTestClass()) {
      command.add("-Djava.io.tmpdir=" + folder);
      command.add("-XX:ActiveProcessorCount=" + Math.min(job.needs().cores(), cores.size()));
    }
    command.addAll(job.command().subList(1, job.command().size()));
    var builder =
        new ProcessBuilder(command)
            .directory(job.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder.environment().put("TMPDIR", folder.toString());
    String options = String.join(" ", job.javaOptions());
    builder
        .environment()
        .merge("QUILLSTONE_JAVA_OPTS", options, (theirs, ours) -> ours + " " + theirs);
    return builder.start();
  }

  private Tally tallyAfter(int exitCode) throws IOException {
    Path counted = folder.resolve(Job.TALLY);
    if (exitCode == 0 && !job.isTestClass()) {
      return Tally.ONE_PASSED;
    }
    if (exitCode == 0 && Files.exists(counted)) {
      return Tally.parse(Files.readString(counted));
    }
    note("It ended early or failed, with exit code %d. Its files: %s".formatted(exitCode, folder));
    return Tally.ONE_FAILED;
  }

  private void note(String line) throws IOException {
    Files.writeString(log, line + "\n", CREATE, APPEND);
  }
}
