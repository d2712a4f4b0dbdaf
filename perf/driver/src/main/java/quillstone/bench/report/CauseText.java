package quillstone.bench.report;

import static java.util.stream.Collectors.joining;
import static quillstone.bench.report.ReportText.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Words the causes of misses. The JSON report has all of them, and the text the commonest. */
final class CauseText {
  /** The text lists causes until they account for this share of the misses. */
  private static final double LISTED_SHARE = 0.97;

  private static final int MOST_NODES = 8;
  private static final int MOST_NODES_OF_A_SECOND = 4;

  private CauseText() {}

  /** The lines under a step's own. One with no miss and no excused node has none. */
  static List<String> of(Step step) {
    var lines = new ArrayList<String>();
    Causes causes = step.causes();
    Tally queries = step.queries();
    if (queries.misses() > 0) {
      lines.add(
          format(
              "  %d queries missed, %d with a known cause; late by coordinators %.4f%% (%d), by the driver %d",
              queries.misses(),
              causes.explained(),
              step.lateByCoordinatorsPercent(),
              step.overdue().byCoordinator(),
              step.overdue().byDriver()));
      lines.add("  by kind: " + inline(largestFirst(kinds(causes.queries()))));
      commonest(causes.queries()).forEach(cause -> lines.add(row(cause, queries.misses())));
    }
    if (!causes.nodes().isEmpty()) {
      lines.add("  most often lacking: " + nodes(causes, MOST_NODES));
    }
    if (!causes.writes().isEmpty()) {
      lines.add(format("  %d writes missed", step.writes().misses()));
      commonest(causes.writes()).forEach(cause -> lines.add(row(cause, step.writes().misses())));
    }
    if (!step.excusedNodes().isEmpty()) {
      lines.add(
          format(
              "  %d nodes did not take their fault, and were excused: %s",
              step.excusedNodes().size(), String.join(", ", step.excusedNodes())));
    }
    return lines;
  }

  /** The lines under a second's own. */
  static List<String> of(Second second) {
    var lines = new ArrayList<String>();
    Causes causes = second.causes();
    if (!causes.queries().isEmpty()) {
      lines.add("       missed: " + inline(commonest(causes.queries())));
    }
    if (!causes.nodes().isEmpty()) {
      lines.add("       lacking: " + nodes(causes, MOST_NODES_OF_A_SECOND));
    }
    if (!causes.writes().isEmpty()) {
      lines.add("       writes missed: " + inline(commonest(causes.writes())));
    }
    return lines;
  }

  private static Map<String, Long> kinds(Map<String, Long> causes) {
    var kinds = new TreeMap<String, Long>();
    causes.forEach((cause, count) -> kinds.merge(cause.split(":", 2)[0], count, Long::sum));
    return kinds;
  }

  private static List<Map.Entry<String, Long>> commonest(Map<String, Long> causes) {
    long all = causes.values().stream().mapToLong(Long::longValue).sum();
    var listed = new ArrayList<Map.Entry<String, Long>>();
    long counted = 0;
    for (Map.Entry<String, Long> cause : largestFirst(causes)) {
      if (counted >= LISTED_SHARE * all) {
        listed.add(Map.entry("others", all - counted));
        break;
      }
      listed.add(cause);
      counted += cause.getValue();
    }
    return listed;
  }

  private static List<Map.Entry<String, Long>> largestFirst(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .toList();
  }

  private static String nodes(Causes causes, int most) {
    return inline(largestFirst(causes.nodes()).stream().limit(most).toList());
  }

  private static String inline(List<Map.Entry<String, Long>> counts) {
    return counts.stream()
        .map(each -> each.getKey() + " (" + each.getValue() + ")")
        .collect(joining("; "));
  }

  private static String row(Map.Entry<String, Long> cause, long all) {
    return format(
        "  %9d %5.1f%%  %s", cause.getValue(), 100.0 * cause.getValue() / all, cause.getKey());
  }
}
