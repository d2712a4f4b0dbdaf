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

  /** A job that takes fewer, of either kind, gets no line. */
  private static final int LEAST_SECONDS = 20;

  private static final Cost SMALL = new Cost(5, 6, 700);

  /** A job that asks for more than two cores mostly starts a cluster. */
  private static final Cost WIDE = new Cost(LEAST_SECONDS, 2 * LEAST_SECONDS, 2000);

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
    return byName.getOrDefault(job, needs.cores() > 2 ? WIDE : SMALL);
  }

  /** The lines, with the costs of the jobs that have passed in place of their former ones. */
  List<String> linesAfter(List<Outcome> outcomes) {
    var costs = new TreeMap<>(byName);
    outcomes.stream()
        .filter(outcome -> !outcome.failed())
        .forEach(outcome -> costs.put(outcome.name(), outcome.cost()));
    costs.values().removeIf(cost -> Math.max(cost.seconds(), cost.cpuSeconds()) < LEAST_SECONDS);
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
