package quillstone.node;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import quillstone.engine.IndexRouter;
import quillstone.engine.UnnoticedStore;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.store.StoreSize;
import quillstone.node.practice.Backstage;
import quillstone.node.practice.Practice;
import quillstone.node.practice.Stage;

/** A serving node, as its {@link Practice} sees it. */
final class PracticeHost implements Practice.Host {
  /** A smaller cluster is a demonstration or a test, and a practice would be most of its cost. */
  private static final long LEAST_DOCUMENTS = 10_000;

  private static final long LEAST_HEAP_BYTES = 500 << 20;
  private static final int REPLICAS = 3;

  private final NodeConfig config;
  private final Machine machine;
  private final Node.Serving node;
  private final List<Counter> searches;

  PracticeHost(NodeConfig config, Machine machine, Node.Serving node) {
    this.config = config;
    this.machine = machine;
    this.node = node;
    searches = ColdStart.searchCounters(machine.metrics());
  }

  /** Removes what an earlier process left of its practice, and makes this one's if it can. */
  Optional<Practice> prepare(boolean wanted) {
    PracticeCluster.remove(machine.folder().practice());
    return wanted && machine.heapBytes() >= LEAST_HEAP_BYTES
        ? Optional.of(new Practice(this))
        : Optional.empty();
  }

  /** It judges by one data node, which is this one if it can be. */
  @Override
  public boolean isWorthwhile() {
    List<NodeId> holders = membersWith(Role.DATA);
    return showsEnough(config.self().has(Role.DATA) ? List.of(config.self().id()) : anyOf(holders));
  }

  /**
   * Nothing tells a coordinator's clients to prefer another. In a cluster that is yet to be loaded,
   * no fellow will be any warmer.
   */
  @Override
  public boolean mayStandBack() {
    List<NodeId> others =
        membersWith(Role.DATA).stream().filter(id -> !id.equals(config.self().id())).toList();
    return !config.self().has(Role.COORDINATOR)
        && hasRoomToBegin()
        && (isWorthwhile() || showsEnough(anyOf(others)));
  }

  private static List<NodeId> anyOf(List<NodeId> nodes) {
    return nodes.isEmpty()
        ? nodes
        : List.of(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
  }

  private boolean showsEnough(List<NodeId> sample) {
    long held =
        node.usages().ask(sample).join().values().stream()
            .flatMap(usage -> usage.stores().values().stream())
            .mapToLong(StoreSize::documents)
            .sum();
    return held * membersWith(Role.DATA).size() / REPLICAS >= LEAST_DOCUMENTS;
  }

  @Override
  public boolean hasRoomToBegin() {
    return room().sufficesToBegin();
  }

  @Override
  public boolean hasRoomToGoOn() {
    return room().sufficesToGoOn();
  }

  private PracticeRoom room() {
    return PracticeRoom.measure(BlockPool.ofProcess(), config.data());
  }

  @Override
  public double searches() {
    double sum = 0;
    for (Counter counter : searches) {
      sum += counter.count();
    }
    return sum;
  }

  @Override
  public Stage open(Backstage backstage) throws IOException, InterruptedException {
    int dataNodes = membersWith(Role.DATA).size();
    var likeness =
        new PracticeCluster.Likeness(
            dataNodes,
            config.credentials() != null,
            !membersWith(Role.RELAY).isEmpty(),
            dataNodes / REPLICAS >= config.scatter().pilotLeaves());
    return PracticeCluster.open(machine.folder().practice(), likeness, backstage::fail);
  }

  private List<NodeId> membersWith(Role role) {
    return node.control().state().members().stream()
        .filter(member -> member.has(role))
        .map(Member::id)
        .toList();
  }

  @Override
  public Optional<UnnoticedStore> store() {
    return node.index().flatMap(IndexRouter::largest).filter(store -> !store.shards().isEmpty());
  }
}
