package quillstone.checker.judge;

import org.HdrHistogram.Histogram;
import quillstone.checker.history.Result;
import quillstone.checker.history.Search;

/** How well a cluster served for a while. These figures are reported, and never fail a run. */
final class Service {
  static final String HEADING =
      "%-26s %9s %9s %8s %7s %7s %7s %8s %7s %7s %7s"
          .formatted(
              "",
              "searches",
              "on time",
              "partial",
              "failed",
              "late",
              "took>",
              "writes",
              "refused",
              "unknown",
              "p99 ms");

  private final Histogram writeMicros = new Histogram(2);
  private long searches;
  private long good;
  private long partial;
  private long failed;
  private long late;
  private long admittedLate;
  private long writes;
  private long refused;
  private long unknown;

  void searched(Search search, Result result, long micros) {
    searches++;
    if (result.page() == null) {
      failed++;
      return;
    }
    boolean inTime = micros <= search.timeoutMillis() * 1000L;
    boolean complete = !result.page().coverage().partial();
    good += inTime && complete ? 1 : 0;
    partial += complete ? 0 : 1;
    late += inTime ? 0 : 1;
    admittedLate += result.page().tookMillis() > search.timeoutMillis() ? 1 : 0;
  }

  void written(Attempt attempt, long micros) {
    writes++;
    if (attempt.outcome == Outcome.ACKNOWLEDGED) {
      writeMicros.recordValue(micros);
    } else if (attempt.outcome != Outcome.REFUSED) {
      unknown++;
    } else if (hasFailed(attempt)) {
      refused++;
    }
  }

  /** A refusal that the write itself has earned is no failure. */
  static boolean hasFailed(Attempt attempt) {
    return attempt.outcome != Outcome.ACKNOWLEDGED
        && attempt.status != 400
        && attempt.status != 409
        && attempt.status != 410;
  }

  String row(String name) {
    return "%-26s %9d %8.3f%% %8d %7d %7d %7d %8d %7d %7d %7.0f"
        .formatted(
            name,
            searches,
            100.0 * good / Math.max(1, searches),
            partial,
            failed,
            late,
            admittedLate,
            writes,
            refused,
            unknown,
            writeMicros.getValueAtPercentile(99) / 1000.0);
  }
}
