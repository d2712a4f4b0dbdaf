package quillstone.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.FaultRun;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.cluster.RandomPauses;
import quillstone.bench.cluster.Target;

@Command(
    name = "pause",
    description =
        "Stops and wakes this host's nodes at random, or as the timetable of `bench faults` says.")
final class PauseCommand extends BenchSubcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private TimetableOptions timetable = new TimetableOptions();
  @Mixin private StartOption start = new StartOption();

  @Option(
      names = "--node",
      required = true,
      paramLabel = "NAME=PID",
      description = "A node on this host.")
  private Map<String, Long> pids = Map.of();

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      description = "As given to `bench faults`.")
  private Duration warmUp = DrivingCommand.QUILLSTONE_WARM_UP;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = Converters.ToDuration.class,
      description = "Pause at random from now on for so long, with no timetable or --url.")
  private @Nullable Duration length;

  @Override
  int execute() throws IOException, InterruptedException {
    if (length == null) {
      followTimetable();
    } else {
      print(RandomPauses.apply(pids, length, timetable.seed()) + " pauses");
    }
    return 0;
  }

  private void followTimetable() throws IOException, InterruptedException {
    try (Target target = cluster.connect(Set.of())) {
      target.adopt(pids);
      if (timetable.rows().contains(FaultTable.Row.TWO_KILLED)) {
        var _ = target.shardMap(); // Now, or every host would ask for it under load.
      }
      for (FaultTable.Slot slot : timetable.slots(start.nanos(false, warmUp), warmUp)) {
        Set<Fault> pauses = slot.row().faults();
        pauses.removeIf(fault -> !fault.stopsNodes());
        Duration span = slot.row().length();
        long fromNanos = slot.measuredFromNanos();
        try (var _ = new FaultRun(pauses, target, fromNanos, span, slot.seed(), _ -> {})) {
          NANOSECONDS.sleep(fromNanos + span.toNanos() - System.nanoTime());
        }
      }
    }
  }
}
