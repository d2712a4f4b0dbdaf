package quillstone.records;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.control.Controllers;
import quillstone.control.log.Position;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/** Four data nodes and a coordinator. Two shards live on n1 to n3, as the test says they do. */
public final class Stage implements Controllers {
  public static final ShardSet SHARDS = ShardSet.range(0, 2);
  public static final List<String> REPLICAS = List.of("n1", "n2", "n3");
  public static final List<String> DATA_NODES = List.of("n1", "n2", "n3", "n4");

  public final World world;
  public final Boot coordinator;
  private Group group;

  public Stage(long seed) {
    world = new World(seed);
    world.fabric().setThroughCodecs(true);
    world.fabric().setDuplication(0.1);
    coordinator = world.machine("c").start();
    DATA_NODES.forEach(name -> world.machine(name).start());
    REPLICAS.forEach(name -> node(name).store().preload(SHARDS));
    group = group(1, null);
  }

  public Boot node(String name) {
    return world.machine(name).boot();
  }

  public void startNewView() {
    group = group(group.view() + 1, group.move());
  }

  @Override
  public ClusterState state() {
    List<Member> members =
        DATA_NODES.stream()
            .map(name -> new Member(new NodeId(name), name, List.of(Role.DATA), "", ""))
            .toList();
    return new ClusterState(
        Position.START,
        new CollectionSpec("archive", SHARDS.size(), Mapping.DEFAULT),
        false,
        members,
        new Groups(group.view(), List.of(group)));
  }

  @Override
  public CompletableFuture<ClusterState> read(long timeoutNanos) {
    return CompletableFuture.completedFuture(state());
  }

  @Override
  public void watch(Loop loop, Consumer<ClusterState> watcher) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reportLogEnd(LogPosition end) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Receipt> submit(ShardCommand command, long timeoutNanos) {
    throw new UnsupportedOperationException();
  }

  private static Group group(long view, Group.@Nullable Move move) {
    List<Seat> seats =
        REPLICAS.stream().map(n -> new Seat(new NodeId(n), 1, Seat.Status.SERVING, null)).toList();
    return new Group(SHARDS, view, seats, move, null, false, List.of());
  }
}
