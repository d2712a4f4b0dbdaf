package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.search.Searches;
import quillstone.scatter.SearchCoordinator;
import quillstone.scatter.SearchLeaf;
import quillstone.scatter.SearchRelay;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.World;

/** The real coordinators, relays and leaves, over modelled processors. */
final class ModelCluster {
  final World world;
  final ShardMap map;
  final Map<NodeId, ModelNode> dataNodes = new LinkedHashMap<>();
  final Map<NodeId, Searches> coordinators = new LinkedHashMap<>();

  private final Shape shape;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<CostlyNetwork> networks = new ArrayList<>();

  ModelCluster(Shape shape, long seed) {
    this.shape = shape;
    this.world = new World(seed);
    this.map = shape.map();
    Delay usual = Delay.between(100 * MICROS, 500 * MICROS);
    world.fabric().setLatency(usual.withTail(0.005, Delay.anyScale(MILLIS, 10 * MILLIS)));
    for (Member member : map.members()) {
      Boot boot = world.machine(member.id()).start();
      if (member.has(Role.DATA)) {
        startDataNode(member.id(), boot);
      } else {
        startCoordinator(member.id(), boot);
      }
    }
  }

  List<NodeId> firstRack() {
    return map.members().stream().filter(m -> m.rack().equals("r0")).map(Member::id).toList();
  }

  /** The sum of a counter over all nodes. */
  long count(String name, String... tags) {
    return (long)
        meters.find("quillstone.search." + name).tags(tags).counters().stream()
            .mapToDouble(Counter::count)
            .sum();
  }

  long messagesSent() {
    return networks.stream().mapToLong(CostlyNetwork::messagesSent).sum();
  }

  private void startDataNode(NodeId id, Boot boot) {
    var node = new ModelNode(boot.loop(), shape);
    var network =
        new CostlyNetwork(
            boot.network(), boot.loop(), CostlyNetwork.LEAF_MESSAGE_NANOS, node::charge);
    dataNodes.put(id, node);
    networks.add(network);
    SearchLeaf.start(boot.loop(), network, node, node, meters);
    // Even an unused relay probes every leaf, and hundreds of them would be most of the load.
    if (shape.relayed() || shape.nodes() < 100) {
      SearchRelay.start(boot.loop(), network, () -> map, shape.settings(), meters);
    }
  }

  private void startCoordinator(NodeId id, Boot boot) {
    var network =
        new CostlyNetwork(boot.network(), boot.loop(), CostlyNetwork.MESSAGE_NANOS, _ -> {});
    EvidenceSource oneRoundTrip =
        () -> {
          var evidence = new CompletableFuture<Evidence>();
          boot.loop().schedule(MILLIS, () -> evidence.complete(new Evidence.ByPeer()));
          return evidence;
        };
    networks.add(network);
    coordinators.put(
        id,
        SearchCoordinator.start(
                boot.loop(), network, () -> map, oneRoundTrip, shape.settings(), meters)
            .searchesOf(map.allShards()));
  }
}
