package quillstone.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.api.status.ClusterMetrics;
import quillstone.api.status.FaultsApi;
import quillstone.api.status.NodeUsage;
import quillstone.api.status.RackPauseApi;
import quillstone.api.status.StatusApi;
import quillstone.console.Console;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.control.state.ClusterState;
import quillstone.engine.IndexRouter;
import quillstone.http.AllowedOrigins;
import quillstone.http.Authenticator;
import quillstone.http.HttpServer;
import quillstone.http.Parameters;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionSpec;
import quillstone.node.practice.Backstage;
import quillstone.node.practice.Practice;
import quillstone.node.warmup.WarmUp;
import quillstone.records.erasure.Purger;
import quillstone.scatter.SearchRelay;
import quillstone.search.SearchWarmUp;
import quillstone.transport.fault.Pause;
import quillstone.transport.thread.SocketBeat;
import quillstone.transport.thread.SocketThreads;

/** Starts a node's roles, in the order in which they need each other. */
public final class Node {
  private static final Logger log = LoggerFactory.getLogger(Node.class);

  private final NodeConfig config;
  private final Protection protection;
  private final Machine machine;
  private final AtomicBoolean ready = new AtomicBoolean();
  private volatile Optional<Practice> practice = Optional.empty();

  /** A node's ports, once they are open. */
  record Listening(HttpServer http, SocketBeat beat, Loop controlLoop, Authenticator keys) {}

  /** A node that serves. It has an index if it has the data role. */
  record Serving(ControlClient control, NodeUsage.Source usages, Optional<IndexRouter> index) {}

  /** Claims the data folder. With no lodging, the node has the process to itself. */
  Node(NodeConfig config, Machine.@Nullable Lodging lodging) throws IOException {
    this.config = config;
    protection = new Protection(config);
    machine = new Machine(config, protection.links(), lodging);
  }

