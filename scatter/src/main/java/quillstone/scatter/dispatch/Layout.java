package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.scatter.message.Level;

/**
 * Who can be asked for each shard. A slice and its relays have the shape of a copyset and its
 * replicas, so one router serves both.
 */
final class Layout {
  /**
   * A target, and all the shards that it can be asked for.
   *
   * @param groups the same shards, by copyset or slice
   */
  record Source(Target target, String rack, ShardSet shards, List<ShardSet> groups) {}

  static final int RELAYS_PER_SLICE = 4;

  private final List<Source> sources = new ArrayList<>();
  private final List<List<Source>> byShard;
  private final List<ShardSet> groupByShard;

  private Layout(ShardMap map, List<Copyset> groups, Level level) {
    var held = new LinkedHashMap<NodeId, List<ShardSet>>();
    for (Copyset group : groups) {
      group
          .nodes()
          .forEach(node -> held.computeIfAbsent(node, _ -> new ArrayList<>()).add(group.shards()));
    }
    Map<NodeId, String> racks = racks(map);
    var byNode = new HashMap<NodeId, Source>();
    held.forEach(
        (node, sets) -> {
          ShardSet shards = sets.stream().reduce(ShardSet.EMPTY, ShardSet::union);
          var source =
              new Source(new Target(node, level), racks.getOrDefault(node, ""), shards, sets);
          sources.add(source);
          byNode.put(node, source);
        });
    byShard = new ArrayList<>(Collections.nCopies(map.shardCount(), List.of()));
    groupByShard = new ArrayList<>(Collections.nCopies(map.shardCount(), ShardSet.EMPTY));
    for (Copyset group : groups) {
      group.shards().forEach(shard -> groupByShard.set(shard, group.shards()));
      List<Source> holders = group.nodes().stream().map(byNode::get).toList();
      group.shards().forEach(shard -> byShard.set(shard, holders));
    }
  }

  static Layout ofReplicas(ShardMap map) {
    return new Layout(map, map.copysets(), Level.LEAF);
  }

  /**
   * Each coordinator keeps to a few relays of its own in each slice, so that its links are few and
   * warm, and all coordinators together use every node.
   */
  static Layout ofRelays(ShardMap map, NodeId coordinator) {

    int rank = coordinators(map).indexOf(coordinator);
    Map<NodeId, String> racks = racks(map);
    var slices = new ArrayList<Copyset>();
    for (List<Copyset> slice : Slices.of(map.copysets())) {
      slices.add(new Copyset(relays(slice, rank, racks), ShardSet.unionOf(slice, Copyset::shards)));
    }
    return new Layout(map, slices, Level.RELAY);
  }

  static List<NodeId> coordinators(ShardMap map) {
    return map.members().stream()
        .filter(each -> each.has(Role.COORDINATOR))
        .map(Member::id)
        .toList();
  }

  List<Source> sources() {
    return sources;
  }

  /** Cuts the shards into sets that have the same sources, and leaves out those with none. */
  List<ShardSet> divide(ShardSet shards) {
    var groups = new ArrayList<ShardSet>();
    ShardSet left = shards;
    for (int shard = left.next(0); shard >= 0; shard = left.next(shard + 1)) {
      if (!sourcesOf(shard).isEmpty()) {
        groups.add(groupByShard.get(shard).intersect(left));
        left = left.minus(groups.getLast());
      }
    }
    return groups;
  }

  List<Source> sourcesOf(int shard) {
    return shard < byShard.size() ? byShard.get(shard) : List.of();
  }

  /** Takes nodes from different copysets, so that their leaf work can shift to their peers. */
  private static List<NodeId> relays(List<Copyset> slice, int rank, Map<NodeId, String> racks) {
    var nodes = new ArrayList<NodeId>();
    for (int slot = 0; slot < 3; slot++) {
      for (int i = 0; i < slice.size(); i++) {
        List<NodeId> members = slice.get(i).nodes();
        nodes.add(members.get((slot + i) % members.size()));
      }
    }
    nodes = new ArrayList<>(new LinkedHashSet<>(nodes));
    Collections.rotate(nodes, -rank * RELAYS_PER_SLICE);
    var racksTaken = new HashSet<String>();
    var otherRacksFirst = new ArrayList<NodeId>();
    for (NodeId node : nodes) {
      if (racksTaken.add(racks.getOrDefault(node, ""))) {
        otherRacksFirst.add(node);
      }
    }
    otherRacksFirst.addAll(nodes);
    return otherRacksFirst.stream().distinct().limit(RELAYS_PER_SLICE).toList();
  }

  private static Map<NodeId, String> racks(ShardMap map) {
    var racks = new HashMap<NodeId, String>();
    map.members().forEach(member -> racks.put(member.id(), member.rack()));
    return racks;
  }
}
