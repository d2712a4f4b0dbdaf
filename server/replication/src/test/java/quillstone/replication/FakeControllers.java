package quillstone.replication;

import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.control.Controllers;
import quillstone.control.log.Position;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardLedger;
import quillstone.control.shards.ShardLifecycle;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.testkit.world.World;

/** The real rules in one place, a millisecond away from every node. */
final class FakeControllers implements Controllers {
  /** Whose commands the controllers log. */
  enum Release {
    WITHOUT_A_RECORD_OF_OVERRIDES,
    WITHOUT_EPOCHS,
    THIS
  }

  private final World world;
  private final CollectionSpec collection;
  private final List<Runnable> watchers = new ArrayList<>();
  private final List<ShardCommand> commands = new ArrayList<>();
  private ShardLedger ledger;
  private List<NodeId> unreached = List.of();
  private Release release = Release.THIS;
  private boolean down;
  private long delayNanos = MILLIS;
  private long declarationNanos;

  FakeControllers(World world, List<Copyset> copysets) {
    this.world = world;
    ShardSet shards = ShardSet.unionOf(copysets, Copyset::shards);
    this.collection = new CollectionSpec("archive", shards.size(), Mapping.DEFAULT);
    this.ledger = ShardLedger.initial(copysets);
  }

  void setDown(boolean down) {
    this.down = down;
  }

  void setRelease(Release release) {
    this.release = release;
  }

  void setDelay(long nanos) {
    delayNanos = nanos;
  }

  List<NodeId> unreached() {
    return unreached;
  }

  long count(Class<? extends ShardCommand> kind) {
    return commands.stream().filter(kind::isInstance).count();
  }

  /** As a change of any collection on the same nodes does. */
  void renew(ShardSet shards) {
    ledger = ShardLifecycle.renew(ledger, shards);
    watchers.forEach(Runnable::run);
  }

  /** As the deletion of their collection does. */
  void drop(ShardSet shards) {
    ledger = ShardLifecycle.drop(ledger, shards);
    watchers.forEach(Runnable::run);
  }

  /** Gives what goes back to the present state, as the accepted loss of all later entries does. */
  Runnable lossFromHere() {
    ShardLedger kept = ledger;
    return () -> ledger = kept.afterLostEntries(new Groups(1L << 40, kept.groups().list()));
  }

  /** Holds up each node's word of the copies that it has started with. */
  void delayDeclarations(long nanos) {
    declarationNanos = nanos;
  }

  Receipt apply(ShardCommand command) {
    commands.add(command);
    ShardLedger.Applied applied = ledger.apply(asLogged(command));
    ledger = applied.ledger();
    watchers.forEach(Runnable::run);
    return new Receipt(applied.outcome(), state());
  }

  @Override
  public ClusterState state() {
    var oldest = new Member(new NodeId("oldest"), "", List.of(), "", "", FeatureVersion.LATEST);
    return new ClusterState(Position.START, collection, false, List.of(oldest), ledger.groups());
  }

  @Override
  public void watch(Loop loop, Consumer<ClusterState> watcher) {
    watchers.add(() -> loop.execute(() -> watcher.accept(state())));
    watchers.getLast().run();
  }

  @Override
  public CompletableFuture<ClusterState> read(long timeoutNanos) {
    return answer(this::state, timeoutNanos);
  }

  @Override
  public void reportLogEnd(LogPosition end) {
    // A boot number belongs to one node.
    var ends = new TreeMap<NodeId, LogPosition>();
    ledger.logs().keySet().stream()
        .filter(node -> ledger.isNews(node, end))
        .forEach(node -> ends.put(node, end));
    if (!ends.isEmpty()) {
      var _ = submit(new ShardCommand.Reports(ends), 0);
    }
  }

  @Override
  public void reportUnreached(List<NodeId> replicas) {
    unreached = replicas;
  }

  @Override
  public CompletableFuture<Receipt> submit(ShardCommand command, long timeoutNanos) {
    var sent = new CompletableFuture<Void>();
    if (command instanceof ShardCommand.Predates && declarationNanos > 0) {
      world.after(declarationNanos, () -> sent.complete(null));
    } else {
      sent.complete(null);
    }
    return sent.thenCompose(_ -> answer(() -> apply(command), timeoutNanos));
  }

  private ShardCommand asLogged(ShardCommand command) {
    return switch (command) {
      case ShardCommand.Boot boot when release != Release.THIS ->
          new ShardCommand.Boot(boot.node(), boot.after(), boot.logEnd(), boot.intact());
      case ShardCommand.Predates _ when release == Release.WITHOUT_A_RECORD_OF_OVERRIDES ->
          new ShardCommand.Reports(Map.of());
      default -> command;
    };
  }

  private <T> CompletableFuture<T> answer(Supplier<T> work, long timeoutNanos) {
    var result = new CompletableFuture<T>();
    if (down || delayNanos > Math.max(MILLIS, timeoutNanos)) {
      world.after(timeoutNanos, () -> result.completeExceptionally(new TimeoutException()));
    } else {
      world.after(delayNanos, () -> result.complete(work.get()));
    }
    return result;
  }
}
