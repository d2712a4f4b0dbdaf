package quillstone.control;

import static quillstone.control.Operator.PATIENCE_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import quillstone.control.placement.CollectionPlacer;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.CatalogHeap;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.Command;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Readings;
import quillstone.model.store.CollectionAdmin;
import quillstone.model.wire.Codec;

/**
 * Has the controllers change the collections. Any thread may call it. A call fails with an {@link
 * IllegalArgumentException} if its change cannot be made.
 *
 * @param requester no command is given once it has gone
 */
public record CollectionOrders(ControlClient client, Requester requester) {
  /** Every node takes in the new mappings at once, and 20 MB of them cost a leader its seat. */
  private static final int MAX_JOINT_BYTES = 4 << 20;

  private static final Codec<CollectionCommand> COMMAND = Codec.of(CollectionCommand.class);

  /** Whether these are small enough for {@link #remapAll}. */
  public static boolean mayGoTogether(List<CollectionCommand.Remap> remaps) {
    long bytes = 0;
    for (int i = 0; i < remaps.size() && bytes <= MAX_JOINT_BYTES; i++) {
      bytes += COMMAND.encode(remaps.get(i)).length;
    }
    return bytes <= MAX_JOINT_BYTES;
  }

  /** Adds a collection, which opens once its lineage is settled, and gives its entry. */
  public CompletableFuture<CollectionEntry> create(
      CollectionSpec spec,
      CollectionAdmin.Purpose purpose,
      Map<Integer, Long> seen,
      long nowMillis) {
    return client
        .status(PATIENCE_NANOS)
        .thenCompose(
            status ->
                order(
                    new CollectionCommand.Create(
                        spec.with(legible(spec.mapping())),
                        place(spec, status),
                        nowMillis,
                        purpose.restoring(),
                        purpose.predecessor(),
                        purpose.aliases(),
                        seen,
                        purpose.fillings())))
        .thenApply(
            receipt -> {
              int id = ((ShardOutcome.Changed) receipt.outcome()).shards().next(0);
              CollectionEntry created = receipt.state().catalog().ownerOf(id);
              if (created == null) {
                throw new IllegalArgumentException("the index was created, and deleted at once");
              }
              return created;
            });
  }

  /** For any command but a creation. It gives the shards of the collections that changed. */
  public CompletableFuture<ShardSet> give(CollectionCommand command) {
    return order(command).thenApply(receipt -> ((ShardOutcome.Changed) receipt.outcome()).shards());
  }

  /** For one that is safe if applied late or twice. It never makes another command start again. */
  public CompletableFuture<ClusterState> giveRepeatable(CollectionCommand command) {
    return client
        .order(new Command.OnCollections(command), PATIENCE_NANOS)
        .thenApply(receipt -> Operator.accepted(receipt).state());
  }

  /**
   * Makes a collection routed, unless it is gone. The client then knows the catalog that it met.
   */
  public CompletableFuture<Void> route(int id, long timeoutNanos) {
    return client
        .order(new Command.OnCollections(new CollectionCommand.Route(id)), timeoutNanos)
        .thenAccept(_ -> {});
  }

  /** Gives whether it took effect. Either way, the client then knows the catalog that it met. */
  public CompletableFuture<Boolean> remap(CollectionCommand.Remap remap) {
    return CompletableFuture.completedFuture(remap)
        .thenApply(this::legible)
        .thenApply(this::withinHeap)
        .thenCompose(this::tookEffect);
  }

  /** The same for fields that were acknowledged once, which no limit keeps out. */
  public CompletableFuture<Boolean> recoverFields(CollectionCommand.Remap remap) {
    return tookEffect(new Command.OnCollections(remap));
  }

  /** The same for several at once, from {@link FeatureVersion#JOINT_REMAPS} on. */
  public CompletableFuture<Boolean> remapAll(List<CollectionCommand.Remap> remaps) {
    return tookEffect(
        withinHeap(CollectionCommand.RemapAll.of(remaps.stream().map(this::legible).toList())));
  }

