package quillstone.bench.report;

import static quillstone.bench.report.ReportText.format;

import java.util.ArrayList;
import java.util.List;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.FaultRun;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.cluster.FaultTable.Row;

/** Judges a step of {@code bench faults} against the bounds of its row. */
final class FaultChecks {
  private static final double DEADLINE_MILLIS = Step.DEADLINE_NANOS / 1e6;

  /** A figure, and whether it is within its bound. */
  record Check(String text, boolean holds) {}

  private static final Check UNCOUNTED = new Check("no shard searches were counted", false);

  private FaultChecks() {}

  static boolean held(Step step, boolean counted) {
    return of(step, counted).stream().allMatch(Check::holds);
  }

  /**
   * The share that was good, the slowest response, and then what the row adds.
   *
   * @param counted whether the step is that of the driver that reads the servers' counters
   */
  static List<Check> of(Step step, boolean counted) {
    Row row = Row.valueOf(step.name());
    List<Second> judged = judged(step);
    Tally queries = Tally.sum(judged.stream().map(Second::queries).toList());
    double wanted =
        row == Row.OVERLOAD
            ? judged.size() * step.offeredRate() / FaultTable.LOAD
            : (double) queries.count();
    double percent = 100 * queries.count(Outcome.GOOD) / wanted;
    double slowest = step.queries().maxMillis();
    var checks = new ArrayList<Check>();
    checks.add(new Check(format("%.3f%%", percent), percent >= row.mustPercent()));
    checks.add(new Check(format("%.0f ms", slowest), slowest <= DEADLINE_MILLIS));
    checks.addAll(
        switch (row) {
          case SLOW_SHARDS -> List.of(under("p99", queries.p99Millis(), 100));
          case PAUSES -> List.of(under("write p99", step.writes().p99Millis(), 100));
          case OVERLOAD -> List.of(recovery(step));
          case HUGE_QUERIES -> List.of(hugeOnes(step));
          default -> List.of();
        });
    if (counted) {
      checks.addAll(
          switch (row) {
            case NONE -> List.of(hedges(step, 2));
            case SLOW_SHARDS -> List.of(hedges(step, 5));
            case RACK -> List.of(busiestSecond(step, judged));
            default -> List.of();
          });
    }
    return checks;
  }

  /** The seconds that the row's percentage is about. */
  static List<Second> judged(Step step) {
    Row row = Row.valueOf(step.name());
    List<Second> all = step.series();
    if (row == Row.OVERLOAD) {
      return all.subList(FaultRun.SURGE_FROM_SECOND, FaultRun.SURGE_TO_SECOND);
    }
    return row.faults().contains(Fault.RACK) ? all.subList(all.size() / 3, all.size()) : all;
  }

  private static Check under(String what, double millis, double bound) {
    return new Check(format("%s %.0f ms", what, millis), millis < bound);
  }

  private static Check hedges(Step step, double boundPercent) {
    double percent =
        100 * sum(step.series(), "reason=hedge") / sum(step.series(), "shard_searches");
    return Double.isFinite(percent)
        ? new Check(format("hedges %.2f%%", percent), percent < boundPercent)
        : UNCOUNTED;
  }

  private static Check busiestSecond(Step step, List<Second> judged) {
    List<Second> before = step.series().subList(0, step.series().size() - judged.size());
    double usual = sum(before, "shard_searches") / before.size();
    double most =
        judged.stream().mapToDouble(each -> each.counted("shard_searches")).max().orElse(0);
    double percent = 100 * most / usual;
    return Double.isFinite(percent)
        ? new Check(format("shard searches at most %.0f%% of before", percent), percent <= 110)
        : UNCOUNTED;
  }

  private static Check recovery(Step step) {
    List<Second> after = step.series().subList(FaultRun.SURGE_TO_SECOND, step.series().size());
    int seconds = after.size();
    while (seconds > 0 && isNormal(after.get(seconds - 1).queries())) {
      seconds--;
    }
    return new Check(format("normal after %d s", seconds), seconds <= 2);
  }

  private static boolean isNormal(Tally queries) {
    return queries.misses() * Step.QUERIES_PER_MISS <= queries.count();
  }

  private static Check hugeOnes(Step step) {
    Tally huge = step.hugeQueries();
    return new Check(
        format(
            "%d huge: %d partial, %d refused, slowest %.0f ms",
            huge.count(),
            huge.count(Outcome.PARTIAL),
            huge.count(Outcome.REFUSED),
            huge.maxMillis()),
        huge.maxMillis() <= DEADLINE_MILLIS);
  }

  private static double sum(List<Second> seconds, String nameHas) {
    return seconds.stream().mapToDouble(second -> second.counted(nameHas)).sum();
  }
}
