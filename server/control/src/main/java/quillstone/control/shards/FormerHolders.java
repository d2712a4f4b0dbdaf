package quillstone.control.shards;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * The nodes whose disks may still have text of shards that no longer concern them. A node stays
 * here until it reports that it has purged them, whatever its roles, and though it leaves the
 * roster.
 *
 * @param serial rises with each departure, so that a late report cannot clear a later one
 */
public record FormerHolders(long serial, List<Departure> departures) {
  /** Before the record was begun, when any node may have held any shard. */
  public static final FormerHolders UNKNOWN = new FormerHolders(0, List.of());

  /** Shards that left a node together. */
  public record Departure(NodeId node, ShardSet shards, long serial) {}

  /** Begins the record: each node that has ever started as a data node may have had any shard. */
  static FormerHolders assumingTheWorst(Collection<NodeId> everStarted, Groups groups) {
    ShardSet all = ShardSet.unionOf(groups.list(), Group::shards);
    Map<NodeId, ShardSet> before = new TreeMap<>();
    everStarted.forEach(node -> before.put(node, all));
    // A revision is above every serial of an earlier era.
    return new FormerHolders(groups.revision(), List.of()).after(before, groups.holders(all));
  }

  public boolean isKnown() {
    return serial != 0;
  }

  /** The shards of which some former holder may still have text. */
  public ShardSet shards() {
    return isKnown() ? ShardSet.unionOf(departures, Departure::shards) : ShardSet.ALL;
  }

  /** In order of name. */
  public Map<NodeId, ShardSet> byNode() {
    var left = new TreeMap<NodeId, ShardSet>();
    departures.forEach(each -> left.merge(each.node, each.shards, ShardSet::union));
    return left;
  }

  public ShardSet shardsOf(NodeId node) {
    return byNode().getOrDefault(node, ShardSet.EMPTY);
  }

  /** As much as one node needs to know. */
  public FormerHolders about(NodeId node) {
    return without(each -> each.node.equals(node) ? ShardSet.EMPTY : each.shards);
  }

  /** The record after some shards' holders have changed. Those who return are holders again. */
  FormerHolders after(Map<NodeId, ShardSet> before, Map<NodeId, ShardSet> now) {
    if (!isKnown() || before.equals(now)) {
      return this;
    }
    var all =
        new ArrayList<>(
            without(
                    each ->
                        now.getOrDefault(each.node, ShardSet.EMPTY)
                            .union(before.getOrDefault(each.node, ShardSet.EMPTY)))
                .departures);
    before.forEach(
        (node, held) -> {
          ShardSet gone = held.minus(now.getOrDefault(node, ShardSet.EMPTY));
          if (!gone.isEmpty()) {
            all.add(new Departure(node, gone, serial + 1));
          }
        });
    return all.equals(departures) ? this : new FormerHolders(serial + 1, List.copyOf(all));
  }

  FormerHolders after(ShardCommand.Purged purged) {
    return without(
        each ->
            each.node.equals(purged.node()) && each.serial <= purged.serial()
                ? purged.shards()
                : ShardSet.EMPTY);
  }

  private FormerHolders without(Function<Departure, ShardSet> cleared) {
    return new FormerHolders(
        serial,
        departures.stream()
            .map(d -> new Departure(d.node, d.shards.minus(cleared.apply(d)), d.serial))
            .filter(departure -> !departure.shards.isEmpty())
            .toList());
  }
}