  /**
   * The commands for those entries that the edit changes. It throws as soon as it sees that the
   * nodes could not hold them, since this one cannot either.
   */
  public List<CollectionCommand.Remap> remapsOf(
      List<CollectionEntry> entries, Function<CollectionEntry, Mapping> edit) {
    var remaps = new ArrayList<CollectionCommand.Remap>();
    long moreBytes = 0;
    long checkedBytes = 0;
    for (CollectionEntry entry : entries) {
      Mapping edited = edit.apply(entry);
      if (!edited.equals(entry.spec().mapping())) {
        remaps.add(new CollectionCommand.Remap(entry.id(), entry.revision(), edited));
        long heapBytes = withinHeap(remaps.getLast()).heapBytes();
        moreBytes += CatalogHeap.growthOf(entry.spec().mapping(), edited);
        if (moreBytes > 2 * checkedBytes) {
          requireRoom(moreBytes, heapBytes);
          checkedBytes = moreBytes;
        }
      }
    }
    if (moreBytes > checkedBytes) {
      requireRoom(moreBytes, withinHeap(remaps.getLast()).heapBytes());
    }
    return remaps;
  }

  private CollectionCommand.Remap legible(CollectionCommand.Remap remap) {
    return new CollectionCommand.Remap(remap.id(), remap.revision(), legible(remap.mapping()));
  }

  /** During an upgrade, new fields get the analyzers that the older nodes have. */
  private Mapping legible(Mapping mapping) {
    return Readings.atFeatureVersion(client.state().featureVersion(), mapping);
  }

  private void requireRoom(long moreBytes, long heapBytes) {
    String objection =
        heapBytes == 0
            ? null
            : CatalogHeap.objectionToGrowth(client.state().catalog(), moreBytes, heapBytes);
    if (objection != null) {
      throw new IllegalArgumentException(objection);
    }
  }

  private Command.OnCollections withinHeap(CollectionCommand command) {
    boolean understood = client.state().featureVersion() >= FeatureVersion.PROVENANCE;
    if (!understood && needsRevision(command)) {
      throw new IllegalArgumentException(
          "nodes of the earlier release would misread this mapping's analyzers: upgrade every node first");
    }
    return new Command.OnCollections(command, understood ? client.heapBytes() : 0);
  }

  private boolean needsRevision(CollectionCommand command) {
    return switch (command) {
      case CollectionCommand.Create create ->
          Readings.needRevision(create.spec().mapping().declared(), List.of());
      case CollectionCommand.Remap remap -> {
        CollectionEntry stored = client.state().catalog().ownerOf(remap.id());
        yield stored != null
            && Readings.needRevision(
                remap.mapping().declared(), stored.spec().mapping().declared());
      }
      default -> false;
    };
  }

  private CompletableFuture<Boolean> tookEffect(Command remap) {
    return client
        .order(remap, PATIENCE_NANOS)
        .thenApply(
            receipt ->
                !((ShardOutcome.Changed) Operator.accepted(receipt).outcome()).shards().isEmpty());
  }

  private CompletableFuture<Controllers.Receipt> order(CollectionCommand command) {
    return client
        .orderOnce(withinHeap(command), requester, PATIENCE_NANOS)
        .thenApply(Operator::accepted);
  }

  private List<Copyset> place(CollectionSpec spec, ClusterStatus status) {
    List<Member> wanted =
        status.nodes().stream()
            .filter(node -> node.member().has(Role.DATA) && !node.draining())
            .map(ClusterStatus.NodeStatus::member)
            .toList();
    Set<NodeId> storing =
        status.nodes().stream()
            .filter(node -> node.alive() && !node.fitness().diskFails())
            .map(node -> node.member().id())
            .collect(Collectors.toSet());
    return CollectionPlacer.place(
        spec.shardCount(), client.state().groups().copysets(), wanted, storing);
  }
}
