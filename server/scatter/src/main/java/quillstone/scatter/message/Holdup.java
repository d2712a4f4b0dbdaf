package quillstone.scatter.message;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.TreeMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Shortfall;

/** Shards that a task lacks, and what the nodes that could answer for them are doing. */
public record Holdup(ShardSet shards, List<Shortfall.Node> nodes) {
  /** Such as "1 queued, 2 silent". */
  public String cause() {
    if (nodes.size() == 1 && nodes.getFirst().state().endsWith("stalled")) {
      return nodes.getFirst().state();
    }
    return nodes.stream()
        .collect(groupingBy(Shortfall.Node::state, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .map(state -> state.getValue() + " " + state.getKey())
        .collect(joining(", "));
  }
}
