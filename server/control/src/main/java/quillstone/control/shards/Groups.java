package quillstone.control.shards;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Mark;

/**
 * The groups at one moment, in order of their first shard. No shard is in two of them.
 *
 * @param revision the latest view of any group. Views and boot numbers are drawn from it
 */
public record Groups(long revision, List<Group> list) {
  public Groups {
    list = list.stream().sorted(Comparator.comparingInt(g -> g.shards().next(0))).toList();
  }

  /** Whether the controllers have ever lost entries. */
  public boolean followAcceptedLoss() {
    return ViewFloors.followsAcceptedLoss(revision);
  }

  /** The shards of each three nodes. */
  public List<Copyset> copysets() {
    var byMembers = new LinkedHashMap<List<NodeId>, ShardSet>();
    list.forEach(group -> byMembers.merge(group.members(), group.shards(), ShardSet::union));
    return byMembers.entrySet().stream().map(e -> new Copyset(e.getKey(), e.getValue())).toList();
  }

  /** The shards in which each node has a seat, in order of name. */
  public Map<NodeId, ShardSet> shardsByNode() {
    var seated = new TreeMap<NodeId, ShardSet>();
    for (Group group : list) {
      group.members().forEach(node -> seated.merge(node, group.shards(), ShardSet::union));
    }
    return seated;
  }

  /** Those of the given shards that concern each node, in a new map in order of name. */
  public Map<NodeId, ShardSet> holders(ShardSet shards) {
    var holders = new TreeMap<NodeId, ShardSet>();
    for (Group group : list) {
      if (group.shards().intersects(shards)) {
        ShardSet held = group.shards().intersect(shards);
        group.holders().forEach(node -> holders.merge(node, held, ShardSet::union));
      }
    }
    return holders;
  }

  /** The shards in which the node is {@link Group#leftOut}. */
  public ShardSet leftOutAt(NodeId node) {
    return ShardSet.unionOf(
        list.stream().filter(group -> group.leftOut().contains(node)).toList(), Group::shards);
  }

  /** This state, with the node left out in the given shards too. */
  public Groups leavingOut(NodeId node, ShardSet shards) {
    return with(
        revision,
        list.stream()
            .filter(group -> group.shards().intersects(shards))
            .map(group -> group.about(shards))
            .map(g -> g.withLeftOut(Stream.concat(g.leftOut().stream(), Stream.of(node)).toList()))
            .toList());
  }

  public List<Mark> marks() {
    return list.stream()
        .flatMap(group -> group.seats().stream())
        .map(Seat::mark)
        .filter(Objects::nonNull)
        .toList();
  }

  /** These marks and views. Any revision will do, but each view above it takes a few bytes. */
  public Evidence.ByMarks evidence(long commonRevision) {
    List<Evidence.NewView> newViews =
        list.stream()
            .filter(group -> group.view() > commonRevision)
            .map(group -> new Evidence.NewView(group.shards(), group.view()))
            .toList();
    return new Evidence.ByMarks(commonRevision, newViews, marks());
  }

  /** This state, with the given groups in place of whatever held their shards. */
  public Groups with(long newRevision, List<Group> changed) {
    ShardSet replaced = ShardSet.unionOf(changed, Group::shards);
    var all = new ArrayList<>(changed);
    for (Group group : list) {
      ShardSet kept = group.shards().minus(replaced);
      if (!kept.isEmpty()) {
        all.add(kept.equals(group.shards()) ? group : group.about(kept));
      }
    }
    return new Groups(newRevision, all);
  }
}
