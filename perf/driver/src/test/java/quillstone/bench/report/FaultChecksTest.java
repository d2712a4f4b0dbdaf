package quillstone.bench.report;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.bench.cluster.FaultRun;
import quillstone.bench.cluster.FaultTable.Row;
import quillstone.bench.workload.QueryClass;

class FaultChecksTest {
  private static final long MS = 1_000_000;
  private static final double RATE = 600;

  @Test
  void aRowHoldsAtItsPercentageAndNotBelow() {
    assertThat(held(Row.LAG, List.of(second(999, 1)))).isTrue();
    assertThat(held(Row.LAG, List.of(second(998, 2)))).isFalse();
  }

  @Test
  void oneResponsePastTheDeadlineFailsARowAndIsShownInBold() {
    Second second = second(9_999, 0);
    second.queries().record(Outcome.LATE, 300 * MS);

    assertThat(FaultText.table(List.of(step(Row.LAG, List.of(second))), true).getLast())
        .matches("\\| lag \\| 99\\.990% \\| 99\\.9% .* \\| \\*\\*30. ms\\*\\* \\| +\\| no \\|");
  }

  @Test
  void aStoppedRackIsJudgedOnlyFromTheMomentThatItStops() {
    Second good = second(1_000, 0);

    assertThat(held(Row.RACK, List.of(second(900, 100), good, good))).isTrue();
    assertThat(held(Row.RACK, List.of(good, second(900, 100), good))).isFalse();
  }

  @Test
  void aStoppedRackMustNotAddShardSearches() {
    Second usual = second(1_000, 0);

    assertThat(held(Row.RACK, List.of(usual, usual, second(1_090, 0)))).isTrue();
    assertThat(held(Row.RACK, List.of(usual, usual, second(1_110, 0)))).isFalse();
  }

  @Test
  void aStoppedRackDoesNotHoldWithoutTheServersCounters() {
    var uncounted =
        new Second(
            second(1_000, 0).queries(), new Tally(), 1, 0, Map.of(), List.of(), 0, new Causes());

    assertThat(held(Row.RACK, nCopies(3, uncounted))).isFalse();
  }

  @Test
  void aDriverThatReadsNoCountersLeavesThemToTheFirst() {
    var uncounted =
        new Second(
            second(1_000, 0).queries(), new Tally(), 1, 0, Map.of(), List.of(), 0, new Causes());
    List<Step> steps =
        Stream.of(Row.NONE, Row.SLOW_SHARDS, Row.RACK)
            .map(row -> step(row, nCopies(3, uncounted)))
            .toList();

    assertThat(String.join("\n", FaultText.table(steps, false)))
        .contains("driver 1")
        .doesNotContain("NaN", "| no |");
    assertThat(String.join("\n", FaultText.table(steps, true))).doesNotContain("NaN", "| yes |");
  }

  @Test
  void overloadIsJudgedAgainstGoodputAndMustEndWithinTwoSeconds() {
    assertThat(held(Row.OVERLOAD, surge(800, 2))).isTrue();
    assertThat(held(Row.OVERLOAD, surge(799, 2))).isFalse();
    assertThat(held(Row.OVERLOAD, surge(800, 3))).isFalse();
  }

  /** Three times a goodput of 1,000 is offered. */
  private static List<Second> surge(int good, int secondsToRecover) {
    var series = new ArrayList<>(nCopies(FaultRun.SURGE_FROM_SECOND, second(600, 0)));
    int surging = FaultRun.SURGE_TO_SECOND - FaultRun.SURGE_FROM_SECOND;
    series.addAll(nCopies(surging, second(good, 3_000 - good)));
    series.addAll(nCopies(secondsToRecover, second(500, 100)));
    series.add(second(600, 0));
    return series;
  }

  private static boolean held(Row row, List<Second> series) {
    return FaultChecks.held(step(row, series), true);
  }

  private static Step step(Row row, List<Second> series) {
    var queries = Map.of(QueryClass.AND, Tally.sum(series.stream().map(Second::queries).toList()));
    var none = new Tally();
    return new Step(
        row.name(),
        RATE,
        series.size(),
        queries,
        none,
        none,
        0,
        none,
        Overdue.NONE,
        0,
        0,
        series,
        List.of());
  }

  private static Second second(int good, int refused) {
    var queries = new Tally();
    for (int i = 0; i < good + refused; i++) {
      queries.record(i < good ? Outcome.GOOD : Outcome.REFUSED, 10 * MS);
    }
    var counters = Map.of("shard_searches", (double) good + refused);
    return new Second(queries, new Tally(), 1, 0, counters, List.of(), 0, new Causes());
  }
}
