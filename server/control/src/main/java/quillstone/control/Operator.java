package quillstone.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.control.Controllers.Receipt;
import quillstone.control.client.Inspections.Grounds;
import quillstone.control.client.Presence;
import quillstone.control.shards.FormerHolders;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Command;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionEntry;

/**
 * What an operator may do to a cluster, through a coordinator that has joined it. Any thread may
 * call it. A request that cannot be met fails with an {@link IllegalArgumentException}.
 */
public record Operator(ControlClient client, Requester requester) {
  static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * What the cluster needs a node for. It can be stopped for good once that is nothing.
   *
   * @param replicas how many it must keep, those that it is still handing over or purging included
   * @param unpurged whether it is away with text on its disk
   */
  public record NodeDuties(int replicas, boolean controller, boolean unpurged) {}

  public Operator(ControlClient client) {
    this(client, Requester.INSIDE);
  }

  /** Gives no command once that requester has gone. */
  public Operator onBehalfOf(Requester waiting) {
    return new Operator(client, waiting);
  }

  /** Starts or stops moving all replicas off the node, and gives its duties. */
  public CompletableFuture<NodeDuties> drain(NodeId node, boolean draining) {
    return client
        .orderOnce(new Command.Drain(node, draining), requester, PATIENCE_NANOS)
        .thenCompose(receipt -> duties(accepted(receipt).state(), node));
  }

  /** The same for all of several nodes, so that none is given replicas of another, or for none. */
  public CompletableFuture<Void> drain(List<NodeId> nodes, boolean draining) {
    return client
        .orderOnce(new Command.DrainAll(nodes, draining), requester, PATIENCE_NANOS)
        .thenAccept(Operator::accepted);
  }

  /** Changes the cluster's settings. Other nodes learn of it at their next heartbeat. */
  public CompletableFuture<Void> configure(Map<String, String> values, List<String> reset) {
    return client
        .orderOnce(new Command.Configure(values, reset), requester, PATIENCE_NANOS)
        .thenAccept(Operator::accepted);
  }

  public CompletableFuture<Map<String, String>> settings() {
    return client.read(PATIENCE_NANOS).thenApply(ClusterState::settings);
  }

