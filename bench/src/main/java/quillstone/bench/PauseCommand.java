package quillstone.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.FaultRun;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.cluster.Target;

@Command(
    name = "pause",
    description = "Stops and wakes this host's nodes, on the timetable of `bench faults`.")
final class PauseCommand implements Callable<Integer> {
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

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Target target = cluster.connect(Set.of())) {
      target.adopt(pids);
      for (FaultTable.Slot slot : timetable.slots(start.nanos(false), warmUp)) {
        Set<Fault> pauses = slot.row().faults();
        pauses.removeIf(fault -> !fault.stopsNodes());
        Duration length = slot.row().length();
        long fromNanos = slot.measuredFromNanos();
        try (var _ = new FaultRun(pauses, target, fromNanos, length, slot.seed(), _ -> {})) {
          NANOSECONDS.sleep(fromNanos + length.toNanos() - System.nanoTime());
        }
      }
    }
    return 0;
  }
}
