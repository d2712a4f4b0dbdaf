package quillstone.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import quillstone.bench.workload.QueryClass;

/**
 * One stretch of load.
 *
 * @param offeredRate queries a second, or 0 for a closed loop
 * @param hugeQueries those of a fault, which count in no other tally
 * @param repeats how many of the queries had been asked before
 * @param lateness how long after it was due each request was handed to the client
 * @param serverCpuSeconds 0 where the servers' processes are not known
 * @param excusedNodes those that did not take their fault
 */
public record Step(
    String name,
    double offeredRate,
    double seconds,
    Map<QueryClass, Tally> classes,
    Tally writes,
    Tally hugeQueries,
    long repeats,
    Tally lateness,
    Overdue overdue,
    double serverCpuSeconds,
    double driverCpuSeconds,
    List<Second> series,
    List<String> excusedNodes) {
  public static final long DEADLINE_NANOS = 250_000_000;

  /** One query in this many may miss. */
  public static final int QUERIES_PER_MISS = 1000;

  /** And one write in this many, which is to say that p99 is within the deadline. */
  public static final int WRITES_PER_MISS = 100;

  /** A report of an earlier release does not say which answers were overdue, or nodes excused. */
  public Step {
    overdue = Objects.requireNonNullElse(overdue, Overdue.NONE);
    excusedNodes = Objects.requireNonNullElse(excusedNodes, List.of());
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public Causes causes() {
    return series.stream().map(Second::causes).reduce(new Causes(), Causes::plus);
  }

  /** Of all queries, those that were answered after the deadline through no stall of the driver. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public double lateByCoordinatorsPercent() {
    return 100.0 * overdue.byCoordinator() / Math.max(1, queries().count());
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public Tally queries() {
    return Tally.sum(classes.values());
  }

  /** Whether the cluster held this rate, by the definition of goodput. */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public boolean met() {
    Tally queries = queries();
    return queries.count() > 0
        && queries.misses() * QUERIES_PER_MISS <= queries.count()
        && writes.misses() * WRITES_PER_MISS <= writes.count();
  }

  /** Queries a second that were answered in full, in time or not. */
  public double throughput() {
    return (queries().count(Outcome.GOOD) + queries().count(Outcome.LATE)) / seconds;
  }

  Step plus(Step other) {
    if (!name.equals(other.name)) {
      throw new IllegalArgumentException("the reports differ: " + name + " and " + other.name);
    }
    return new Step(
        name,
        offeredRate + other.offeredRate,
        Math.max(seconds, other.seconds),
        Merging.byKey(classes, other.classes, Tally::plus),
        writes.plus(other.writes),
        hugeQueries.plus(other.hugeQueries),
        repeats + other.repeats,
        lateness.plus(other.lateness),
        overdue.plus(other.overdue),
        serverCpuSeconds + other.serverCpuSeconds,
        driverCpuSeconds + other.driverCpuSeconds,
        Merging.byPlace(series, other.series, Second::plus),
        Stream.concat(excusedNodes.stream(), other.excusedNodes.stream()).toList());
  }
}
