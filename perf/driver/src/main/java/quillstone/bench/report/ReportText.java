package quillstone.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Words a report for people. Scripts may rely on how the last line, the headline, begins. */
public final class ReportText {
  /** A driver this late has used a tenth of the deadline itself. */
  private static final double LATE_DRIVER_MILLIS = 25;

  private static final int EXAMPLES = 3;

  private ReportText() {}

  /** One line for a step that has just ended. */
  public static String line(Step step) {
    Tally queries = step.queries();
    String pace =
        step.offeredRate() > 0
            ? format("%8.1f q/s %s", step.offeredRate(), step.met() ? "met   " : "MISSED")
            : format("%8.1f q/s closed", step.throughput());
    return format(
        "%-13s %s %s good%s, p50 %.1f p99 %.1f max %.0f ms%s%s",
        step.name(),
        pace,
        goodShare(queries),
        misses(queries),
        queries.p50Millis(),
        queries.p99Millis(),
        queries.maxMillis(),
        step.writes().count() == 0
            ? ""
            : format(", write p99 %.0f ms%s", step.writes().p99Millis(), misses(step.writes())),
        step.serverCpuSeconds() == 0 ? "" : format(", CPU %.2f ms/q", cpuMillisPerQuery(step)));
  }

  /** Why a step's requests missed, to go under its line. */
  public static List<String> causes(Step step) {
    return CauseText.of(step);
  }

  /** Everything but the steps' own lines, ending with the headline. */
  public static List<String> summary(Report report) {
    var lines = new ArrayList<String>();
    boolean rated = report.kind() == Report.Kind.FIXED_RATE || report.kind() == Report.Kind.GOODPUT;
    if (rated) {
      lines.addAll(details(shown(report)));
    }
    if (report.kind() == Report.Kind.FAULTS) {
      lines.addAll(FaultText.table(report.steps(), hasCounters(report)));
    }
    if (report.kind() != Report.Kind.LOAD) {
      lines.addAll(findings(report));
    }
    String repeats =
        rated
            ? format(
                ", %.1f%% repeats, %.0f s", repeatPercent(shown(report)), shown(report).seconds())
            : "";
    lines.add(headline(report) + " (" + setting(report) + repeats + ")");
    return lines;
  }

  /** One line for each second of a step, and under it the causes of its misses. */
  public static List<String> series(Step step) {
    var lines = new ArrayList<String>();
    lines.add("second    Unix time  queries   missed   p50 ms   p99 ms coverage write p99  hedges");
    int number = 0;
    for (Second second : step.series()) {
      Tally queries = second.queries();
      lines.add(
          format(
                  "%6d %12.1f %8d %8d %8.1f %8.1f %8.3f %9.1f %7d %s",
                  number++,
                  second.unixMillis() / 1e3,
                  queries.count(),
                  queries.misses(),
                  queries.p50Millis(),
                  queries.p99Millis(),
                  second.leastCoverage(),
                  second.writes().p99Millis(),
                  second.clientHedges(),
                  Stream.concat(
                          second.serverCounters().entrySet().stream()
                              .map(each -> format("%s=%.0f", each.getKey(), each.getValue())),
                          second.faults().stream())
                      .collect(Collectors.joining(" ")))
              .stripTrailing());
      lines.addAll(CauseText.of(second));
    }
    return lines;
  }

  /** Only the first driver reads the servers' counters. */
  private static boolean hasCounters(Report report) {
    return report.drivers().contains(1);
  }

  private static Step shown(Report report) {
    return report.best().orElse(report.steps().getLast());
  }

  private static List<String> details(Step step) {
    var lines = new ArrayList<String>();
    lines.add(
        format(
            "%-15s %8s %8s %7s %7s %7s %7s",
            format("at %.0f q/s", step.offeredRate()),
            "count",
            "good",
            "p50 ms",
            "p99",
            "p99.9",
            "max"));
    step.classes().forEach((queryClass, tally) -> lines.add(row(queryClass.label(), tally)));
    lines.add(row("all queries", step.queries()));
    lines.add(row("writes", step.writes()));
    double lateMillis = step.lateness().p999Millis();
    lines.add(
        format(
            "over %.0f s: servers %s; driver %.2f cores, p99.9 %.1f ms late%s; %d client hedges",
            step.seconds(),
            step.serverCpuSeconds() == 0
                ? "not measured"
                : format(
                    "%.1f cores, %.2f ms a query",
                    step.serverCpuSeconds() / step.seconds(), cpuMillisPerQuery(step)),
            step.driverCpuSeconds() / step.seconds(),
            lateMillis,
            lateMillis > LATE_DRIVER_MILLIS ? " (THE DRIVER FELL BEHIND)" : "",
            step.series().stream().mapToLong(Second::clientHedges).sum()));
    return lines;
  }

  private static String row(String name, Tally tally) {
    return format(
        "%-15s %8d %8s %7.1f %7.1f %7.1f %7.1f",
        name,
        tally.count(),
        goodShare(tally),
        tally.p50Millis(),
        tally.p99Millis(),
        tally.p999Millis(),
        tally.maxMillis());
  }

