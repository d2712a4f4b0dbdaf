package quillstone.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.CollectionApi;
import quillstone.api.index.AliasApi;
import quillstone.api.index.AutoCreation;
import quillstone.api.index.FieldCapsApi;
import quillstone.api.index.IndexAdminApi;
import quillstone.api.index.IndexEditApi;
import quillstone.api.index.Indices;
import quillstone.api.index.TemplateApi;
import quillstone.api.search.SearchDefaults;
import quillstone.api.search.SharedScrollTokens;
import quillstone.api.status.IndexCatApi;
import quillstone.api.status.IndexStatsApi;
import quillstone.api.status.IndexStatsReader;
import quillstone.api.status.NodeUsage;
import quillstone.api.status.NodesApi;
import quillstone.api.status.StatusApi;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.control.SigningKeyMaker;
import quillstone.control.shards.Group;
import quillstone.control.state.ClusterState;
import quillstone.http.Authenticator;
import quillstone.http.Parameters;
import quillstone.http.Route;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionSpec;
import quillstone.records.WritePath;
import quillstone.records.api.BackupApi;
import quillstone.records.api.HeldStandbyApi;
import quillstone.records.api.ReceiptApi;
import quillstone.records.api.RestoreApi;
import quillstone.records.api.RestoreBinding;
import quillstone.records.api.StandbyApi;
import quillstone.records.erasure.Registrar;
import quillstone.records.jobs.ByQueryApi;
import quillstone.records.jobs.JobInquiries;
import quillstone.records.jobs.LocalJobs;
import quillstone.records.jobs.TasksApi;
import quillstone.records.lineage.BatonExchange;
import quillstone.records.lineage.CollectionService;
import quillstone.records.lineage.GuardedLinks;
import quillstone.records.lineage.JoinCheck;
import quillstone.records.lineage.StandbyInbox;
import quillstone.records.listing.Lister;
import quillstone.records.reindex.ReindexApi;
import quillstone.records.reindex.Swaps;
import quillstone.records.reindex.UnheardReindexes;
import quillstone.records.reindex.WatchedCopies;
import quillstone.records.scrolls.SharedScrollLists;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.coordinator.Coordinator;
import quillstone.replication.coordinator.MarkReader;
import quillstone.scatter.ScatterSettings;
import quillstone.scatter.SearchCoordinator;

/** Runs clients' writes and searches. Each has its own loop, so that a bulk delays no query. */
final class CoordinatorRole {
  private static final long STATUS_NANOS = SECONDS.toNanos(5);
  private static final long PROBE_NANOS = SECONDS.toNanos(1);
  private static final int SILENT_NODES_NAMED = 3;

  private CoordinatorRole() {}

  private static List<HealthProblem> unanswered(
      NodeId self, List<NodeId> silent, List<Group> groups) {
    return silent.stream()
        .filter(node -> groups.stream().anyMatch(group -> group.seatOf(node) != null))
        .limit(SILENT_NODES_NAMED)
        .map(
            node ->
                HealthProblem.yellow(
                    "%s does not answer the searches of %s.".formatted(node, self)))
        .toList();
  }

  private static List<NodeId> coordinatorsIn(ClusterState state) {
    return state.members().stream()
        .filter(member -> member.has(Role.COORDINATOR))
        .map(Member::id)
        .toList();
  }

  private static List<NodeId> undrainedCoordinatorsIn(ClusterState state) {
    return coordinatorsIn(state).stream().filter(node -> !state.draining().contains(node)).toList();
  }

