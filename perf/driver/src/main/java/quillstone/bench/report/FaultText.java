package quillstone.bench.report;

import static quillstone.bench.report.ReportText.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import quillstone.bench.cluster.FaultTable.Row;

/** Words the steps of {@code bench faults} as a Markdown table. */
final class FaultText {
  private FaultText() {}

  static List<String> table(List<Step> steps, boolean counted) {
    var lines = new ArrayList<String>();
    lines.add("| fault | complete in time | must | p50 ms | p99 ms | slowest | also | held |");
    lines.add("| --- | --- | --- | --- | --- | --- | --- | --- |");
    for (Step step : steps) {
      Row row = Row.valueOf(step.name());
      Tally queries = Tally.sum(FaultChecks.judged(step).stream().map(Second::queries).toList());
      List<String> checks = FaultChecks.of(step, counted).stream().map(FaultText::cell).toList();
      lines.add(
          format(
              "| %s | %s | %s%% | %.1f | %.1f | %s | %s | %s |",
              step.name().toLowerCase(Locale.ROOT).replace('_', ' '),
              checks.get(0),
              row.mustPercent(),
              queries.p50Millis(),
              queries.p99Millis(),
              checks.get(1),
              String.join("; ", checks.subList(2, checks.size())),
              FaultChecks.held(step, counted) ? "yes" : "no"));
    }
    if (!counted) {
      lines.add("");
      lines.add("Hedges and shard searches are judged by driver 1, and by `bench merge`.");
    }
    return lines;
  }

  /** A figure that is out of bounds is bold. */
  private static String cell(FaultChecks.Check check) {
    return check.holds() ? check.text() : "**" + check.text() + "**";
  }
}
