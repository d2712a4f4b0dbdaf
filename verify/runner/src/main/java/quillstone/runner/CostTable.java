package quillstone.runner;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The lines of {@code costs.txt}, which say what the dearer jobs took in an earlier run. */
final class CostTable {
  private static final String HEAD =
      "# Made by bin/test, as target/test-logs/costs.txt. Job, seconds, CPU seconds, megabytes.";

  /** A job of two cores that takes fewer, of either kind, gets no line. */
  private static final int LEAST_SECONDS = 20;

  private static final Cost SMALL = new Cost(5, 6, 700);

  /** A wider job without a line is new. It may be long, so it must not be left for the end. */
  private static final Cost NEW = new Cost(90, 135, 2000);

  private final Map<String, Cost> byName = new TreeMap<>();

  CostTable(List<String> lines) {
    for (String line : lines) {
      if (!line.startsWith("#")) {
        String[] words = line.split(" +", -1);
        byName.put(
            words[0],
            new Cost(Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3])));
      }
    }
  }

  Cost of(String job, Needs needs) {
    return byName.getOrDefault(job, isWide(needs) ? NEW : SMALL);
  }

  private static boolean isWide(Needs needs) {
    return needs.cores() > 2;
  }

  /** The lines of these jobs. One that has failed keeps its former cost. */
  static List<String> linesOf(List<Outcome> outcomes) {
    var costs = new TreeMap<String, Cost>();
    for (Outcome outcome : outcomes) {
      Cost cost = outcome.failed() ? outcome.job().cost() : outcome.cost();
      if (isWide(outcome.job().needs())
          || Math.max(cost.seconds(), cost.cpuSeconds()) >= LEAST_SECONDS) {
        costs.put(outcome.name(), cost);
      }
    }
    var lines = new ArrayList<>(List.of(HEAD));
    costs.forEach(
        (name, cost) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "%-46s %4.0f %5.0f %6d",
                    name,
                    cost.seconds(),
                    cost.cpuSeconds(),
                    cost.megabytes())));
    return lines;
  }
}
