package quillstone.simulation.cluster;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlClient;
import quillstone.control.Controller;
import quillstone.control.Founding;
import quillstone.control.status.Fitness;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Documents;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Searches;
import quillstone.model.store.OpenOnlySearcher;
import quillstone.records.WritePath;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Lister;
import quillstone.records.listing.Listings;
import quillstone.records.listing.PageReader;
import quillstone.replication.coordinator.Coordinator;
import quillstone.replication.coordinator.MarkReader;
import quillstone.replication.replica.Replica;
import quillstone.scatter.SearchCoordinator;
import quillstone.scatter.SearchLeaf;
import quillstone.scatter.SearchRelay;
import quillstone.testkit.search.MemorySearcher;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Machine;
import quillstone.testkit.world.MemoryStore;
import quillstone.testkit.world.SimLoop;

/** One process of one node. Its data and coordinator roles start once it has joined. */
public final class SimNode {
  /** What a data node runs. */
  public record Data(Replica replica, Loop loop, MemoryStore store, MemorySearcher searcher) {}

  /**
   * What a coordinator offers its clients. The first two are of the founding collection.
   *
   * @param own each collection's writes and reads, which reach no other
   */
  public record Front(
      Supplier<Documents> founding,
      Searches searches,
      EvidenceSource evidence,
      CollectionService collections,
      Function<CollectionEntry, Documents> own,
      Listings listings,
      Coordinator coordinator) {
    /** Those of the first collection, as this node now knows it. */
    public Documents documents() {
      return founding.get();
    }
  }

  /** Records nothing. Each thread has its own, since even that takes a lock. */
  private static final ThreadLocal<MeterRegistry> NO_METERS =
      ThreadLocal.withInitial(
          () -> {
            var registry = new SimpleMeterRegistry();
            registry.config().meterFilter(MeterFilter.deny());
            return registry;
          });

  private final SimCluster cluster;
  private final Shape shape;
  private final Member member;
  private final Machine machine;
  private final Boot boot;
  private final MeterRegistry meters = NO_METERS.get();
  private final ControlClient control;
  private @Nullable Data data;
  private @Nullable Front front;

  SimNode(SimCluster cluster, Member member) {
    this.cluster = cluster;
    this.shape = cluster.shape();
    this.member = member;
    this.machine = cluster.world().machine(member.id());
    this.boot = machine.start();
    SimLoop loop = boot.loop();
    Controller controller = null;
    if (member.has(Role.CONTROLLER)) {
      var collection = new CollectionSpec("archive", shape.shards(), Mapping.DEFAULT);
      controller =
          Controller.start(
              loop,
              boot.network(),
              cluster.register().join(member.id(), loop),
              shape.withRole(Role.CONTROLLER),
              new Founding(
                  collection, shape.founders(), Founding.AUTOMATIC, cluster.isForRestore()),
              shape.control(),
              meters);
    }
    control =
        ControlClient.start(
            loop,
            boot.network(),
            boot.disk("control"),
            member,
            shape.withRole(Role.CONTROLLER),
            shape.control(),
            meters);
    if (controller != null) {
      control.reportUnheardVotersFrom(controller::unheardVoters);
    }
    loop.when(
        control.joined(),
        _ -> serve(),
        refusal -> {
          String why = String.valueOf(refusal.getMessage());
          if (why.contains("accept-loss --without")) {
            cluster.refuseCatalogOf(member.id());
          } else if (why.contains("upgrade it") && cluster.isStranger(member.id())) {
            cluster.upgrade(member.id());
          } else {
            throw new IllegalStateException(member.id() + " could not join", refusal);
          }
        });
  }

  public NodeId id() {
    return member.id();
  }

  public Machine machine() {
    return machine;
  }

  public Boot boot() {
    return boot;
  }

  public ControlClient control() {
    return control;
  }

  public MeterRegistry meters() {
    return meters;
  }

  public @Nullable Data data() {
    return data;
  }

  public @Nullable Front front() {
    return front;
  }

  /** Whether this process holds the shards and counts in their quorums. */
  public boolean serves(ShardSet shards) {
    return data != null
        && data.store().shards().containsAll(shards)
        && data.replica().status().serving().containsAll(shards);
  }

  private void serve() {
    Supplier<ShardMap> maps = () -> control.state().shardMap();
    if (member.has(Role.DATA)) {
      Loop loop = boot.newLoop();
      MemoryStore store = boot.store();
      var searcher = new MemorySearcher(boot, cluster.bruteForce());
      cluster.prepare(store, searcher);
      Replica replica =
          Replica.start(
              loop,
              cluster::timeOfDay,
              boot.network(),
              boot.disk(),
              store,
              control,
              shape.replication(),
              meters);
      control.reportFitnessFrom(() -> new Fitness(false, replica.status().silentPeers()));
      PageReader.start(loop, boot.network(), replica, store, () -> control.state().groups());
      SearchLeaf.start(
          loop,
          boot.network(),
          replica,
          new OpenOnlySearcher(searcher, () -> control.state().catalog()),
          meters);
      data = new Data(replica, loop, store, searcher);
      if (cluster.isAudited()) {
        control.watch(loop, _ -> cluster.examiner().audit(this));
      }
    }
    if (member.has(Role.RELAY)) {
      SearchRelay.start(boot.newLoop(), boot.network(), maps, shape.scatter(), meters);
    }
    if (member.has(Role.COORDINATOR)) {
      var evidence = new MarkReader(control, machine::nanos, shape.replication(), meters);
      Loop writes = boot.newLoop();
      var coordinator =
          Coordinator.start(
              writes, shape.scatter().beat(), boot.network(), control, shape.replication(), meters);
      var searches =
          SearchCoordinator.start(
              boot.newLoop(), boot.network(), maps, evidence, shape.scatter(), meters);
      var listings = Lister.start(writes, boot.network(), maps, evidence);
      var means =
          new CollectionService.Means(
              control,
              coordinator::documentsOf,
              WritePath::of,
              searches::searchesOf,
              searches.gate(),
              listings,
              cluster.linksOf(writes, control),
              InstantSource.fixed(Instant.EPOCH),
              writes);
      var collections = new CollectionService(writes, member.id(), means);
      CollectionEntry founding = control.state().catalog().entries().getFirst();
      front =
          new Front(
              () ->
                  collections.documentsOf(
                      requireNonNullElse(collections.catalog().ownerOf(founding.id()), founding)),
              collections.searchesOf(founding),
              evidence,
              collections,
              coordinator::documentsOf,
              listings,
              coordinator);
    }
    cluster.serving(this);
  }
}
