package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import quillstone.scatter.Tuning;
import quillstone.scatter.Tuning.Hedging;
import quillstone.scatter.Tuning.Routing;
import quillstone.scatter.Tuning.Span;

/**
 * Prints tables of simulated runs. It is no part of the build: docs/performance-faults.md gives the
 * command, and the properties that it takes.
 */
class LoadStudy {
  private static final long NEVER_NANOS = Long.MAX_VALUE / 4;

  private final long seed = Long.getLong("seed", 1);
  private final Shape shape =
      Shape.of(Integer.getInteger("nodes", 999), Long.getLong("shardMicros", 25))
          .withRacks(Integer.getInteger("racks", 10))
          .with(
              Tuning.DEFAULT.withRelayAbove(
                  Integer.getInteger("relayAbove", Tuning.DEFAULT.relayAbove())));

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
  void hedging() {
    var policies = new LinkedHashMap<String, Tuning>();
    policies.put("no hedging", blind(new Hedging(0, fixed(NEVER_NANOS), false)));
    policies.put("fixed 10 ms", blind(new Hedging(1e9, fixed(10 * MILLIS), false)));
    policies.put("fixed 50 ms", blind(new Hedging(1e9, fixed(50 * MILLIS), false)));
    policies.put("budget alone", blind(Tuning.DEFAULT.hedging()));
    policies.put("default", Tuning.DEFAULT);
    compare(policies, List.of(Scenario.SLOW_SHARDS, Scenario.RACK), Trial.LOAD);
  }

  @Test
  void relays() {
    var policies = new LinkedHashMap<String, Tuning>();
    policies.put("flat", Tuning.DEFAULT.withRelayAbove(Integer.MAX_VALUE));
    policies.put("relays", Tuning.DEFAULT.withRelayAbove(0));
    compare(policies, List.of(Scenario.NONE), 0.1, Trial.LOAD, 1);
  }

  @Test
  void windows() {
    var policies = new LinkedHashMap<String, Tuning>();
    for (long micros : List.of(0, 1_000, 3_000, 10_000, 30_000)) {
      policies.put(micros / 1_000 + " ms", windowed(fixed(micros * MICROS)));
    }
    policies.put("default", Tuning.DEFAULT);
    compare(policies, List.of(Scenario.NONE), Trial.LOAD, 1);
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

  /** Routes with no regard to silence or load. */
  private static Tuning blind(Hedging hedging) {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(usual.window(), hedging, new Routing(NEVER_NANOS, false), usual.relayAbove());
  }

  private static Tuning windowed(Tuning.Span window) {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(window, usual.hedging(), usual.routing(), usual.relayAbove());
  }

  private void compare(Map<String, Tuning> policies, List<Scenario> scenarios, double... loads) {
    for (Scenario scenario : scenarios) {
      for (double load : loads) {
        policies.forEach((name, tuning) -> add(name, shape.with(tuning), scenario, load));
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

  private static Span fixed(long nanos) {
    return new Span(nanos, nanos);
  }
}