  /** Runs the node until the process is told to stop. */
  public static void run(NodeConfig config) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(Backstage.apartFrom(Machine::crash));
    var node = new Node(config, null);
    Machine machine = node.machine;
    Listening ports = node.listen();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(ports.http, machine), "shutdown"));
    if (config.self().has(Role.COORDINATOR)) {
      MachineLoad.reportTo(ports.beat::noteMachineLoad);
    }
    var coldStart = ColdStart.watch(machine.cores(), machine.metrics(), node.ready::get);
    var priorities = Priorities.keep();
    CompletableFuture<Void> warmUp =
        config.warmUp()
            ? warmUp(config.self(), machine.cores())
            : CompletableFuture.completedFuture(null);
    Supplier<List<HealthProblem>> coldness =
        () -> node.standsBack() ? List.of(ColdStart.COLD) : coldStart.problems();
    Serving serving = node.serve(ports, coldness, priorities, warmUp);
    boolean wanted = config.warmUp() && searches(config.self());
    Optional<Practice> practice = new PracticeHost(config, machine, serving).prepare(wanted);
    node.practice = practice;
    if (practice.isPresent()) {
      practice.get().run();
    }
    new CountDownLatch(1).await();
  }

  private boolean standsBack() {
    return practice.isPresent() && practice.get().standsBack();
  }

  Machine machine() {
    return machine;
  }

  /** Opens both ports, and calls no other node yet. */
  Listening listen() throws IOException {
    machine.tcp().bind(config.listen());
    Loop controlLoop = machine.newLoop("control");
    HttpServer.Settings guarded = protection.guardHttp(machine, controlLoop);
    // Clients have threads of their own, so that a flood of them delays no message between nodes.
    var clients =
        SocketThreads.withBeat(
            "clients", clientThreads(machine.cores(), config.self().has(Role.DATA)));
    machine.onClose(clients);
    var http = new HttpServer(guarded, clients, machine.metrics());
    machine.onClose(http);
    return new Listening(http, clients.beat(), controlLoop, guarded.authenticator());
  }

  /** Joins the cluster and starts the roles. It blocks until they take requests. */
  Serving serve(
      Listening ports,
      Supplier<List<HealthProblem>> coldness,
      Optional<Priorities> priorities,
      CompletableFuture<Void> warmUp)
      throws IOException, InterruptedException {
    HttpServer http = ports.http;
    Loop controlLoop = ports.controlLoop;
    DataFolder.clusterOf(config.data()).ifPresent(http::belongTo);
    http.serve(StatusApi.metrics(machine.metrics()::scrape));
    http.serve(FaultsApi.routes(config.faults() ? machine.faults() : null));

    var vitals = new VitalsProbe(machine.folder().device());
    machine.onClose(vitals);
    ControlClient control = Membership.start(config, machine, controlLoop, vitals);
    protection.follow(control);
    // Without this, its heartbeat would make health green while it takes no requests.
    var starting =
        new AtomicBoolean(config.self().has(Role.COORDINATOR) || config.self().has(Role.RELAY));
    var refusal = HealthProblem.yellow("it is starting, and takes no requests yet");
    control.reportProblemsFrom(() -> starting.get() ? List.of(refusal) : List.of());
    control.reportProblemsFrom(coldness);
    vitals.requireForReadiness(() -> ready.get() && coldness.get().isEmpty());
    control.reportVitalsFrom(vitals::sample);
    Authenticator keys = ports.keys;
    control.reportProblemsFrom(() -> keys.obstacle().map(HealthProblem::yellow).stream().toList());
    control.reportProblemsFrom(protection::problems);
    serveStatus(config, machine, control, http);
    http.serve(MembershipApi.beforeJoining(control));
    log.info("{} is waiting to join through {}", config.self().id(), config.controllers());
    ClusterState joined = Membership.awaitJoined(control, machine);
    http.belongTo(ClusterIds.textOf(joined.cluster()));
    http.weighReportsBy(() -> ReportWeight.of(control.state()));
    http.showAnswersTo(() -> AllowedOrigins.of(new Parameters(control.state().settings())));
    CollectionSpec collection = joined.founding();

    BooleanSupplier shunned = () -> control.hasLeave() || standsBack();
    var usages = new UsageExchange(machine, controlLoop);
    var catchUp = new CatchUpProbe(() -> ShardSet.EMPTY, () -> ShardSet.EMPTY);
    Optional<IndexRouter> index = Optional.empty();
    if (config.self().has(Role.DATA)) {
      DataRole.Started data =
          DataRole.start(
              machine, control, vitals, config.eraseWithin(), priorities, warmUp, shunned);
      usages.answerOn(machine.network(), data.index()::sizes);
      vitals.measure(data.index()::sizes);
      catchUp = data.catchUp();
      index = Optional.of(data.index());
      http.serve(
          List.of(
              StatusApi.root(
                  config.self().id(),
                  () -> CompletableFuture.completedFuture(data.catchUp().obstacle()))));
    } else {
      usages.answerOn(machine.network(), Map::of);
      NodeId self = config.self().id();
      var retired = new RetiredData(self, machine.folder(), control);
      control.reportProblemsFrom(retired::problems);
      Purger.start(machine.newLoop("purges"), self, control, retired, config.eraseWithin());
    }
    if (config.self().has(Role.RELAY)) {
      // Until it listens, queries are routed around a cold relay.
      warmUp.join();
      SearchRelay.start(
          machine.newLoop("relay"),
          machine.network(),
          () -> control.state().shardMap(),
          config.scatter(),
          shunned,
          machine.metrics());
    }
    if (config.self().has(Role.COORDINATOR)) {
      var scatter = config.scatter().withBeat(ports.beat);
      http.serve(Console.routes(config.faults()));
      http.serve(MembershipApi.afterJoining(new Operator(control)));
      http.serve(new ControllersApi(control).routes());
      http.serve(
          CoordinatorRole.start(
              machine, control, keys, catchUp, usages, collection, config.eraseWithin(), scatter));
    }
    if (config.faults()) {
      serveRackPauses(machine, control, http);
    }
    warmUp.join();
    http.ready();
    starting.set(false);
    ready.set(true);
    log.info("{} is ready at {}", config.self().id(), config.self().http());
    return new Serving(control, usages, index);
  }

  /**
   * Only coordinators and controllers show health in their metrics, since that loads the latter.
   */
  private static void serveStatus(
      NodeConfig config, Machine machine, ControlClient control, HttpServer http) {
    var status = new StatusView(control, config.collection());
    http.serve(StatusApi.routes(config.self().id(), status));
    if (config.self().has(Role.COORDINATOR) || config.self().has(Role.CONTROLLER)) {
      var health = new ClusterMetrics(status, machine.metrics());
      http.serve(
          StatusApi.metrics(
              () -> {
                health.refresh();
                return machine.metrics().scrape();
              }));
    }
  }

  /** Runs beside the rest of the start, which mostly waits for the disk and for peers. */
  private static CompletableFuture<Void> warmUp(Member self, int cores) {
    // With few cores the compiler shares one with the exercises, and later with the searches.
    Duration time = Duration.ofSeconds(Math.max(2, 12 / (cores * cores)));
    return CompletableFuture.allOf(
        inBackground(searches(self), () -> WarmUp.run(self.has(Role.RELAY), time)),
        inBackground(self.has(Role.DATA), () -> SearchWarmUp.run(time)));
  }

  private static boolean searches(Member self) {
    return self.has(Role.DATA) || self.has(Role.RELAY) || self.has(Role.COORDINATOR);
  }

  private static CompletableFuture<Void> inBackground(boolean needed, Runnable exercise) {
    return needed
        ? CompletableFuture.runAsync(exercise, Thread.ofPlatform().name("warm-up").daemon()::start)
            .exceptionally(
                failure -> {
                  log.warn("The warm-up failed, so the first searches may be slow", failure);
                  return null;
                })
        : CompletableFuture.completedFuture(null);
  }

  private static void serveRackPauses(Machine machine, ControlClient control, HttpServer http) {
    var network = machine.network();
    network.listen(Pause.PROTOCOL, machine.newLoop("pauses"), (_, pause) -> pause.suffer());
    http.serve(
        new RackPauseApi(() -> control.state().members(), network.port(Pause.PROTOCOL)).routes());
  }

  /**
   * Beside searches, fewer threads serve more requests in each round, and so more cheaply. With no
   * shards to search, a second core would idle while one thread fell behind a flood.
   */
  static int clientThreads(int cores, boolean holdsData) {
    return holdsData ? Math.clamp(cores / 4, 1, 8) : Math.clamp(cores / 2, Math.min(cores, 2), 8);
  }

  /**
   * Nothing needs saving: every acknowledged write is in the log. Only a controller gains by a
   * clean stop.
   */
  private static void stop(HttpServer http, Machine machine) {
    http.close();
    machine.disconnect();
  }
}
