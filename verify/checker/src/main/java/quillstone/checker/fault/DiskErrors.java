package quillstone.checker.fault;

import static java.util.function.Predicate.not;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Has {@code strace} fail some system calls on every node at once, as shared storage does. */
record DiskErrors(LocalCluster cluster, Strikes strikes, Consumer<String> out) {
  /** Long enough for every node to flush, and shorter than it takes to be called a bad sector. */
  private static final Duration SPELL = Duration.ofSeconds(20);

  /**
   * @param onlyData whether to spare sockets, the JDK's own files, and files that are made later
   */
  void run(String calls, boolean onlyData) throws IOException, InterruptedException {
    strikes.announce(cluster.all());
    Path traces = cluster.newFolder("strace");
    var tracers = new ArrayList<Process>();
    try {
      for (String name : cluster.all()) {
        tracers.add(cluster.shell().start(tracer(name, calls, onlyData, traces.resolve(name))));
      }
      Thread.sleep(SPELL);
    } finally {
      tracers.forEach(Process::destroy);
    }
    for (Process tracer : tracers) {
      tracer.waitFor();
    }
    long failed = 0;
    for (String name : cluster.all()) {
      try (var lines = Files.lines(traces.resolve(name))) {
        failed += lines.filter(line -> line.endsWith("(INJECTED)")).count();
      }
    }
    if (failed == 0) {
      throw new IOException("strace failed no call of " + calls + ". See " + cluster.shell().log());
    }
    // A node may stop on an error, and its supervisor would start it again.
    List<String> stopped = cluster.all().stream().filter(not(cluster::isRunning)).toList();
    out.accept("  failed %,d calls, and %d nodes stopped".formatted(failed, stopped.size()));
    cluster.start(stopped);
  }

  private List<String> tracer(String name, String calls, boolean onlyData, Path trace) {
    var words =
        new ArrayList<>(
            List.of(
                "strace",
                "--follow-forks",
                "--quiet=attach",
                "--attach=" + cluster.node(name).pid(),
                "--output=" + trace,
                "--signal=none",
                "--trace=" + calls,
                "--inject=" + calls + ":error=EIO"));
    if (onlyData) {
      filesIn(new File(cluster.node(name).data()))
          .forEach(file -> words.add("--trace-path=" + file));
    }
    return words;
  }

  /** Unlike {@link Files#walk}, this bears files that vanish meanwhile. */
  private static Stream<File> filesIn(File folder) {
    File[] files = folder.listFiles();
    return files == null ? Stream.of(folder) : Stream.of(files).flatMap(DiskErrors::filesIn);
  }
}