  static List<Route> start(
      Machine machine,
      ControlClient controllers,
      Authenticator keys,
      CatchUpProbe catchUp,
      NodeUsage.Source usages,
      CollectionSpec collection,
      Duration eraseWithin,
      ScatterSettings scatter) {
    var network = machine.network();
    var metrics = machine.metrics();
    var settings = ReplicationSettings.forHeap(machine.heapBytes());
    Loop writes = machine.newLoop("writes");
    SigningKeyMaker.start(writes, controllers);
    controllers.watch(writes, new AnalyzerBuilder()::update);
    var coordinator =
        Coordinator.start(writes, scatter.beat(), network, controllers, settings, metrics);
    coordinator.watchLinks();

    var searches =
        SearchCoordinator.start(
            machine.newLoop("searches"),
            network,
            () -> controllers.state().shardMap(),
            new MarkReader(controllers, System::nanoTime, settings, metrics),
            scatter,
            metrics);
    var listings =
        Lister.start(
            writes,
            network,
            () -> controllers.state().shardMap(),
            new MarkReader(controllers, System::nanoTime, settings, metrics));
    var sites = new HttpStandbyLinks();
    var links =
        new GuardedLinks(
            sites,
            () -> controllers.state().catalog(),
            new BatonExchange(
                sites, controllers, InstantSource.system(), new SecureRandom()::nextLong),
            writes,
            machine.folder().isCopyOfOlder() && controllers.isController(network.self())
                ? network.self()
                : null);
    var means =
        new Registrar.Means(
            controllers,
            coordinator::documentsOf,
            links,
            () -> controllers.status(STATUS_NANOS),
            InstantSource.system());
    controllers.reportProblemsFrom(
        Registrar.start(writes, network, means, eraseWithin, metrics)::problems);
    controllers.reportProblemsFrom(
        () ->
            unanswered(network.self(), searches.outOfReach(), controllers.state().groups().list()));
    var collectionMeans =
        new CollectionService.Means(
            controllers,
            coordinator::documentsOf,
            WritePath.measuredIn(metrics),
            searches::searchesOf,
            searches.gate(),
            listings,
            links,
            InstantSource.system(),
            Indices.OFF_LOOP);
    var collections = new CollectionService(writes, network.self(), collectionMeans);
    controllers.reportProblemsFrom(collections.standbys()::problems);
    collections.standbys().measureIn(metrics);
    var restores = new RestoreBinding(controllers, collections, new JoinCheck(collectionMeans));
    var probed = new ProbedCollection(collections);
    var contact = new SearchContact(probed, System::nanoTime);
    var readiness = new ReadinessProbe(probed::get, contact, System::nanoTime);
    var indices =
        new Indices(
            new ClientAccess(collections, contact, coordinator, controllers),
            new AutoCreation(collections, () -> new Parameters(controllers.state().settings())));
    var jobs = new LocalJobs(network.self(), keys);
    var inquiries = JobInquiries.start(writes, network, jobs);
    var unheard =
        new UnheardReindexes(inquiries, () -> undrainedCoordinatorsIn(controllers.state()));
    controllers.watch(writes, _ -> indices.review());
    controllers.reportProblemsFrom(indices.failingSearches()::problems);
    var swaps = new Swaps(collections, indices, listings, unheard);
    var status = new StatusView(controllers, collection);
    var stats = new IndexStatsReader(status, usages);
    // On one core the searches take turns with the compiler and the warm-up.
    Duration longest = Duration.ofSeconds(machine.cores() == 1 ? 25 : 5);
    if (machine.ownsProcess()) {
      Thread.ofPlatform()
          .name("rehearsal")
          .daemon()
          .start(() -> readiness.rehearse(probed.mapping(), longest));
    }
    Supplier<CompletableFuture<ShardSet>> served =
        () -> controllers.recentStatus(PROBE_NANOS).thenApply(now -> now.servedBy(1));
    return Stream.of(
            List.of(
                StatusApi.root(
                    network.self(),
                    () ->
                        readiness
                            .obstacle()
                            .thenCombine(
                                catchUp.obstacleAmong(served),
                                (why, lag) -> why.or(() -> lag).or(keys::obstacle)))),
            CollectionApi.routes(
                indices,
                () -> SearchDefaults.of(new Parameters(controllers.state().settings())),
                SharedScrollTokens.start(
                    writes, network, () -> coordinatorsIn(controllers.state())),
                SharedScrollLists.start(
                    writes, network, () -> controllers.state().members(), machine.folder().root())),
            new IndexAdminApi(indices, collections, swaps).routes(),
            new IndexEditApi(indices, collections).routes(),
            new TemplateApi(indices, collections).routes(),
            new AliasApi(indices, swaps).routes(),
            new ReindexApi(collections, indices, listings, jobs).routes(),
            new ByQueryApi(
                    indices,
                    jobs,
                    new WatchedCopies(collections, indices, listings),
                    () -> controllers.state().groups().list())
                .routes(),
            new TasksApi(inquiries, () -> coordinatorsIn(controllers.state())).routes(),
            new RolloutApi(controllers, inquiries::silentAmong).routes(),
            new SettingsApi(new Operator(controllers)).routes(),
            new IndexCatApi(indices, stats).routes(),
            new IndexStatsApi(indices, stats).routes(),
            new NodesApi(network.self(), status, usages).routes(),
            new FieldCapsApi(indices).routes(),
            new ReceiptApi(indices, collections, listings, controllers).routes(),
            new StandbyApi(indices, collections, controllers, links).routes(),
            new HeldStandbyApi(indices, new StandbyInbox(collections), controllers).routes(),
            new BackupApi(indices, listings, controllers, collections).routes(),
            new RestoreApi(indices, listings, restores).routes())
        .flatMap(List::stream)
        .toList();
  }
}
