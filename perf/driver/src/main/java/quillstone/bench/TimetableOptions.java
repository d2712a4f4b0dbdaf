package quillstone.bench;

import static quillstone.bench.BenchSubcommand.require;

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
              + " Default: all of those. For large clusters there are also slow-shards-and-pauses,"
              + " stalls-and-cuts and two-killed.")
  private @Nullable List<FaultTable.Row> rows;

  @Option(names = "--pause-seed", paramLabel = "N", description = "Decides who is paused when.")
  private long seed = 1;

  long seed() {
    return seed;
  }

  List<FaultTable.Row> rows() {
    List<FaultTable.Row> chosen = rows == null ? FaultTable.Row.standard() : rows;
    require(
        !chosen.subList(0, chosen.size() - 1).contains(FaultTable.Row.TWO_KILLED),
        "two-killed must be the last row, since its nodes stay down");
    return chosen;
  }

  List<FaultTable.Slot> slots(long startNanos, Duration warmUp) {
    return FaultTable.timetable(rows(), startNanos, warmUp, seed);
  }
}
