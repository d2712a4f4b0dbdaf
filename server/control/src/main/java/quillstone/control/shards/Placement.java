package quillstone.control.shards;

import java.util.LinkedHashMap;
import java.util.List;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * Where some shards live, which is as much as every node knows of every group.
 *
 * @param involved the members, and any others that may have a copy which counts
 */
public record Placement(ShardSet shards, List<NodeId> members, List<NodeId> involved) {
  /** One for all the groups that have the same nodes. */
  public static List<Placement> of(Groups groups) {
    record Nodes(List<NodeId> members, List<NodeId> involved) {}
    var byNodes = new LinkedHashMap<Nodes, ShardSet>();
    for (Group group : groups.list()) {
      byNodes.merge(new Nodes(group.members(), group.involved()), group.shards(), ShardSet::union);
    }
    return byNodes.entrySet().stream()
        .map(each -> new Placement(each.getValue(), each.getKey().members, each.getKey().involved))
        .toList();
  }
}
