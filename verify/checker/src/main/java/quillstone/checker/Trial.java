package quillstone.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.checker.fault.Status;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Header;
import quillstone.checker.history.Event.Phase;
import quillstone.checker.history.HistoryFile;
import quillstone.checker.history.Receipt;
import quillstone.checker.history.Recorder;
import quillstone.checker.history.Search;
import quillstone.checker.judge.Judge;
import quillstone.checker.load.Clients;
import quillstone.checker.load.Endpoint;
import quillstone.checker.load.Mix;
import quillstone.checker.load.Remains;
import quillstone.checker.load.Sweep;
import quillstone.checker.load.Workload;

/** One run and its options: fill the cluster, load it while it is harmed, heal it, read it all. */
final class Trial {
  @Option(names = "--seconds", description = "How long the load and the faults go on.")
  int seconds = 900;

  @Option(names = "--rate", description = "Searches a second, with 24 writes and 10 GETs per 100.")
  int rate = 2000;

  @Option(names = "--keys", description = "How many documents, rounded up to a multiple of 64.")
  int keys = 65_536;

  @Option(names = "--seed", description = "Chooses the requests, the faults and their victims.")
  long seed = 1;

  @Option(names = "--dir", description = "A new folder for the run. Default: a temporary one.")
  private @Nullable Path dir;

  /**
   * Checks the promises about lineages. It is off since it leaves hidden shards in the cluster for
   * good. Turn it on for one that will be thrown away. See journal/checking-lineages.md.
   */
  @Option(names = "--lineages", description = "Also create and delete indices, and move aliases.")
  boolean lineages;

  /**
   * Checks swaps, filtered aliases, exports, changes by query and signatures. It is off for the
   * same reason, and for the same clusters. See journal/promises-checked.md.
   */
  @Option(names = "--reindex", description = "Also replace the index behind an alias in use.")
  boolean reindex;

  @Option(names = "--totals", description = "Let plain searches count hits, most by the default.")
  boolean totals;

  /** Whatever is done to the cluster under load. */
  interface Harm {
    void run(Workload workload, Consumer<Event> history)
        throws IOException, InterruptedException, StuckException;
  }

  /**
   * The cluster under trial.
   *
   * @param folders its nodes' data, or none if that is out of reach
   */
  record Subject(
      String collection,
      Supplier<List<Endpoint>> coordinators,
      Supplier<List<Path>> folders,
      Supplier<List<Path>> logs) {
    boolean isLocal() {
      return !folders.get().isEmpty();
    }
  }

  Path createDir() throws IOException {
    return dir == null
        ? Files.createTempDirectory("quillstone-check")
        : Files.createDirectory(dir.toAbsolutePath());
  }

  /** Returns whether every promise was kept. */
  boolean run(Path workDir, Subject subject, Harm harm) throws IOException, InterruptedException {
    Path file = workDir.resolve("history.ndjson.gz");
    System.out.println("Seed " + seed + ". The history goes to " + file);
    var judge = new Judge(System.out::println);
    try (var onDisk = new HistoryFile(file);
        var history = new Recorder(List.of(onDisk, judge))) {
      try {
        record(subject, harm, history);
      } catch (StuckException e) {
        history.accept(new Event.Stuck(String.valueOf(e.getMessage())));
      }
      history.accept(Phase.of("end"));
    }
    return judge.conclude();
  }

  private void record(Subject subject, Harm harm, Consumer<Event> history)
      throws IOException, InterruptedException, StuckException {
    var status = new Status(subject.coordinators());
    status.awaitHealthy();
    // Runs that start in the same second differ by their seeds.
    long unique =
        System.currentTimeMillis() / 1000 * Character.MAX_RADIX
            + Math.floorMod(seed, Character.MAX_RADIX);
    String tag = "q" + Long.toString(unique, Character.MAX_RADIX);
    int allKeys = Math.ceilDiv(keys, Search.WIDE) * Search.WIDE;
    history.accept(
        new Header(
            Header.FORMAT, tag, allKeys, status.placement().size(), seed, subject.isLocal()));
    var clients = new Clients(subject.collection(), tag, history);
    var mix = new Mix(seed, allKeys, totals);
    var sweep = new Sweep(clients, mix, subject.coordinators(), history);

    history.accept(Phase.of("filling"));
    sweep.putAll();
    sweep.searchAll();

    var workload = new Workload(clients, mix, subject.coordinators(), rate);
    try (workload) {
      if (lineages) {
        workload.changeIndices();
      }
      if (reindex) {
        workload.reindex(seed);
      }
      harm.run(workload, history);
    }
    System.out.println(workload.summary());

    history.accept(Phase.of("reading all"));
    status.awaitHealthy();
    // Searches go first, since a GET repairs what it finds wanting.
    sweep.searchAll();
    sweep.getAll();
    sweep.putAll();
    sweep.takeDownSome();
    sweep.searchAll();
    sweep.listTakedownsUntil("whole", _ -> true);

    if (subject.isLocal()) {
      // The newest takedowns wait for a pass on each replica, which also clears restored disks.
      sweep.listTakedownsUntil("all erased", Receipt::erased);
      var remains = new Remains(allKeys);
      var found = new BitSet();
      for (Path folder : subject.folders().get()) {
        found.or(remains.search(folder, history));
      }
      for (Path log : subject.logs().get()) {
        Remains.searchLog(log, tag, history);
      }
      System.out.printf("The text of %,d of %,d keys is on disk.%n", found.cardinality(), allKeys);
    }
  }
}
