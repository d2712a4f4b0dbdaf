package quillstone.bench;

import static quillstone.bench.BenchSubcommand.require;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.bench.cluster.Fault;
import quillstone.bench.workload.Arrivals;

/** What happens to the cluster while it is queried. */
final class WriteOptions {
  @Option(names = "--writes", paramLabel = "N", description = "Writes for every 100 queries.")
  private double writes = 100 * Arrivals.STANDARD_WRITES_PER_QUERY;

  @Option(
      names = "--fault",
      split = ",",
      paramLabel = "FAULT",
      converter = Converters.ToFault.class,
      description =
          "slow-shards, pauses, rack, lag, huge-queries or stalls-and-cuts, in every measured step.")
  private @Nullable List<Fault> faults;

  @Option(
      names = "--hosts-pause",
      description = "With --url and --fault pauses: `bench pause --for` is running on every host.")
  private boolean hostsPause;

  boolean hostsPause() {
    require(
        !hostsPause || (faults().contains(Fault.PAUSES) && !faults().contains(Fault.RACK)),
        "--hosts-pause goes with --fault pauses, and cannot stop a rack");
    return hostsPause;
  }

  /** No writes and no faults. */
  static WriteOptions none() {
    var none = new WriteOptions();
    none.writes = 0;
    return none;
  }

  double writesPerQuery() {
    require(writes >= 0 && Double.isFinite(writes), "--writes must be 0 or more");
    return writes / 100;
  }

  Set<Fault> faults() {
    for (Fault row : List.of(Fault.OVERLOAD, Fault.TWO_KILLED)) {
      require(
          faults == null || !faults.contains(row),
          Converters.label(row) + " is a row of `bench faults`");
    }
    return faults == null ? EnumSet.noneOf(Fault.class) : EnumSet.copyOf(faults);
  }
}
