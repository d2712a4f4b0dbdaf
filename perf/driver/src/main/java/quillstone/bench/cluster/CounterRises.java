package quillstone.bench.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Credits the rises of the nodes' counters to the seconds that they belong to. A node that was
 * stopped tells of its last second's work only when it wakes.
 */
final class CounterRises {
  private record Reading(Map<String, Double> counters, Map<String, Double> rise, long nanos) {}

  private final Map<Integer, Reading> readings = new HashMap<>();

  /** For each node, the first second that it has been asked about since it last answered. */
  private final Map<Integer, Consumer<Map<String, Double>>> firstUnread = new HashMap<>();

  synchronized void noteAsked(int node, Consumer<Map<String, Double>> second) {
    firstUnread.putIfAbsent(node, second);
  }

  /** A second that the node left unanswered gets at most its usual rise, and this one the rest. */
  synchronized void noteRead(
      int node, Map<String, Double> counters, long nanos, Consumer<Map<String, Double>> second) {
    Consumer<Map<String, Double>> first = firstUnread.remove(node);
    Reading before = readings.get(node);
    var rise = new TreeMap<String, Double>();
    if (before != null) {
      // A reading that came late would otherwise pass for a busy second.
      double seconds = (nanos - before.nanos) / 1e9;
      double stretch = Math.max(1, seconds / Math.max(1, Math.floor(seconds)));
      counters.forEach(
          (name, value) ->
              rise.put(
                  name, Math.max(0, value - before.counters.getOrDefault(name, 0.0)) / stretch));
      if (first != null && !first.equals(second)) {
        var earlier = new TreeMap<>(rise);
        earlier.replaceAll((name, all) -> Math.min(all, before.rise.getOrDefault(name, 0.0)));
        earlier.forEach((name, part) -> rise.merge(name, -part, Double::sum));
        first.accept(earlier);
      }
      second.accept(rise);
    }
    readings.put(node, new Reading(counters, rise, nanos));
  }
}
