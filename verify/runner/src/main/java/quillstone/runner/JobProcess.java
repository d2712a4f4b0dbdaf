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
import java.util.stream.Collectors;

/** Runs one job on given cores, and leaves none of its processes behind. */
final class JobProcess {
  private final Job job;
  private final Path log;

  /** The job's {@code $TMPDIR}. It is kept only if the job fails. */
  private final Path folder;

  JobProcess(Job job, Path log, Path folder) {
    this.job = job;
    this.log = log;
    this.folder = folder;
  }

  Outcome run(List<Integer> cores, Duration limit) throws IOException, InterruptedException {
    long start = System.nanoTime();
    Files.createDirectories(folder);
    Files.createDirectories(log.getParent());
    Files.deleteIfExists(log);
    Process process = start(cores);
    if (!process.waitFor(limit)) {
      note("It was stopped after " + limit.toSeconds() + " s.");
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    Tally tally = tallyAfter(process.waitFor());
    stopProcessesUsing(folder);
    if (tally.failed() == 0) {
      new ProcessBuilder("rm", "-rf", folder.toString()).inheritIO().start().waitFor();
    }
    Duration time = Duration.ofNanos(System.nanoTime() - start);
    return new Outcome(job.name(), cores.size(), time, tally, log);
  }

  /** A node outlives the command that started it, but names its folder on its command line. */
  static void stopProcessesUsing(Path folder) {
    ProcessHandle.allProcesses()
        .filter(
            process ->
                process
                    .info()
                    .commandLine()
                    .filter(line -> line.contains(folder + "/"))
                    .isPresent())
        .forEach(ProcessHandle::destroyForcibly);
  }

  private Process start(List<Integer> cores) throws IOException {
    var command = new ArrayList<String>();
    if (CorePool.canPin()) {
      String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
      command.addAll(List.of("taskset", "--cpu-list", list));
    }
    command.add(job.command().getFirst());
    if (job.isTestClass()) {
      command.add("-Djava.io.tmpdir=" + folder);
    }
    command.addAll(job.command().subList(1, job.command().size()));
    var builder =
        new ProcessBuilder(command)
            .directory(job.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder.environment().put("TMPDIR", folder.toString());
    // Each cluster would otherwise map in its heaps as if the machine's memory were all its own.
    String options =
        "-XX:-AlwaysPreTouch" + (job.cost().quickCompiler() ? " -XX:TieredStopAtLevel=1" : "");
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
