package quillstone.control;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers.Receipt;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.control.status.ClusterStatus;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/** One controller and its nodes, on a simulated network. */
abstract class SoloCluster {
  static final NodeId CONTROLLER = new NodeId("c");
  static final long SECOND = SECONDS.toNanos(1);
  static final ControlSettings SETTINGS =
      ControlSettings.DEFAULT.withRepairAfter(Duration.ofSeconds(20));
  static final Member FRONT = member(0, 1, Role.COORDINATOR);

  final World world = new World(1);
  final Map<NodeId, ControlClient> clients = new LinkedHashMap<>();
  SoloLog log;

  void found(int nodes, int shards) {
    startController(nodes, shards);
    start(FRONT);
    dataNodes(nodes, 3).forEach(this::start);
    clients.values().forEach(client -> world.await(client.joined()));
    world.runFor(SECOND);
  }

  void serveAll(int nodes) {
    for (int number = 1; number <= nodes; number++) {
      world.await(boot(number));
    }
    for (Group group : world.await(client(0).read(SECOND)).groups().list()) {
      for (NodeId member : group.members()) {
        var done =
            new ShardCommand.Recovered(member, group.view(), group.shards(), LogPosition.START);
        world.await(client(0).submit(done, SECOND));
      }
    }
    world.runFor(SECOND);
  }

  void startController(int dataNodes, int shards) {
    world.fabric().setThroughCodecs(true);
    Boot boot = world.machine(CONTROLLER).start();
    log = new SoloLog(boot.loop());
    var founding = founding(new CollectionSpec("archive", shards, Mapping.DEFAULT), dataNodes);
    Controller.start(
        boot.loop(),
        boot.network(),
        log,
        List.of(CONTROLLER),
        founding,
        SETTINGS,
        new SimpleMeterRegistry());
  }

  Founding founding(CollectionSpec collection, int dataNodes) {
    return new Founding(collection, dataNodes);
  }

  ControlClient restartAt(Member member, int featureVersion) {
    world.machine(member.id()).crash();
    ControlClient client = start(speaking(member, featureVersion));
    world.runFor(3 * SECOND);
    return client;
  }

  static Member speaking(Member member, int featureVersion) {
    return new Member(
        member.id(), member.rack(), member.roles(), member.address(), "", featureVersion);
  }

  ControlClient start(Member member) {
    return start(member, List.of(CONTROLLER));
  }

  ControlClient start(Member member, List<NodeId> controllers) {
    Boot boot = world.machine(member.id()).start();
    var client =
        ControlClient.start(
            boot.loop(),
            boot.network(),
            boot.disk(),
            member,
            controllers,
            SETTINGS,
            new SimpleMeterRegistry());
    clients.put(member.id(), client);
    return client;
  }

  CompletableFuture<Receipt> boot(int number) {
    var boot =
        new ShardCommand.Boot(node(number), Long.MAX_VALUE, LogPosition.START, ShardSet.EMPTY);
    return client(number).submit(boot, SECOND);
  }

  ClusterStatus status(int number) {
    return world.await(client(number).status(SECOND));
  }

  ControlClient client(int number) {
    return clients.get(node(number));
  }
}