  private static List<String> findings(Report report) {
    Findings findings = report.findings();
    var lines = new ArrayList<String>();
    findings.examples().stream()
        .filter(example -> report.setting().engine().isFaultedBy(example.kind()))
        .limit(EXAMPLES)
        .forEach(example -> lines.add(example.kind() + " " + example.detail()));
    lines.add(
        format(
            "checked %d answers (%d probes), audited %d under load and %d at rest: %s%s",
            findings.answers(),
            findings.probes(),
            findings.auditedUnderLoad(),
            findings.auditedAtRest(),
            findings.violations().isEmpty() ? "nothing wrong" : findings.violations(),
            findings.violations().isEmpty() || report.voided() ? "" : ", not held against it"));
    return lines;
  }

  private static String headline(Report report) {
    if (report.voided()) {
      return "VOID: wrong answers";
    }
    return switch (report.kind()) {
      case LOAD ->
          (report.loadSeconds() == 0
                  ? "loaded the rest"
                  : format("loaded %.0f documents/s", loadRate(report)))
              + disk(report);
      case FIXED_RATE ->
          format(
              "%s %.1f queries/s, %s good",
              shown(report).met() ? "met" : "missed",
              shown(report).offeredRate(),
              goodShare(shown(report).queries()));
      case GOODPUT ->
          format("goodput %.1f queries/s", report.goodput()) + ceiling(report) + nearMiss(report);
      case FAULTS ->
          format(
              "held %d of %d rows",
              report.steps().stream()
                  .filter(step -> FaultChecks.held(step, hasCounters(report)))
                  .count(),
              report.steps().size());
      case PROFILE ->
          format("idle median %.2f ms", report.steps().getFirst().queries().p50Millis())
              + disk(report);
      case AUDIT -> format("exact %d answers", report.findings().auditedAtRest());
    };
  }

  /** How closely the search pinned the goodput down, which a short budget limits. */
  private static String ceiling(Report report) {
    OptionalDouble missed =
        report.steps().stream()
            .mapToDouble(Step::offeredRate)
            .filter(rate -> rate > report.goodput())
            .min();
    return missed.isPresent() ? format(", %.1f missed", missed.getAsDouble()) : " or more";
  }

  /** A cluster that misses a few queries at any rate has no goodput, but still a capacity. */
  private static String nearMiss(Report report) {
    OptionalDouble rate =
        report.steps().stream()
            .filter(step -> step.queries().misses() * 100 <= step.queries().count())
            .mapToDouble(Step::offeredRate)
            .max();
    return report.goodput() == 0 && rate.isPresent()
        ? format(", 99%% good at %.1f", rate.getAsDouble())
        : "";
  }

  private static double loadRate(Report report) {
    double share = report.drivers().size() / (double) report.setting().drivers();
    return report.setting().documents() * share / report.loadSeconds();
  }

  private static String disk(Report report) {
    return report.diskBytes() == 0
        ? ""
        : format(
            ", %d bytes on disk a document", report.diskBytes() / report.setting().documents());
  }

  private static String setting(Report report) {
    Setting setting = report.setting();
    var parts = new ArrayList<String>();
    parts.add(setting.engine().name().toLowerCase(Locale.ROOT));
    parts.add(setting.documents() + " " + setting.corpus() + " documents");
    parts.add(setting.shards() + " shards");
    parts.add(setting.nodes() + " nodes");
    parts.add((setting.serverCores() == 0 ? "unknown" : setting.serverCores()) + " cores");
    if (setting.drivers() > 1) {
      parts.add("drivers " + report.drivers() + " of " + setting.drivers());
    }
    setting.faults().forEach(fault -> parts.add("fault " + fault));
    if (report.kind() != Report.Kind.LOAD) {
      parts.add(setting.queries() + " queries");
      parts.add(format("%.0f writes per 100", 100 * setting.writesPerQuery()));
    }
    return String.join(", ", parts);
  }

  /** Rounded down, so that a miss never shows as 100%. */
  private static String goodShare(Tally tally) {
    long good = tally.count(Outcome.GOOD);
    return tally.count() == 0
        ? "-"
        : format("%.3f%%", Math.floor(1e5 * good / tally.count()) / 1e3);
  }

  private static String misses(Tally tally) {
    return tally.misses() == 0
        ? ""
        : Stream.of(Outcome.values())
            .filter(outcome -> outcome != Outcome.GOOD && tally.count(outcome) > 0)
            .map(outcome -> tally.count(outcome) + " " + outcome.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", ", " (", ")"));
  }

  private static double cpuMillisPerQuery(Step step) {
    return 1000 * step.serverCpuSeconds() / Math.max(1, step.queries().count());
  }

  private static double repeatPercent(Step step) {
    return 100.0 * step.repeats() / Math.max(1, step.queries().count());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
