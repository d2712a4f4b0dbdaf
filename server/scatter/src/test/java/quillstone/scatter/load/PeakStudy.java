package quillstone.scatter.load;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.scatter.ScatterSettings;
import quillstone.testkit.world.FixedBeat;

/**
 * Prints a table of the faults at the target's rate and width. It is no part of the build:
 * docs/internals/bench.md gives the command.
 */
class PeakStudy {
  private static final double WRITES_PER_QUERY = 0.24;

  /** Each simulated query costs as much as so many real ones, which shortens a run. */
  private final int weight = Integer.getInteger("weight", 1);

  private final int rate = Integer.getInteger("rate", 25_000);

  private final Shape shape =
      new Shape(
          Integer.getInteger("nodes", 264),
          10,
          Integer.getInteger("coordinators", 12),
          Integer.getInteger("cores", 1),
          weight * Long.getLong("shardNanos", 2_500),
          Integer.getInteger("copysets", 0),
          false,
          new ScatterSettings(
              Long.getLong("tickMicros", 0) * 1_000,
              Integer.getInteger("cellLeaves", ScatterSettings.DEFAULT.cellLeaves()),
              ScatterSettings.DEFAULT.pilotLeaves(),
              FixedBeat.of(Long.getLong("beatMillis", 0) * 1_000_000)));

  private final Hosts hosts =
      Boolean.getBoolean("noisy")
          ? Hosts.noisy(
              Long.getLong("jobMicros", 15) * 1_000,
              Long.getLong("askerItemNanos", 750),
              Integer.getInteger("relays", 0),
              weight,
              WRITES_PER_QUERY * rate * Group.REPLICAS / shape.nodes() / shape.cores())
          : Hosts.QUIET;

  @Test
  void faults() {
    System.out.println("| fault " + Peak.HEADER + " last miss, ms |");
    named().parallel().map(this::row).forEachOrdered(System.out::println);
  }

  @Test
  void yardstick() {
    System.out.println("| fault " + Yardstick.HEADER);
    int seconds = Integer.getInteger("seconds", 4);
    named()
        .parallel()
        .map(f -> "| " + f + " " + Yardstick.run(rate, f, seconds, Long.getLong("seed", 1)).row())
        .forEachOrdered(System.out::println);
  }

  private static Stream<PeakFault> named() {
    String named = System.getProperty("faults");
    return named == null
        ? Stream.of(PeakFault.values())
        : Arrays.stream(named.split(",", -1)).map(PeakFault::valueOf);
  }

  private String row(PeakFault fault) {
    var cluster = new ModelCluster(shape, hosts, Long.getLong("seed", 1));
    Peak peak = Peak.run(cluster, (double) rate / weight, fault, Integer.getInteger("seconds", 4));
    return "| %s %s %d |%s"
        .formatted(
            fault,
            peak.row(),
            peak.lastMissNanos() / 1_000_000,
            Boolean.getBoolean("counters") ? "\n" + cluster.counters() : "");
  }
}
