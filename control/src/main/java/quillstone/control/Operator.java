package quillstone.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.control.Controllers.Receipt;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Command;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;

/**
 * What an operator may do to a cluster, through a coordinator that has joined it. Any thread may
 * call it. A request that cannot be met fails with an {@link IllegalArgumentException}.
 */
public record Operator(ControlClient client) {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * What the cluster needs a node for. It can be stopped for good once that is nothing.
   *
   * @param replicas how many it must keep, those that it is still handing over included
   */
  public record NodeDuties(int replicas, boolean controller) {}

  /** Starts or stops moving all replicas off the node, and gives its duties. */
  public CompletableFuture<NodeDuties> drain(NodeId node, boolean draining) {
    return client
        .order(new Command.Drain(node, draining), PATIENCE_NANOS)
        .thenApply(receipt -> duties(accepted(receipt).state(), node));
  }

  /** Lets the cluster take every kind of write, and no more of a backup. It is safe to repeat. */
  public CompletableFuture<Void> endRestore() {
    return client.order(new Command.EndRestore(), PATIENCE_NANOS).thenAccept(Operator::accepted);
  }

  /** Changes the cluster's settings. Other nodes learn of it at their next heartbeat. */
  public CompletableFuture<Void> configure(Map<String, String> values, List<String> reset) {
    return client
        .order(new Command.Configure(values, reset), PATIENCE_NANOS)
        .thenAccept(Operator::accepted);
  }

  public CompletableFuture<Map<String, String>> settings() {
    return client.read(PATIENCE_NANOS).thenApply(ClusterState::settings);
  }

  public CompletableFuture<NodeDuties> dutiesOf(NodeId node) {
    return client
        .read(PATIENCE_NANOS)
        .thenApply(
            state -> {
              if (state.members().stream().noneMatch(member -> member.id().equals(node))) {
                throw new IllegalArgumentException("no node is named " + node);
              }
              return duties(state, node);
            });
  }

  /**
   * Makes the node's copy the truth for those of its shards that have no live majority, and gives
   * those shards. Acknowledged writes that it lacks may be lost.
   */
  public CompletableFuture<ShardSet> trust(NodeId node) {
    return client
        .read(PATIENCE_NANOS)
        .thenCompose(_ -> client.status(PATIENCE_NANOS))
        .thenCompose(
            status -> {
              List<NodeId> alive = aliveIn(status);
              if (!alive.contains(node)) {
                throw new IllegalArgumentException(node + " is not a node that is up");
              }
              ShardSet stuck =
                  client.state().shardMap().allShards().minus(status.servedBy(Group.MAJORITY));
              return trust(node, stuck, alive, client.state());
            });
  }

  /** The ledger counts a node that has died as serving, so those are first declared lost. */
  private CompletableFuture<ShardSet> trust(
      NodeId node, ShardSet stuck, List<NodeId> alive, ClusterState state) {
    ShardSet own = ShardSet.EMPTY;
    for (Group group : state.groups().list()) {
      ShardSet shards = group.shards().intersect(stuck);
      if (shards.isEmpty() || group.seatOf(node) == null) {
        continue;
      }
      own = own.union(shards);
      for (Seat seat : group.seats()) {
        if (seat.serving() && !alive.contains(seat.node())) {
          return client
              .submit(new ShardCommand.Lost(seat.node(), group.view(), shards), PATIENCE_NANOS)
              .thenCompose(receipt -> trust(node, stuck, alive, receipt.state()));
        }
      }
    }
    if (own.isEmpty()) {
      return completedFuture(own);
    }
    return client
        .submit(new ShardCommand.Trust(own, node), PATIENCE_NANOS)
        .thenApply(receipt -> ((ShardOutcome.Changed) accepted(receipt).outcome()).shards());
  }

  private static List<NodeId> aliveIn(ClusterStatus status) {
    return status.nodes().stream()
        .filter(ClusterStatus.NodeStatus::alive)
        .map(node -> node.member().id())
        .toList();
  }

  private NodeDuties duties(ClusterState state, NodeId node) {
    int replicas =
        state.groups().list().stream()
            .filter(group -> group.concerns(node))
            .mapToInt(group -> group.shards().size())
            .sum();
    return new NodeDuties(replicas, client.isController(node));
  }

  private static Receipt accepted(Receipt receipt) {
    if (receipt.outcome() instanceof ShardOutcome.Rejected(String why)) {
      throw new IllegalArgumentException(why);
    }
    return receipt;
  }
}
