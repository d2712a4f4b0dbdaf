package quillstone.scatter.message;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Shortfall;

/** Shards that a task lacks, and what the nodes that could answer for them are doing. */
public record Holdup(ShardSet shards, List<Shortfall.Node> nodes) {
  /** The states in which a leaf would not have answered, however much time it was given. */
  private static final Set<String> UNABLE = Set.of("silent", "behind", "declined");

  /** Whether no replica could answer, so that no other delay mattered. */
  public boolean isDecisive() {
    return nodes.stream().allMatch(node -> UNABLE.contains(node.state()));
  }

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
