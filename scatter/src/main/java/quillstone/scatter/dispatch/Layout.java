package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
  /** A target, and all the shards that it can be asked for. */
  record Source(Target target, String rack, ShardSet shards) {}

  private static final int RELAYS_PER_SLICE = 4;

  /** It bounds the peers of a relay, whatever the size of the cluster. */
  private static final int MAX_COPYSETS_PER_SLICE = 32;

  private final List<Source> sources = new ArrayList<>();
  private final List<List<Source>> byShard;
  private final int groups;

  private Layout(ShardMap map, List<Copyset> groups, Level level) {
    var held = new LinkedHashMap<NodeId, ShardSet>();
    for (Copyset group : groups) {
      group.nodes().forEach(node -> held.merge(node, group.shards(), ShardSet::union));
    }
    Map<NodeId, String> racks = racks(map);
    var byNode = new HashMap<NodeId, Source>();
    held.forEach(
        (node, shards) -> {
          var source = new Source(new Target(node, level), racks.getOrDefault(node, ""), shards);
          sources.add(source);
          byNode.put(node, source);
        });
    byShard = new ArrayList<>(Collections.nCopies(map.shardCount(), List.of()));
    for (Copyset group : groups) {
      List<Source> holders = group.nodes().stream().map(byNode::get).toList();
      group.shards().forEach(shard -> byShard.set(shard, holders));
    }
    this.groups = groups.size();
  }

  static Layout ofReplicas(ShardMap map) {
    return new Layout(map, map.copysets(), Level.LEAF);
  }

  /**
   * Cuts n copysets into about √n slices. Each coordinator keeps to a few relays of its own in each
   * slice, so that its links are few and warm, and all coordinators together use every node.
   */
  static Layout ofRelays(ShardMap map, NodeId coordinator) {
    List<Copyset> copysets = map.copysets();
    int width = Math.min(MAX_COPYSETS_PER_SLICE, (int) Math.ceil(Math.sqrt(copysets.size())));
    int count = Math.ceilDiv(copysets.size(), width);
    int rank =
        map.members().stream()
            .filter(member -> member.has(Role.COORDINATOR))
            .map(Member::id)
            .toList()
            .indexOf(coordinator);
    Map<NodeId, String> racks = racks(map);
    var slices = new ArrayList<Copyset>();
    for (int i = 0; i < count; i++) {
      var slice = copysets.subList(i * copysets.size() / count, (i + 1) * copysets.size() / count);
      slices.add(new Copyset(relays(slice, rank, racks), ShardSet.unionOf(slice, Copyset::shards)));
    }
    return new Layout(map, slices, Level.RELAY);
  }

  List<Source> sources() {
    return sources;
  }

  List<Source> sourcesOf(int shard) {
    return shard < byShard.size() ? byShard.get(shard) : List.of();
  }

  /** How many copysets or slices there are. */
  int groups() {
    return groups;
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
