package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;

/**
 * Finds out whether some takedowns' text is gone from every node. Owned by the loop.
 *
 * <ol>
 *   <li>Each of a shard's three replicas shows that it has the takedowns, and then makes a pass.
 *   <li>The controllers show that the shard has kept its view meanwhile, and is not moving. So
 *       those three copies are still the ones that were erased, and any later copy is of them.
 *   <li>Every other data node shows that it does not hold the shard, and then makes a pass. One
 *       that held it once may have been away, and nothing records which did.
 * </ol>
 *
 * <p>A shard that fails any step is left for the next inspection.
 */
final class Inspection {
  private static final long READ_NANOS = SECONDS.toNanos(5);

  private final Orders orders;
  private final List<Key> keys;
  private ShardSet erased;

  private Inspection(Orders orders, List<Key> keys) {

    this.orders = orders;
    this.keys = keys;
    this.erased = ShardSet.of(keys, Key::shard);
  }

  /** Gives the keys whose text is gone. It waits for as long as any data node is away. */
  static CompletableFuture<List<Key>> run(
      Loop loop, Controllers controllers, Orders orders, List<Key> keys) {
    var inspection = new Inspection(orders, keys);
    Groups before = controllers.state().groups();
    return inspection
        .askReplicas(before)
        .thenCompose(_ -> controllers.read(READ_NANOS))
        .thenComposeAsync(after -> inspection.askOthers(before, after), loop)
        .thenApply(_ -> inspection.keysIn(inspection.erased));
  }

  private CompletableFuture<Void> askReplicas(Groups groups) {
    groups
        .shardsByNode()
        .forEach((node, shards) -> orders.add(node, keysIn(shards), ShardSet.EMPTY));
    return giveOrders();
  }

  private CompletableFuture<Void> askOthers(Groups before, ClusterState after) {
    erased = erased.intersect(ShardSet.unionOf(after.groups().list(), g -> steady(before, g)));
    Map<NodeId, ShardSet> seats = after.groups().shardsByNode();

    for (Member member : after.members()) {
      ShardSet foreign = erased.minus(seats.getOrDefault(member.id(), ShardSet.EMPTY));
      if (member.has(Role.DATA)) {
        orders.add(member.id(), List.of(), foreign);
      }
    }
    return giveOrders();
  }

  /** The group's shards that have had the same three serving copies all along. */
  private static ShardSet steady(Groups before, Group group) {
    if (group.moving() || group.servingCount() < Group.REPLICAS) {
      return ShardSet.EMPTY;
    }
    return group
        .shards()
        .intersect(
            ShardSet.unionOf(
                before.list(), old -> old.view() == group.view() ? old.shards() : ShardSet.EMPTY));
  }

  private CompletableFuture<Void> giveOrders() {
    return orders.give().thenAccept(doubtful -> erased = erased.minus(doubtful));
  }

  private List<Key> keysIn(ShardSet shards) {
    return keys.stream().filter(key -> shards.contains(key.shard())).toList();
  }
}
