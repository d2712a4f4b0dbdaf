package quillstone.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import quillstone.checker.fault.Fault;
import quillstone.checker.fault.LocalCluster;
import quillstone.checker.fault.Nemesis;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Phase;
import quillstone.checker.history.HistoryFile;
import quillstone.checker.judge.Judge;
import quillstone.checker.load.Endpoint;
import quillstone.checker.load.Workload.Pressure;

/** The command line. */
@Command(
    name = "check-promises",
    description = "Checks a cluster against its promises, and exits with 3 if it broke one.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Checker {
  private static final int BROKEN = 3;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Checker()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Command(description = "Starts a cluster on this machine, and harms it under load.")
  int local(
      @Mixin Trial trial,
      @Option(names = "--nodes", defaultValue = "6") int nodes,
      @Option(names = "--shards", defaultValue = "60") int shards,
      @Option(names = "--port", description = "The first port. 0 finds free ones.") int port,
      @Option(names = "--heap", defaultValue = "1g") String heap,
      @Option(
              names = "--relays",
              description = "How many nodes are relays too. With any, searches also send a pilot.")
          int relays,
      @Option(names = "--faults", split = ",", description = "Some of: ${COMPLETION-CANDIDATES}.")
          @Nullable List<Fault> faults,
      @Option(names = "--each-fault", description = "Go on past --seconds until each has run.")
          boolean eachFault,
      @Option(names = "--busy-cores", description = "Skip PLANNED_WORK, which judges real time.")
          boolean busyCores,
      @Option(names = "--launcher", defaultValue = "${sys:quillstone.launcher}") Path launcher)
      throws IOException, InterruptedException {
    Path dir = trial.createDir();
    try (var cluster = new LocalCluster(launcher, dir, port)) {
      cluster.up(nodes, shards, heap, LocalCluster.relayOptions(relays));
      Trial.Harm harm =
          (workload, history) ->
              new Nemesis(
                      cluster,
                      workload,
                      busyCores ? unplanned(history) : history,
                      System.out::println,
                      trial.seed)
                  .run(
                      faults == null ? List.of(Fault.values()) : faults,
                      Duration.ofSeconds(trial.seconds),
                      eachFault);
      var subject =
          new Trial.Subject("archive", cluster::coordinators, cluster::folders, cluster::logs);
      return trial.run(dir, subject, harm) ? 0 : BROKEN;
    }
  }

  private static Consumer<Event> unplanned(Consumer<Event> history) {
    return event -> history.accept(event instanceof Phase phase ? phase.unplanned() : event);
  }

  @Command(description = "Loads a running cluster, which something else harms and then heals.")
  int remote(
      @Mixin Trial trial,
      @Option(names = "--url", split = ",", required = true) List<String> urls,
      @Option(names = "--collection", defaultValue = "archive") String collection,
      @Option(
              names = "--overload",
              description = "End with a flood of costly searches, and a surge.")
          boolean overload)
      throws IOException, InterruptedException {
    Path dir = trial.createDir();
    List<Endpoint> coordinators = urls.stream().map(Endpoint::new).toList();
    Trial.Harm harm =
        (workload, history) -> {
          Instant end = Instant.now().plusSeconds(trial.seconds);
          while (Instant.now().isBefore(end) && !Files.exists(dir.resolve("stop"))) {
            history.accept(Phase.of("under load"));
            Thread.sleep(5000);
          }
          if (overload) {
            history.accept(Phase.of("costly searches"));
            workload.overload(Pressure.COSTLY_SEARCHES);
            history.accept(Phase.of("surge"));
            workload.overload(Pressure.SURGE);
          }
        };
    var subject = new Trial.Subject(collection, () -> coordinators, List::of, List::of);
    return trial.run(dir, subject, harm) ? 0 : BROKEN;
  }

  @Command(description = "Judges a recorded history again.")
  int replay(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    var judge = new Judge(System.out::println);
    if (!HistoryFile.read(file, judge)) {
      System.out.println("The history was cut off. It is judged up to there.");
    }
    return judge.conclude() ? 0 : BROKEN;
  }
}
