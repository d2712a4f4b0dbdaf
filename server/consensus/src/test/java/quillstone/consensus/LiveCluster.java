package quillstone.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import quillstone.control.ControlClient;
import quillstone.control.ControlSettings;
import quillstone.control.Controller;
import quillstone.control.Controllers.Receipt;
import quillstone.control.Founding;
import quillstone.control.log.Standing;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.transport.disk.FileDisk;
import quillstone.transport.fault.Fault;
import quillstone.transport.fault.Faults;
import quillstone.transport.thread.ThreadLoop;

/**
 * Three controllers, which are also the data nodes, and a coordinator: real Ratis servers, threads
 * and files in one process, joined by a network in memory.
 */
final class LiveCluster implements AutoCloseable {
  static final List<NodeId> CONTROLLERS =
      IntStream.rangeClosed(1, Integer.getInteger("controllers", 3))
          .mapToObj(i -> new NodeId("c" + i))
          .toList();
  static final List<NodeId> SPARES =
      IntStream.rangeClosed(1, 3).mapToObj(i -> new NodeId("s" + i)).toList();
  static final NodeId COORDINATOR = new NodeId("front");
  static final long PATIENCE_NANOS = SECONDS.toNanos(60);

  private static final Founding FOUNDING =
      new Founding(new CollectionSpec("archive", 12, Mapping.DEFAULT), 3);

  private final Path root;
  private final Map<NodeId, Node> running = new ConcurrentHashMap<>();
  private volatile BiPredicate<NodeId, NodeId> drops = (_, _) -> false;

  private volatile Predicate<NodeId> dropsAppendsFrom = _ -> false;
  private volatile Predicate<NodeId> dropsAppendsTo = _ -> false;
  private volatile Predicate<NodeId> mayStand = _ -> true;

  /** One process. */
  final class Node implements Network {
    final NodeId id;
    final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    final Faults faults = new Faults();
    final ThreadLoop loop;
    final ThreadLoop wire;
    final FileDisk disk;
    final RatisConsensus consensus;
    final ControlClient client;
    private final Map<Integer, Receiver<byte[]>> receivers = new ConcurrentHashMap<>();

    private Node(NodeId id) throws IOException {
      this.id = id;
      loop = new ThreadLoop(id.name(), failures::add);
      wire = new ThreadLoop(id + "-raft", failures::add);
      disk = new FileDisk(folder(id).resolve("membership"), faults.diskGate());
      var meters = new SimpleMeterRegistry();
      boolean controls = !id.equals(COORDINATOR);
      consensus =
          controls
              ? RatisConsensus.open(logFolder(id), this, loop, wire, CONTROLLERS, faults.diskGate())
              : null;
      Controller controller =
          controls
              ? Controller.start(
                  loop, this, consensus, CONTROLLERS, FOUNDING, ControlSettings.DEFAULT, meters)
              : null;
      var roles =
          CONTROLLERS.contains(id)
              ? List.of(Role.CONTROLLER, Role.DATA)
              : List.of(controls ? Role.CONTROLLER : Role.COORDINATOR);
      var member = new Member(id, "rack of " + id, roles, id + ":1", "http://" + id);
      client =
          ControlClient.start(
              loop, this, disk, member, CONTROLLERS, ControlSettings.DEFAULT, meters);
      if (controls) {
        client.watch(loop, controller::follow);
      }
    }

    Standing standing() {
      return CompletableFuture.supplyAsync(consensus::standing, loop).join();
    }

    @Override
    public NodeId self() {
      return id;
    }

    @Override
    public <M> Port<M> port(Protocol<M> protocol) {
      return (to, message) -> {
        Node peer = running.get(to);
        Receiver<byte[]> receiver = peer == null ? null : peer.receivers.get(protocol.id());
        if (message instanceof Calls.Call call
            && ((call.method() == Calls.Method.APPEND
                    && (dropsAppendsFrom.test(id) || dropsAppendsTo.test(to)))
                || (call.method() == Calls.Method.VOTE && !mayStand.test(id)))) {
          return;
        }
        if (receiver != null && running.containsKey(id) && (to.equals(id) || !drops.test(id, to))) {
          receiver.receive(id, protocol.codec().encode(message));
        }
      };
    }

    @Override
    public <M> void listen(Protocol<M> protocol, Loop on, Receiver<M> receiver) {
      receivers.put(
          protocol.id(),
          (from, bytes) ->
              on.execute(() -> receiver.receive(from, protocol.codec().decode(bytes))));
    }
  }

  LiveCluster(Path root) {
    this.root = root;
  }

