package quillstone.bench;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.bench.cluster.FaultTable;

/** Which rows of the fault table to run. Every driver and host must be given the same. */
final class TimetableOptions {
  @Option(
      names = "--row",
      split = ",",
      paramLabel = "ROW",
      converter = Converters.ToRow.class,
      description =
          "none, slow-shards, pauses, rack, rack-and-pauses, lag, overload or huge-queries."
              + " Default: all.")
  private @Nullable List<FaultTable.Row> rows;

  @Option(names = "--pause-seed", paramLabel = "N", description = "Decides who is paused when.")
  private long seed = 1;

  long seed() {
    return seed;
  }

  List<FaultTable.Row> rows() {
    return rows == null ? List.of(FaultTable.Row.values()) : rows;
  }

  List<FaultTable.Slot> slots(long startNanos, Duration warmUp) {
    return FaultTable.timetable(rows(), startNanos, warmUp, seed);
  }
}
