package quillstone.model.schema;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quillstone.model.schema.Analyzers.Token;

/**
 * Where stop words have ended one synonym and begun another, the tokens that are left look like one
 * reading with a hole. Only the graph from before the stop words were dropped tells them apart.
 */
final class BrokenSynonyms {
  /** The place of one or more terms in the graph. */
  private record Edge(int from, int to) {
    static Edge of(Token token) {
      return new Edge(token.position(), token.end());
    }
  }

  /** An edge that takes in the dropped ones beside it. */
  private record Stretch(int from, int to, int before, int behind) {}

  private final TreeMap<Integer, Set<Edge>> byStart = new TreeMap<>();
  private final Set<Edge> kept = new HashSet<>();
  private final Map<Edge, Stretch> stretches = new HashMap<>();

  private BrokenSynonyms() {}

  /** Stretches the tokens of each such choice, so that every reading runs from end to end. */
  static void mend(List<Token> tokens, List<Token> whole) {
    var graph = new BrokenSynonyms();
    Set<Edge> all = new LinkedHashSet<>(whole.stream().map(Edge::of).toList());
    tokens.forEach(token -> graph.kept.add(Edge.of(token)));
    // A later filter that does more than drop terms has given them other positions.
    if (!all.containsAll(graph.kept)) {
      return;
    }
    all.forEach(edge -> graph.byStart.computeIfAbsent(edge.from, _ -> new HashSet<>()).add(edge));
    for (Integer start = graph.byStart.ceilingKey(0); start != null; ) {
      start = graph.byStart.ceilingKey(graph.mendChoice(start));
    }
    tokens.replaceAll(
        token ->
            graph.stretches.get(Edge.of(token))
                    instanceof Stretch(int from, int to, int before, int behind)
                ? token.spanning(from, to, before, behind)
                : token);
    tokens.sort(Comparator.comparingInt(Token::position));
  }

  /** Gives the position at which all readings that begin here meet again. */
  private int mendChoice(int start) {
    int end = start + 1;
    boolean forksOnce = true;
    for (var node : byStart.tailMap(start).entrySet()) {
      if (node.getKey() >= end) {
        break;
      }
      forksOnce &= node.getKey() == start || node.getValue().size() == 1;
      for (Edge edge : node.getValue()) {
        end = Math.max(end, edge.to);
      }
    }
    var readings = new ArrayList<List<Edge>>();
    for (Edge first : byStart.getOrDefault(start, Set.of())) {
      var reading = new ArrayList<>(List.of(first));
      while (reading.getLast().to < end && byStart.containsKey(reading.getLast().to)) {
        reading.add(byStart.getOrDefault(reading.getLast().to, Set.of()).iterator().next());
      }
      forksOnce &= reading.getLast().to == end;
      if (reading.stream().anyMatch(kept::contains)) {
        readings.add(reading);
      }
    }
    if (forksOnce
        && readings.size() > 1
        && readings.stream().mapToInt(List::size).sum()
            == readings.stream().flatMap(List::stream).distinct().count()
        && readings.stream().anyMatch(reading -> !kept.contains(reading.getFirst()))
        && readings.stream().anyMatch(reading -> !kept.contains(reading.getLast()))) {
      readings.forEach(this::stretch);
    }
    return end;
  }

  private void stretch(List<Edge> reading) {
    int from = 0;
    for (int place = 0; place < reading.size(); place++) {
      if (kept.contains(reading.get(place))) {
        int last = place;
        while (last + 1 < reading.size() && !kept.contains(reading.get(last + 1))) {
          last++;
        }
        stretches.put(
            reading.get(place),
            new Stretch(reading.get(from).from, reading.get(last).to, place - from, last - place));
        from = last + 1;
      }
    }
  }
}
