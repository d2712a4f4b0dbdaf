package quillstone.bench.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The requests that were due in one second of a step.
 *
 * @param leastCoverage the smallest share of the shards that any answer covered
 * @param clientHedges reads that the client also sent to another coordinator
 * @param serverCounters how much the servers' counters of searches and hedges rose
 * @param faults what was done to the cluster
 * @param unixMillis when it began, by the earliest driver's clock
 */
public record Second(
    Tally queries,
    Tally writes,
    double leastCoverage,
    long clientHedges,
    Map<String, Double> serverCounters,
    List<String> faults,
    long unixMillis,
    Causes causes) {
  /** A report of an earlier release gives no causes. */
  public Second {
    causes = Objects.requireNonNullElseGet(causes, Causes::new);
  }

  /** How much the servers' counters rose whose names contain the text. */
  double counted(String nameHas) {
    return serverCounters.entrySet().stream()
        .filter(counter -> counter.getKey().contains(nameHas))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  Second plus(Second other) {
    return new Second(
        queries.plus(other.queries),
        writes.plus(other.writes),
        Math.min(leastCoverage, other.leastCoverage),
        clientHedges + other.clientHedges,
        Merging.byKey(serverCounters, other.serverCounters, Double::sum),
        Stream.concat(faults.stream(), other.faults.stream()).toList(),
        Math.min(unixMillis, other.unixMillis),
        causes.plus(other.causes));
  }
}
