package quillstone.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * The process of one node of a local cluster. Its settings and output lie beside its data folder.
 */
record NodeProcess(Path folder, ClusterFile.Entry entry) {
  /** Gives the node a session of its own, so that it outlives the terminal. */
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final long FULL_SIZE_HEAP_BYTES = 2L << 30;
  private static final Duration EXEC_PATIENCE = Duration.ofSeconds(2);

  Path settings() {
    return folder.resolve(entry.name() + ".properties");
  }

  Path log() {
    return folder.resolve(entry.name() + ".log");
  }

  /**
   * The process, unless it has ended or its pid has passed to another program. It may have been
   * started while the folder had another path.
   */
  Optional<ProcessHandle> running() {
    return ProcessHandle.of(entry.pid())
        .filter(
            process ->
                settingsOf(process)
                    .filter(given -> given.equals(settings()) || hasMovedHere(given))
                    .isPresent());
  }

  /** Whether it runs, and looks for its files where they no longer are. */
  boolean runsFromFormerPath() {
    return running()
        .flatMap(this::settingsOf)
        .filter(given -> !given.equals(settings()))
        .isPresent();
  }

  private Optional<Path> settingsOf(ProcessHandle process) {
    return infoOf(process).arguments().stream()
        .flatMap(a -> List.of(a).stream())
        .filter(argument -> argument.endsWith("/" + settings().getFileName()))
        .map(Path::of)
        .findFirst();
  }

  /** While a launcher turns into the next program, Linux shows a program with no command line. */
  private static ProcessHandle.Info infoOf(ProcessHandle process) {
    long endNanos = System.nanoTime() + EXEC_PATIENCE.toNanos();
    ProcessHandle.Info info = process.info();
    while (info.command().isPresent()
        && info.commandLine().isEmpty()
        && System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(100_000);
      info = process.info();
    }
    return info;
  }

  /** A node works in its cluster's folder, which tells a renamed folder from a copy. */
  private boolean hasMovedHere(Path formerSettings) {
    try {
      return Path.of("/proc/" + entry.pid() + "/cwd").toRealPath().equals(folder);
    } catch (IOException _) {
      // The folder was moved to another file system, or this system does not tell.
      return Files.notExists(formerSettings);
    }
  }

  Process launch(String heap, int processors, int nodes) throws IOException {
    var command = new ArrayList<String>();
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.addAll(
        List.of(launcherProperty("launcher"), "node", "--config", settings().toString()));
    var builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log().toFile()));
    var environment = builder.environment();
    environment.put("QUILLSTONE_LIB", launcherProperty("lib"));
    environment.put("QUILLSTONE_HEAP", heap);
    environment.merge(
        "QUILLSTONE_JAVA_OPTS",
        "-XX:ActiveProcessorCount="
            + processors
            + " -Dquillstone.nodesOnMachine="
            + nodes
            + touchedHeap(heap, nodes),
        (theirs, ours) -> ours + " " + theirs);
    return builder.start();
  }

  /**
   * Has a heap of the default size or more mapped in at the start, if the machine has ample memory.
   * A heap that grows under load pays for its page faults inside searches and collections.
   */
  private static String touchedHeap(String heap, int nodes) {
    long amount = Long.parseLong(heap.substring(0, heap.length() - 1));
    long bytes = amount << (heap.toLowerCase(Locale.ROOT).endsWith("g") ? 30 : 20);
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    boolean worthIt = bytes >= FULL_SIZE_HEAP_BYTES && bytes * nodes <= memory / 4;
    return worthIt ? " -Xms" + heap : " -XX:-AlwaysPreTouch";
  }

  private static String launcherProperty(String name) {
    return requireNonNull(
        System.getProperty("quillstone." + name), "start this program with bin/quillstone");
  }
}
