package quillstone.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import quillstone.control.shards.Group;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;

/**
 * Places a new collection's shards. They go on the copysets that exist, so that its searches share
 * their messages with the others', and no further three nodes can lose a shard together.
 */
public final class CollectionPlacer {
  /** Each node's replicas of the new collection, and of all. */
  private final Map<NodeId, Integer> own = new HashMap<>();

  private final Map<NodeId, Integer> all = new HashMap<>();

  private CollectionPlacer(List<Copyset> existing) {
    existing.forEach(
        set -> set.nodes().forEach(node -> all.merge(node, set.shards().size(), Integer::sum)));
  }

  /**
   * The copysets of shards that count from 0.
   *
   * @param wanted the data nodes that are not draining
   * @param alive a copyset needs a majority among them
   */
  public static List<Copyset> place(
      int shardCount, List<Copyset> existing, List<Member> wanted, Set<NodeId> alive) {
    Set<NodeId> names = wanted.stream().map(Member::id).collect(Collectors.toSet());
    List<List<NodeId>> usable =
        existing.stream()
            .map(Copyset::nodes)
            .filter(
                nodes ->
                    names.containsAll(nodes)
                        && nodes.stream().filter(alive::contains).count() >= Group.MAJORITY)
            .toList();
    List<Member> up = wanted.stream().filter(member -> alive.contains(member.id())).toList();
    // A few small collections leave nodes without any replica.
    long covered = usable.stream().flatMap(List::stream).distinct().filter(alive::contains).count();
    if (usable.isEmpty() || (covered < up.size() && up.size() >= Group.REPLICAS)) {
      List<Member> nodes = up.size() >= Group.REPLICAS ? up : wanted;
      usable = Layout.place(nodes.size(), nodes, 1).stream().map(Copyset::nodes).toList();
    }
    return new CollectionPlacer(existing).deal(shardCount, usable);
  }

  /** Spreads this collection evenly first, since one collection may hold nearly all the data. */
  private List<Copyset> deal(int shardCount, List<List<NodeId>> copysets) {
    Comparator<List<NodeId>> emptiest =
        Comparator.<List<NodeId>>comparingInt(nodes -> sum(own, nodes))
            .thenComparingInt(nodes -> sum(all, nodes));
    var counts = new LinkedHashMap<List<NodeId>, Integer>();
    for (int shard = 0; shard < shardCount; shard++) {
      List<NodeId> chosen = Collections.min(copysets, emptiest);
      counts.merge(chosen, 1, Integer::sum);
      chosen.forEach(node -> own.merge(node, 1, Integer::sum));
    }
    var placed = new ArrayList<Copyset>();
    int from = 0;
    for (var count : counts.entrySet()) {
      placed.add(new Copyset(count.getKey(), ShardSet.range(from, from + count.getValue())));
      from += count.getValue();
    }
    return placed;
  }

  private static int sum(Map<NodeId, Integer> loads, List<NodeId> nodes) {
    int sum = 0;
    for (NodeId node : nodes) {
      sum += loads.getOrDefault(node, 0);
    }
    return sum;
  }
}
