package quillstone.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which nodes hold each shard, and so which ones a fault picks. Drivers and hosts that read the
 * same map pick the same nodes.
 */
public record ShardMap(SortedMap<Integer, SortedSet<String>> holders) {
  /** From the rows of {@code _cat/shards}. */
  static ShardMap of(JsonNode rows) {
    var holders = new TreeMap<Integer, SortedSet<String>>();
    for (JsonNode row : rows) {
      holders
          .computeIfAbsent(row.path("shard").asInt(), _ -> new TreeSet<>())
          .add(row.path("node").asText());
    }
    return new ShardMap(holders);
  }

  SortedSet<String> nodes() {
    var nodes = new TreeSet<String>();
    holders.values().forEach(nodes::addAll);
    return nodes;
  }

  /** So many nodes, no two of which share a shard. */
  List<String> strangers(int count) throws IOException {
    var chosen = new ArrayList<String>();
    var peers = new HashSet<String>();
    for (String node : nodes()) {
      if (chosen.size() < count && !peers.contains(node)) {
        chosen.add(node);
        holders.values().stream().filter(set -> set.contains(node)).forEach(peers::addAll);
      }
    }
    if (chosen.size() < count) {
      throw new IOException("the cluster has no " + count + " nodes that share no shard");
    }
    return chosen;
  }

  /** Two of the first shard's nodes, which {@link Fault#TWO_KILLED} kills. */
  List<String> victims() {
    return holders.firstEntry().getValue().stream().limit(2).toList();
  }

  /** Whether the shard has no majority without the {@link #victims}. */
  public boolean needsVictims(int shard) {
    return holders.getOrDefault(shard, new TreeSet<>()).containsAll(victims());
  }
}