  static void eventually(String what, Callable<Boolean> condition) {
    await(what)
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofNanos(PATIENCE_NANOS))
        .until(condition);
  }

  /** Starts every node, and waits until all have joined and every controller counts. */
  LiveCluster startAll() {
    CONTROLLERS.forEach(this::start);
    start(COORDINATOR);
    running.keySet().forEach(this::awaitJoined);
    CONTROLLERS.forEach(this::awaitAdmitted);
    return this;
  }

  void start(NodeId id) {
    try {
      running.put(id, new Node(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void stop(NodeId id) {
    Node node = running.remove(id);
    node.faults.clear();
    if (node.consensus != null) {
      node.consensus.close();
    }
    node.loop.close();
    node.wire.close();
    // A listing waits for the queued changes, which would otherwise go on in a copied folder.
    node.disk.list().join();
    node.disk.close();
  }

  Node node(NodeId id) {
    return running.get(id);
  }

  ControlClient front() {
    return node(COORDINATOR).client;
  }

  List<ControlClient> joinedClients() {
    return running.values().stream()
        .map(node -> node.client)
        .filter(client -> client.joined().isDone())
        .toList();
  }

  void drop(BiPredicate<NodeId, NodeId> fromTo) {
    drops = fromTo;
  }

  void dropAppendsWhile(Predicate<NodeId> sender) {
    dropsAppendsFrom = sender;
  }

  void dropAppendsTo(Predicate<NodeId> receiver) {
    dropsAppendsTo = receiver;
  }

  /** Drops the other controllers' requests for votes. */
  void letStand(Predicate<NodeId> candidates) {
    mayStand = candidates;
  }

  void isolate(NodeId node) {
    drop((from, to) -> from.equals(node) || to.equals(node));
  }

  void heal() {
    drop((_, _) -> false);
  }

  void awaitJoined(NodeId id) {
    eventually(id + " has joined", () -> node(id).client.joined().isDone());
    node(id).client.joined().join();
  }

  void awaitAdmitted(NodeId id) {
    eventually(id + " counts", () -> node(id).standing().rank() != Standing.Rank.UNSURE);
  }

  /** The one in the highest term. */
  NodeId leader() {
    var found = new ArrayList<NodeId>();
    eventually(
        "a leader",
        () -> {
          long best = -1;
          for (NodeId id : running.keySet()) {
            Standing standing = id.equals(COORDINATOR) ? Standing.UNSURE : node(id).standing();
            if (standing.rank() == Standing.Rank.LEADER && standing.term() > best) {
              best = standing.term();
              found.add(id);
            }
          }
          return best >= 0;
        });
    return found.getLast();
  }

  /**
   * The leader, which no other can replace until {@link #letStand} is called. On a busy machine one
   * late heartbeat is enough for an election, and a test's fault would then strike a follower.
   */
  NodeId pinLeader() {
    var pinned = new AtomicReference<NodeId>();
    eventually(
        "a leader whose term is everyone's",
        () -> {
          letStand(_ -> true);
          pinned.set(leader());
          letStand(pinned.get()::equals);
          Standing own = node(pinned.get()).standing();
          return own.rank() == Standing.Rank.LEADER
              && CONTROLLERS.stream().allMatch(id -> node(id).standing().term() == own.term());
        });
    return pinned.get();
  }

  List<NodeId> followers() {
    return allBut(leader());
  }

  static List<NodeId> allBut(NodeId leader) {
    return CONTROLLERS.stream().filter(id -> !id.equals(leader)).toList();
  }

  /** Commits a command that raises the revision. */
  CompletableFuture<Receipt> change(long timeoutNanos) {
    var boot =
        new ShardCommand.Boot(
            CONTROLLERS.getFirst(), Long.MAX_VALUE, LogPosition.START, ShardSet.EMPTY);
    return front().submit(boot, timeoutNanos);
  }

  /** Commits a change, and returns the revision after it. */
  long change() {
    return change(PATIENCE_NANOS).join().state().groups().revision();
  }

  long revisionReadBy(NodeId id) {
    ClusterState state = node(id).client.read(PATIENCE_NANOS).join();
    return state.groups().revision();
  }

  List<String> waits() {
    return front().status(PATIENCE_NANOS).join().waits();
  }

  Path folder(NodeId id) {
    return root.resolve(id.name());
  }

  Path logFolder(NodeId id) {
    return folder(id).resolve("controller");
  }

  List<Path> files(NodeId id, String namePrefix) throws IOException {
    try (Stream<Path> all = Files.walk(logFolder(id).resolve("log"))) {
      return all.filter(path -> path.getFileName().toString().startsWith(namePrefix))
          .filter(Files::isRegularFile)
          .sorted()
          .toList();
    }
  }

  void wipe(NodeId id) throws IOException {
    IOUtils.rm(folder(id));
  }

  /** Replaces one folder with a copy of another. */
  static void copy(Path from, Path to) throws IOException {
    IOUtils.rm(to);
    try (Stream<Path> all = Files.walk(from)) {
      for (Path path : all.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  void stopAll() {
    // Ratis takes up to a second to close.
    try (var threads = Executors.newCachedThreadPool()) {
      List.copyOf(running.keySet()).forEach(id -> threads.execute(() -> stop(id)));
    }
  }

  @Override
  public void close() {
    List<Throwable> failures = running.values().stream().flatMap(n -> n.failures.stream()).toList();
    stopAll();
    if (!failures.isEmpty()) {
      throw new AssertionError("a node broke an invariant", failures.getFirst());
    }
  }

  /** One of six faults. A cut or a stall lasts until it is cleared. */
  void strike(NodeId victim, int kind, Path backups) throws IOException {
    switch (kind) {
      case 0 -> isolate(victim);
      case 1 -> drop((from, to) -> to.equals(victim) && !from.equals(COORDINATOR));
      case 2 -> node(victim).faults.add(new Fault.DiskStall(), 120_000);
      default -> {
        stop(victim);
        Path backup = backups.resolve("backup of " + victim);
        if (kind == 3) {
          wipe(victim);
        } else if (Files.exists(backup)) {
          copy(backup, folder(victim));
        } else {
          copy(folder(victim), backup);
        }
        start(victim);
      }
    }
  }
}