  public CompletableFuture<NodeDuties> dutiesOf(NodeId node) {
    return client
        .read(PATIENCE_NANOS)
        .thenCompose(
            state -> {
              if (state.members().stream().noneMatch(member -> member.id().equals(node))
                  && state.formerHolders().shardsOf(node).isEmpty()) {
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
    return trust(node, /* evenIfEmpty= */ false);
  }

  /** The same, where the operator may have agreed to go on with an index that was deleted. */
  public CompletableFuture<ShardSet> trust(NodeId node, boolean evenIfEmpty) {
    return groundsForOverride()
        .thenCompose(
            grounds -> {
              ClusterStatus status = grounds.status();
              Set<NodeId> up = status.alive();
              if (!up.contains(node)) {
                throw new IllegalArgumentException(node + " is not a node that is up");
              }
              Set<NodeId> alive =
                  client.state().members().stream()
                      .filter(member -> member.has(Role.DATA))
                      .map(Member::id)
                      .filter(up::contains)
                      .collect(toSet());
              ShardSet stuck =
                  client.state().shardMap().allShards().minus(status.servedBy(Group.MAJORITY));
              for (Group group : client.state().groups().list()) {
                if (group.shards().intersects(stuck) && group.seatOf(node) != null) {
                  requireAway(
                      grounds,
                      group.members().stream().filter(member -> !up.contains(member)).toList());
                }
              }
              if (!evenIfEmpty) {
                requireNotDeleted(node, stuck, client.state());
              }
              return Presence.confirm(requester, client.state())
                  .thenCompose(state -> trust(node, stuck, alive, state));
            });
  }

  /** An index whose deletion was among lost entries is listed again, and its files are gone. */
  private static void requireNotDeleted(NodeId node, ShardSet stuck, ClusterState state) {
    ShardSet lacking =
        ShardSet.unionOf(
                state.groups().list(),
                group -> {
                  Seat seat = group.seatOf(node);
                  return seat != null && seat.status() == Seat.Status.INCOMPLETE
                      ? group.shards()
                      : ShardSet.EMPTY;
                })
            .intersect(stuck);
    List<String> indices =
        state.catalog().entries().stream()
            .filter(entry -> entry.shards().intersects(lacking))
            .map(CollectionEntry::name)
            .toList();
    if (state.groups().followAcceptedLoss() && !indices.isEmpty()) {
      throw new IllegalArgumentException(
          ("nothing was overridden: %s has no whole copy of %s. An index whose deletion `accept-loss` gave up would come back empty, without its documents and its takedowns, so that any id could be put again."
                  + " An index that had replaced it may have them, or a folder that health calls unknown: keep those, and read docs/operations/overrides.md."
                  + " To go on all the same, add --even-if-empty (?even_if_empty=true)")
              .formatted(node, indices));
    }
  }

  /** Which of a node's disks an operator has wiped. */
  public enum WipedDisk {
    /** The one that a node which is away last ran on. */
    ABSENT,
    /** The folders that it ran in before that one. */
    REPLACED
  }

  /** The operator's word as it was taken, and the shards whose receipts were waiting for it. */
  public record Wipe(WipedDisk disk, ShardSet shards) {}

  /** The same with no disk named, which gives only the shards. */
  public CompletableFuture<ShardSet> declareWiped(NodeId node) {
    return declareWiped(node, null).thenApply(Wipe::shards);
  }

  /**
   * Takes the operator's word that no text is left on one of a node's disks. To repeat it changes
   * nothing.
   *
   * @param named may be null if only one can be meant
   */
  public CompletableFuture<Wipe> declareWiped(NodeId node, @Nullable WipedDisk named) {
    return groundsForOverride()
        .thenCompose(
            grounds -> {
              ClusterState state = client.state();
              FormerHolders former = state.formerHolders();
              ShardSet replaced = former.replacedByNode().getOrDefault(node, ShardSet.EMPTY);
              boolean up = grounds.status().alive().contains(node);
              if (named == null && !up && !replaced.isEmpty()) {
                throw new IllegalArgumentException(
                    ("nothing was overridden: %s is away, and has also replaced a data folder. Say which is wiped:"
                            + " --absent (?disk=absent) for the disk that it last ran on, or --replaced (?disk=replaced) for the earlier folder")
                        .formatted(node));
              }
              if (named == WipedDisk.REPLACED || (named == null && !replaced.isEmpty())) {
                var wipe = new Wipe(WipedDisk.REPLACED, replaced);
                // A cluster that records no folders yet could not read the command.
                return replaced.isEmpty()
                    ? CompletableFuture.completedFuture(wipe)
                    : declare(new ShardCommand.Wiped(node, former.serial()), wipe);
              }
              if (up) {
                throw new IllegalArgumentException(node + " is up, and clears its own disk");
              }
              requireAway(grounds, List.of(node));
              if (!held(state, node).isEmpty()) {
                throw new IllegalArgumentException(node + " still has replicas: drain it first");
              }
              ShardSet shards = former.shardsOf(node);
              return declare(
                  new ShardCommand.Purged(node, shards, former.serial()),
                  new Wipe(WipedDisk.ABSENT, shards));
            });
  }

  private CompletableFuture<Wipe> declare(ShardCommand fact, Wipe wipe) {
    return Presence.confirm(requester, fact)
        .thenCompose(command -> client.submit(command, PATIENCE_NANOS))
        .thenApply(_ -> wipe);
  }

  private static void requireAway(Grounds grounds, List<NodeId> nodes) {
    grounds
        .absences()
        .doubtAbout(nodes)
        .ifPresent(
            doubt -> {
              throw new IllegalArgumentException("nothing was overridden: " + doubt);
            });
  }

  private CompletableFuture<Grounds> groundsForOverride() {
    return client
        .read(PATIENCE_NANOS)
        .thenCompose(_ -> client.groundsForOverride(PATIENCE_NANOS))
        .thenApply(
            grounds -> {
              if (grounds.status().leader() == null) {
                throw new IllegalArgumentException(
                    "the controllers cannot tell yet which nodes are up, or their leader does not answer this node, so nothing was overridden: look at the status, and run it again if it still asks for that");
              }
              return grounds;
            });
  }

  /** The ledger counts a node that has died as serving, so those are first declared lost. */
  private CompletableFuture<ShardSet> trust(
      NodeId node, ShardSet stuck, Set<NodeId> alive, ClusterState state) {
    ShardSet own = ShardSet.EMPTY;
    for (Group group : state.groups().list()) {
      ShardSet shards = group.shards().intersect(stuck);
      if (shards.isEmpty() || group.seatOf(node) == null) {
        continue;
      }
      if (!alive.contains(node)) {
        throw new IllegalArgumentException(node + " runs without the data role");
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
    var trust =
        new ShardCommand.Trust(own, node, state.groups().revision(), /* remembered= */ true);
    return client
        .orderOnce(new Command.OnShards(trust), requester, PATIENCE_NANOS)
        .thenApply(receipt -> trusted(trust, accepted(receipt)));
  }

  private static ShardSet trusted(ShardCommand.Trust trust, Receipt receipt) {
    ShardSet changed = ((ShardOutcome.Changed) receipt.outcome()).shards();
    ShardSet passedOver = trust.shards().minus(changed);
    for (Group group : receipt.state().groups().list()) {
      if (group.shards().intersects(passedOver)
          && group.servingCount() < Group.MAJORITY
          && !group.overridden()) {
        throw new IllegalArgumentException(
            "the replicas of shards %s changed meanwhile, so those were not overridden: look at the status, and run it again if they still wait"
                .formatted(group.shards().intersect(passedOver)));
      }
    }
    return changed;
  }

  private CompletableFuture<NodeDuties> duties(ClusterState state, NodeId node) {
    int held = held(state, node).size();
    int unpurged = state.formerHolders().shardsOf(node).size();
    return client
        .status(PATIENCE_NANOS)
        .thenApply(
            status ->
                status.alive().contains(node)
                    ? new NodeDuties(held + unpurged, isController(node), false)
                    : new NodeDuties(held, isController(node), held + unpurged > 0));
  }

  private boolean isController(NodeId node) {
    return client.controllerSet().involved().contains(node);
  }

  private static ShardSet held(ClusterState state, NodeId node) {
    return state.groups().holders(state.shardMap().allShards()).getOrDefault(node, ShardSet.EMPTY);
  }

  static Receipt accepted(Receipt receipt) {
    if (receipt.outcome() instanceof ShardOutcome.Rejected(String why)) {
      throw new IllegalArgumentException(why);
    }
    return receipt;
  }
}
