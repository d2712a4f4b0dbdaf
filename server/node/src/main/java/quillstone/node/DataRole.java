package quillstone.node;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.CollectionOrders;
import quillstone.control.ControlClient;
import quillstone.engine.CollectionFolders;
import quillstone.engine.IndexRouter;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.store.OpenOnlySearcher;
import quillstone.records.erasure.Copies;
import quillstone.records.erasure.Eraser;
import quillstone.records.erasure.FolderNamer;
import quillstone.records.erasure.Purger;
import quillstone.records.listing.PageReader;
import quillstone.records.scrolls.ListKeeper;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.replica.Replica;
import quillstone.scatter.SearchLeaf;
import quillstone.store.upkeep.BadSectors;

/** Holds shard replicas: stores their changes, proves them fresh and searches them. */
final class DataRole {
  private static final Logger LOG = LoggerFactory.getLogger(DataRole.class);
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A data role that takes searches. Its replicas may still be catching up. */
  record Started(IndexRouter index, CatchUpProbe catchUp) {}

  private DataRole() {}

  /**
   * The state that a node joins with may be older than its folders. The replay of the log would
   * then skip the writes of the latest collections.
   */
  private static void awaitCatalog(Machine machine, ControlClient controllers) throws IOException {
    if (!new CollectionFolders(machine.folder().index()).list().isEmpty()) {
      while (!controllers.read(READ_NANOS).handle((_, failure) -> failure == null).join()) {
        LOG.warn("Waiting for the controllers, to learn which indices exist");
      }
    }
  }

  static Started start(
      Machine machine,
      ControlClient controllers,
      VitalsProbe vitals,
      Duration eraseWithin,
      Optional<Priorities> priorities,
      CompletableFuture<?> warmUp,
      BooleanSupplier shunned)
      throws IOException {
    var network = machine.network();
    var metrics = machine.metrics();
    var settings = machine.indexSettings();
    awaitCatalog(machine, controllers);
    ShardSet expected =
        controllers
            .state()
            .groups()
            .holders(ShardSet.ALL)
            .getOrDefault(network.self(), ShardSet.EMPTY);
    var index =
        new IndexRouter(
            machine.folder().index(),
            () -> controllers.state().catalog(),
            expected,
            machine.diskGate(),
            settings,
            metrics);
    machine.onClose(index);
    machine.followHeap(HeapShare.SEGMENTS, index::restingBytes);
    controllers.reportProblemsFrom(index::problems);

    // Replicas may start before the leaf does, and green must mean that they can be searched.
    var listening = new AtomicBoolean();
    var cold =
        HealthProblem.yellow(
            "%s is warming up, and takes no searches yet.".formatted(network.self()));
    controllers.reportProblemsFrom(() -> listening.get() ? List.of() : List.of(cold));

    // The leaf shares the replica's loop, so that nothing can come between a proof and its search.
    Loop loop = machine.newLoop("replica");
    var orders = new CollectionOrders(controllers, Requester.INSIDE);
    loop.execute(new LostFieldsReporter(loop, index, orders)::report);
    BadSectors.zeroIn(machine.folder().log(), settings.store().badSectorAge());
    var log = machine.disk(machine.folder().log());
    var namer = FolderNamer.start(loop, network.self(), controllers);
    var replica =
        Replica.start(
            loop,
            InstantSource.system(),
            network,
            log,
            index,
            controllers,
            ReplicationSettings.forHeap(machine.heapBytes()),
            metrics);
    long era = controllers.state().position().era();
    var _ =
        replica
            .overridesOnRecord()
            .thenRunAsync(
                () -> RetiredData.noteOverridesOnRecord(machine.folder(), era),
                Thread::startVirtualThread);
    controllers.explainWaitsWith(() -> replica.status().waits());
    controllers.reportProblemsFrom(
        () -> replica.status().alarms().stream().map(HealthProblem::yellow).toList());
    vitals.watchPeers(() -> replica.status().silentPeers());
    PageReader.start(loop, network, replica, index, () -> controllers.state().groups());

    ListKeeper.start(machine.newLoop("scrolls"), network, machine.disk(machine.folder().scrolls()));
    // A cold node is a hundred times slower. Until it listens, queries are routed around it.
    warmUp.join();
    SearchLeaf.start(
        loop,
        network,
        replica,
        machine.withFaults(new OpenOnlySearcher(index, () -> controllers.state().catalog())),
        shunned,
        metrics);
    listening.set(true);
    LOG.info("{} takes searches", network.self());
    var copies = new Copies(index, replica::inUse, replica::trimLog);
    var eraser = Eraser.start(loop, network, copies, replica::watchServing, eraseWithin, metrics);
    eraser.withholdReportsWhile(namer::isDue);
    eraser.takeTurnsAmong(() -> controllers.state().members());
    controllers.reportProblemsFrom(() -> eraser.problems(replica.keepsDamagedFiles()));
    priorities.ifPresent(
        threads -> threads.hurryWith(() -> Math.max(eraser.haste(), index.haste())));
    Purger.start(loop, network.self(), controllers, copies, eraseWithin);
    var catchUp =
        new CatchUpProbe(
            () ->
                controllers
                    .state()
                    .groups()
                    .shardsByNode()
                    .getOrDefault(network.self(), ShardSet.EMPTY),
            () -> replica.status().serving());
    return new Started(index, catchUp);
  }
}
