package quillstone.control.shards;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Added;

/**
 * The nodes whose disks may still have text of shards that no longer concern them. A node stays
 * here until it reports that it has purged them, whatever its roles, and though it leaves the
 * roster. A data folder that a node has replaced by another reports nothing, so it stays until the
 * operator says that it is wiped.
 *
 * @param serial rises with each departure, so that a late report cannot clear a later one
 * @param replaced what may be in the folders that nodes have replaced
 */
public record FormerHolders(
    long serial, List<Departure> departures, @Added(1) List<Departure> replaced) {
  /** Before the record was begun, when any node may have held any shard. */
  public static final FormerHolders UNKNOWN = new FormerHolders(0, List.of(), List.of());

  /** Shards that left a node together. */
  public record Departure(NodeId node, ShardSet shards, long serial) {}

  /** Begins the record: each node that has ever started as a data node may have had any shard. */
  FormerHolders assumingTheWorst(Collection<NodeId> everStarted, Groups groups) {
    ShardSet all = shardsIn(groups);
    Map<NodeId, ShardSet> before = new TreeMap<>();
    everStarted.forEach(node -> before.put(node, all));
    // A revision is above every serial of an earlier era.
    return new FormerHolders(groups.revision(), List.of(), replaced)
        .after(before, groups.holders(all));
  }

  /** No node can declare what a replaced folder has, so that part is not begun anew. */
  FormerHolders afterLostEntries() {
    return new FormerHolders(0, List.of(), replaced);
  }

  public boolean isKnown() {
    return serial != 0;
  }

  /** The shards of which some former holder may still have text. */
  public ShardSet shards() {
    return isKnown()
        ? ShardSet.unionOf(departures, Departure::shards)
            .union(ShardSet.unionOf(replaced, Departure::shards))
        : ShardSet.ALL;
  }

  /** What each node must clear from its present folder, in order of name. */
  public Map<NodeId, ShardSet> byNode() {
    return byNode(departures);
  }

  /** What may be in the folders that each node has replaced, in order of name. */
  public Map<NodeId, ShardSet> replacedByNode() {
    return byNode(replaced);
  }

  private static Map<NodeId, ShardSet> byNode(List<Departure> some) {
    var left = new TreeMap<NodeId, ShardSet>();
    some.forEach(each -> left.merge(each.node, each.shards, ShardSet::union));
    return left;
  }

  public ShardSet shardsOf(NodeId node) {
    return byNode().getOrDefault(node, ShardSet.EMPTY);
  }

  /** With the departures of these nodes alone. */
  public FormerHolders about(Predicate<NodeId> nodes) {
    return without(each -> nodes.test(each.node) ? ShardSet.EMPTY : each.shards);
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
    return all.equals(departures)
        ? this
        : new FormerHolders(serial + 1, List.copyOf(all), replaced);
  }

  /** The record once the node runs in another folder. */
  FormerHolders afterReplacing(NodeId node, Groups groups) {
    ShardSet had =
        isKnown()
            ? groups
                .holders(ShardSet.ALL)
                .getOrDefault(node, ShardSet.EMPTY)
                .union(shardsOf(node))
                .union(groups.leftOutAt(node))
            : shardsIn(groups);
    if (had.isEmpty()) {
      return this;
    }
    long next = isKnown() ? serial + 1 : 0;
    var all = new ArrayList<>(replaced);
    all.removeIf(each -> each.node.equals(node));
    all.add(
        new Departure(node, had.union(replacedByNode().getOrDefault(node, ShardSet.EMPTY)), next));
    return new FormerHolders(next, departures, List.copyOf(all));
  }

  FormerHolders after(ShardCommand.Wiped wiped) {
    return new FormerHolders(
        serial,
        departures,
        replaced.stream()
            .filter(each -> !each.node.equals(wiped.node()) || each.serial > wiped.serial())
            .toList());
  }

  private static ShardSet shardsIn(Groups groups) {
    return ShardSet.unionOf(groups.list(), Group::shards);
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
            .toList(),
        replaced);
  }
}
