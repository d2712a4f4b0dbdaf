package quillstone.scatter.load;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.load.Clients.Call;

/** Slow nodes, racks, relays and copysets over a grid of clusters and rates, in simulated time. */
@Execution(ExecutionMode.CONCURRENT)
class SlowReplicaGridTest {
  /** Relays notice a stuck copyset, then the coordinator does, and then its window must open. */
  private static final long NOTICED_NANOS = 1_500 * MILLIS;

  /**
   * A cluster and its load.
   *
   * @param surveyed whether a survey precedes the rankings
   */
  record Cell(int nodes, long shardNanos, boolean relayed, double rate, boolean surveyed) {
    Slowdown run(Consumer<ModelCluster> fault) {
      var shape = new Shape(nodes, 3, 1, 4, shardNanos, 1, relayed, ScatterSettings.DEFAULT);
      return Slowdown.run(shape, rate, surveyed, fault);
    }
  }

  /** Queries of 0.3 and of 10 ms. The highest rate keeps a quarter of the dear cluster busy. */
  static List<Cell> cells() {
    var cells = new ArrayList<Cell>();
    for (int nodes : List.of(3, 6)) {
      for (long shardNanos : List.of(300L, 10_000L)) {
        for (boolean relayed : List.of(false, true)) {
          for (double rate : List.of(1.0, 20.0, 100.0 * nodes)) {
            cells.add(new Cell(nodes, shardNanos, relayed, rate, false));
            cells.add(new Cell(nodes, shardNanos, relayed, rate, true));
          }
        }
      }
    }
    return cells;
  }

  @ParameterizedTest
  @MethodSource("cells")
  void oneSlowReplicaOfEachShardCostsNoAnswer(Cell cell) {
    var faults = new LinkedHashMap<String, Consumer<ModelCluster>>();
    for (long millis : List.of(30L, 100L, 3_000L)) {
      for (double share : List.of(0.1, 0.7, 1.0)) {
        String how = ", late by " + millis + " ms at a share of " + share;
        faults.put("a node" + how, Slowdown.ofNode(share, millis));
        faults.put("a rack" + how, Slowdown.ofRack(share, millis));
      }
      if (cell.relayed) {
        faults.put("a relay, late by " + millis + " ms", Slowdown.ofRelay(millis));
      }
    }

    faults.forEach(
        (name, fault) -> {
          Slowdown seen = cell.run(fault);
          assertThat(seen.misses()).as("misses with %s", name).isZero();
          assertThat(seen.repeated()).as("hedges with %s", name).isLessThanOrEqualTo(1);
        });
  }

  @ParameterizedTest
  @MethodSource("cellsOfTwoCopysets")
  void aStuckCopysetCostsOnlyItsOwnShards(Cell cell) {
    List<Call> noticed = cell.run(Slowdown.ofCopyset(1, 3_000)).after(NOTICED_NANOS);

    assertThat(noticed).isNotEmpty();
    assertThat(
            noticed.stream()
                .filter(call -> call.covered != Shape.SHARDS / 2 || !call.inTime())
                .count())
        .isZero();
  }

  @ParameterizedTest
  @MethodSource("cellsOfTwoCopysets")
  void shardsThatAreSlowOnEveryReplicaRefuseNoSearchAndKeepToTheBudget(Cell cell) {
    Slowdown seen = cell.run(Slowdown.ofCopyset(0.5, 3_000));

    assertThat(seen.after(NOTICED_NANOS).stream().filter(call -> call.shed).count()).isZero();
    assertThat(seen.repeated()).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("cellsThatFillTheWindow")
  void aSlowOrStuckCopysetRefusesNoSearchFromItsFirstMoment(Cell cell) {
    var refused = new LinkedHashMap<String, Long>();
    for (long millis : List.of(140L, 200L, 3_000L)) {
      for (double share : List.of(0.5, 1.0)) {
        List<Call> calls = cell.run(Slowdown.ofCopyset(share, millis)).calls();
        refused.put(
            millis + " ms at a share of " + share,
            calls.stream().filter(call -> call.shed).count());
      }
    }

    refused.values().removeIf(count -> count == 0);
    assertThat(refused).as("%s", cell).isEmpty();
  }

  static List<Cell> cellsThatFillTheWindow() {
    return cells().stream().filter(cell -> cell.rate > 100).toList();
  }

  static List<Cell> cellsOfTwoCopysets() {
    return cells().stream().filter(cell -> cell.nodes == 6).toList();
  }
}
