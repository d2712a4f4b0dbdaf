package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import quillstone.scatter.ScatterSettings;

/**
 * Prints tables of simulated runs. It is no part of the build: docs/internals/bench.md gives the
 * command, and the properties that it takes.
 */
class LoadStudy {
  private final long seed = Long.getLong("seed", 1);
  private final Shape shape =
      Shape.of(Integer.getInteger("nodes", 999), Long.getLong("shardMicros", 25))
          .withRacks(Integer.getInteger("racks", 10))
          .withRelays(Boolean.getBoolean("relays"));

  /** Tells the runs of a long study to take less than their standard time. */
  private final int maxSeconds = Integer.getInteger("seconds", Integer.MAX_VALUE);

  private final double goodput =
      Integer.getInteger("goodput", 0) > 0
          ? Integer.getInteger("goodput")
          : Trial.goodput(shape, 2, seed);

  private final List<Supplier<String>> rows = new ArrayList<>();

  @Test
  void faults() {
    for (Scenario scenario : Scenario.values()) {
      add("default", shape, scenario, Trial.LOAD);
    }
    print();
  }

  @Test
  void relays() {
    for (double load : List.of(0.1, Trial.LOAD, 1.0)) {
      add("flat", shape.withRelays(false), Scenario.NONE, load);
      add("relays", shape.withRelays(true), Scenario.NONE, load);
    }
    print();
  }

  @Test
  void ticks() {
    ScatterSettings usual = ScatterSettings.DEFAULT;
    for (double load : List.of(Trial.LOAD, 1.0)) {
      for (long millis : List.of(0, 1, 3, 10, 30)) {
        var settings =
            new ScatterSettings(millis * MILLIS, usual.cellLeaves(), usual.pilotLeaves());
        add(millis == 0 ? "automatic" : millis + " ms", shape.with(settings), Scenario.NONE, load);
      }
    }
    print();
  }

  @Test
  void placement() {
    for (Scenario scenario : List.of(Scenario.NONE, Scenario.RACK, Scenario.RACK_AND_PAUSES)) {
      for (int copysets : List.of(1, 2, 4, Shape.SHARDS)) {
        add(
            copysets + " copysets a node",
            shape.withCopysetsPerNode(copysets),
            scenario,
            Trial.LOAD);
      }
    }
    print();
  }

  private void add(String name, Shape tried, Scenario scenario, double load) {
    int seconds = Math.min(maxSeconds, scenario.seconds);
    rows.add(
        () ->
            "| %s | %s %s"
                .formatted(
                    scenario,
                    name,
                    Trial.run(tried, scenario, load * goodput, seconds, seed).row()));
  }

  private void print() {
    System.out.printf(
        "%d nodes, goodput %.0f%n| fault | policy %s%n", shape.nodes(), goodput, Trial.HEADER);
    rows.parallelStream().map(Supplier::get).forEachOrdered(System.out::println);
  }
}
