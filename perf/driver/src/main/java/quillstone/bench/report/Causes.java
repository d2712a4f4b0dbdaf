package quillstone.bench.report;

import java.util.Map;
import java.util.TreeMap;

/**
 * Misses, counted by their causes. Not thread-safe.
 *
 * @param nodes how many partial answers lacked each node, in each state
 */
public record Causes(Map<String, Long> queries, Map<String, Long> writes, Map<String, Long> nodes) {
  public Causes() {
    this(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  public void addQuery(Miss miss) {
    queries.merge(miss.cause(), 1L, Long::sum);
    miss.nodes().forEach(node -> nodes.merge(node, 1L, Long::sum));
  }

  public void addWrite(Miss miss) {
    writes.merge(miss.cause(), 1L, Long::sum);
  }

  Causes plus(Causes other) {
    return new Causes(
        Merging.byKey(queries, other.queries, Long::sum),
        Merging.byKey(writes, other.writes, Long::sum),
        Merging.byKey(nodes, other.nodes, Long::sum));
  }

  /** The queries whose cause is known. */
  long explained() {
    return queries.entrySet().stream()
        .filter(cause -> !cause.getKey().endsWith(Miss.UNKNOWN))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
