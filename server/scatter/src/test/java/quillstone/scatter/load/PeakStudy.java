package quillstone.scatter.load;

import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.scatter.ScatterSettings;

/**
 * Prints a table of the faults at the target's rate and width. It is no part of the build:
 * docs/query-path.md gives the command.
 */
class PeakStudy {
  private final Shape shape =
      new Shape(
          Integer.getInteger("nodes", 264),
          10,
          Integer.getInteger("coordinators", 12),
          1,
          Long.getLong("shardNanos", 1_200),
          Integer.getInteger("copysets", 0),
          false,
          new ScatterSettings(
              Long.getLong("tickMicros", 0) * 1_000,
              ScatterSettings.DEFAULT.cellLeaves(),
              ScatterSettings.DEFAULT.pilotLeaves()));

  @Test
  void faults() {
    String named = System.getProperty("faults");
    Stream<PeakFault> faults =
        named == null
            ? Stream.of(PeakFault.values())
            : Arrays.stream(named.split(",", -1)).map(PeakFault::valueOf);
    System.out.println("| fault " + Peak.HEADER + " last miss, ms |");
    faults.parallel().map(this::row).forEachOrdered(System.out::println);
  }

  private String row(PeakFault fault) {
    Peak peak =
        Peak.run(
            shape,
            Integer.getInteger("rate", 25_000),
            fault,
            Integer.getInteger("seconds", 4),
            Long.getLong("seed", 1));
    return "| %s %s %d |".formatted(fault, peak.row(), peak.lastMissNanos() / 1_000_000);
  }
}
