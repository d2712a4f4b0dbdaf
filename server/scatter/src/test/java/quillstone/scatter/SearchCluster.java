package quillstone.scatter;

import static quillstone.testkit.world.Delay.MILLIS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;
import quillstone.testkit.search.MemorySearcher;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Machine;
import quillstone.testkit.world.World;

/** The real query path over brute-force shards, with one coordinator and a scripted prover. */
final class SearchCluster {
  static final long DEADLINE_NANOS = 250 * MILLIS;

  /** Cells are small, so that a cluster with relays has several. Only wide ones send pilots. */
  private static final ScatterSettings SETTINGS =
      new ScatterSettings(ScatterSettings.AUTOMATIC, 4, 20);

  static final long RELAY_BYTES = 2 << 20;

  /** All relays share it. */
  final Allowance relayMemory = new Allowance(RELAY_BYTES);

  final World world;
  ShardMap map;
  final RandomCorpus corpus;
  final RandomQueries queries;
  final BruteForce bruteForce = new BruteForce(Mapping.DEFAULT);
  final Map<NodeId, MemorySearcher> searchers = new LinkedHashMap<>();

  /** The shards that each node cannot prove fresh. */
  final Map<NodeId, ShardSet> unproven = new HashMap<>();

  /** The nodes that reach no other replica, and so can prove nothing without the marks. */
  final Set<NodeId> peerless = new HashSet<>();

  /** The nodes that have leave to stop. */
  final Set<NodeId> leaving = new HashSet<>();

  Supplier<CompletableFuture<Evidence>> evidence =
      () -> CompletableFuture.completedFuture(new Evidence.ByPeer());

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private ScatterSettings settings;
  private Searches coordinator;
  private NodeId coordinatorId = new NodeId("c0");

  SearchCluster(long seed, int nodes, int shards, boolean relayed) {
    this(seed, nodes, shards, relayed, SETTINGS);
  }

  SearchCluster(long seed, int nodes, int shards, boolean relayed, ScatterSettings settings) {
    this.settings = settings;
    this.world = new World(seed);
    this.map = Maps.of(nodes, 3, 1, shards, 1, Maps.dataRoles(relayed));
    this.corpus = new RandomCorpus(world.random().split(), Mapping.DEFAULT, shards);
    this.queries = new RandomQueries(world.random().split(), corpus);
    world.fabric().setThroughCodecs(true);
    for (Member member : map.members()) {
      if (member.has(Role.DATA)) {
        startDataNode(member.id());
      }
    }
    for (ShardMap.Copyset copyset : map.copysets()) {
      copyset.nodes().forEach(node -> boot(node).store().preload(copyset.shards()));
    }
    restartCoordinator();
  }

  SearchCluster(long seed, int nodes, int shards) {
    this(seed, nodes, shards, false);
  }

  Machine coordinatorMachine() {
    return world.machine(coordinatorId);
  }

  void restartCoordinator() {
    coordinatorMachine().kill();
    Boot boot = coordinatorMachine().start();
    startCoordinator(boot, boot.loop());
  }

  void restartCoordinator(ScatterSettings with) {
    settings = with;
    restartCoordinator();
  }

  /** From now on, queries go to a coordinator in this data node's process. */
  void coordinateOn(NodeId node) {
    coordinatorId = node;
    startCoordinator(boot(node), boot(node).newLoop());
  }

  private void startCoordinator(Boot boot, Loop loop) {
    coordinator =
        SearchCoordinator.start(
                loop, boot.network(), () -> map, () -> evidence.get(), settings, meters)
            .searchesOf(map.allShards());
  }

  List<NodeId> replicasOf(int shard) {
    return copysetOf(shard).nodes();
  }

  ShardMap.Copyset copysetOf(int shard) {
    return map.copysets().stream().filter(c -> c.shards().contains(shard)).findAny().orElseThrow();
  }

  /** Applies the changes on all their replicas at once. */
  void write(List<Change> changes) {
    for (Change change : changes) {
      replicasOf(change.key().shard()).forEach(node -> boot(node).store().preload(change));
    }
  }

  Gate gate() {
    return coordinator.gate();
  }

  CompletableFuture<Answer> start(Search search) {
    return start(search, DEADLINE_NANOS);
  }

  /** The answer fails if it comes after the timeout. */
  CompletableFuture<Answer> start(Search search, long timeoutNanos) {
    long startNanos = world.nanos();
    return coordinator
        .search(search, false, coordinatorMachine().nanos() + timeoutNanos)
        .thenApply(
            answer -> {
              if (world.nanos() - startNanos > timeoutNanos) {
                throw new AssertionError("answered after " + (world.nanos() - startNanos) + " ns");
              }
              return answer;
            });
  }

  Answer.Found search(Search search) {
    return (Answer.Found) world.await(start(search));
  }

  /** Fails unless the answer is what brute force finds in all documents. */
  void assertExact(Search search, Answer answer) {
    var found = (Answer.Found) answer;
    if (found.coverage().partial()) {
      throw new AssertionError("shards " + found.coverage().missing() + " are missing");
    }
    Findings.assertAgree(
        new Task.Rank(search, Statistics.NONE, 0),
        bruteForce.search(search, corpus.documents()),
        found.ranked());
  }

  /** The sum of a counter over all nodes. */
  long count(String name, String... tags) {
    return (long)
        meters.find("quillstone.search." + name).tags(tags).counters().stream()
            .mapToDouble(Counter::count)
            .sum();
  }

  private Boot boot(NodeId node) {
    return world.machine(node).boot();
  }

  private void startDataNode(NodeId node) {
    Boot boot = world.machine(node).start();
    var searcher = new MemorySearcher(boot, bruteForce);
    searchers.put(node, searcher);
    Prover prover =
        (shards, given, _, verdict) -> {
          ShardSet behind =
              given instanceof Evidence.ByPeer && peerless.contains(node)
                  ? shards
                  : shards.intersect(unproven.getOrDefault(node, ShardSet.EMPTY));
          verdict.unproven(behind);
          verdict.fresh(shards.minus(behind));
        };
    SearchLeaf.start(
        boot.loop(), boot.network(), prover, searcher, () -> leaving.contains(node), meters);
    SearchRelay.start(
        boot.newLoop(),
        boot.network(),
        () -> map,
        settings,
        () -> leaving.contains(node),
        meters,
        relayMemory);
  }
}
