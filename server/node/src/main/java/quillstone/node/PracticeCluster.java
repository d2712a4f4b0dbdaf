package quillstone.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.node.practice.Stage;
import quillstone.scatter.ScatterSettings;
import quillstone.security.Keyring;
import quillstone.transport.fault.Fault;
import quillstone.transport.net.Address;

/**
 * A few whole nodes inside this process, which know only each other and listen on loopback. If the
 * real node has credentials, so do they, from an authority that is made for them and removed with
 * them. No key or certificate of either cluster is good for the other.
 */
final class PracticeCluster implements Stage {
  private static final Logger LOG = LoggerFactory.getLogger(PracticeCluster.class);
  private static final int RACKS = 3;

  /** A query then reaches three, which takes the branches that any wider cluster does. */
  private static final int MOST_NODES = 9;

  private static final int CORES = 2;
  private static final String HOST = "127.0.0.1";
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("practice", 120, Mapping.DEFAULT);

  /** So small that a few thousand writes bring flushes and merges. */
  private static final long HEAP_BYTES = 48 << 20;

  private static final long POOL_BYTES = 128 << 20;
  private static final int CENSUS_DOCUMENTS = 2_000;
  private static final Duration NEVER = Duration.ofHours(1);
  private static final int START_SECONDS = 120;

  private final BlockPool pool = new BlockPool(POOL_BYTES);
  private final Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Node.Listening> ports = new ArrayList<>();
  private final List<FutureTask<?>> starts = new ArrayList<>();
  private final List<URI> urls = new ArrayList<>();
  private final @Nullable Keyring keyring;
  private final Likeness likeness;
  private final List<NodeId> names;
  private @Nullable ClientOptions client;

  /**
   * What it imitates of the real cluster, since each makes a search run other code.
   *
   * @param pilots whether a query sends one even without a beat
   */
  record Likeness(int dataNodes, boolean secure, boolean relays, boolean pilots) {}

  private PracticeCluster(Path folder, Likeness likeness) {
    this.folder = folder;
    this.likeness = likeness;
    int count = RACKS * Math.clamp(likeness.dataNodes / RACKS, 1, MOST_NODES / RACKS);
    names = IntStream.range(0, count).mapToObj(i -> new NodeId("practice" + i)).toList();
    keyring = likeness.secure ? new Keyring(folder.resolve("credentials")) : null;
  }

  /**
   * Blocks until it serves.
   *
   * @param folder is removed with all that it has, now and at the end
   */
  static PracticeCluster open(Path folder, Likeness likeness, Consumer<Throwable> onFailure)
      throws IOException, InterruptedException {
    var cluster = new PracticeCluster(folder, likeness);
    try {
      IOUtils.rm(folder);
      Files.createDirectories(folder);
      cluster.listen(new Machine.Lodging(CORES, HEAP_BYTES, cluster.pool, onFailure));
      cluster.serve();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Invariant: no node calls a port before all are theirs, so none can reach a stranger. */
  private void listen(Machine.Lodging lodging) throws IOException {
    if (keyring != null) {
      keyring.createIfAbsent();
      for (NodeId name : names) {
        keyring.addNode(name.name(), HOST);
      }
    }
    List<Address> free = freeAddresses(2 * names.size());
    var controllers = new LinkedHashMap<NodeId, Address>();
    for (int i = 0; i < RACKS; i++) {
      controllers.put(names.get(i), free.get(2 * i));
    }
    for (int i = 0; i < names.size(); i++) {
      NodeConfig config = configOf(i, free.get(2 * i), free.get(2 * i + 1), controllers);
      nodes.add(new Node(config, lodging));
      ports.add(nodes.getLast().listen());
      if (config.self().has(Role.COORDINATOR)) {
        urls.add(URI.create(config.self().http()));
      }
    }
  }

  private static List<Address> freeAddresses(int count) throws IOException {
    var sockets = new ArrayList<ServerSocket>();
    try {
      var addresses = new ArrayList<Address>();
      while (addresses.size() < count) {
        sockets.add(new ServerSocket(0, 1, InetAddress.ofLiteral(HOST)));
        addresses.add(new Address(HOST, sockets.getLast().getLocalPort()));
      }
      return addresses;
    } finally {
      IOUtils.close(sockets);
    }
  }

  private NodeConfig configOf(
      int place, Address links, Address http, Map<NodeId, Address> controllers) {
    NodeId name = names.get(place);
    List<Role> roles =
        Stream.of(Role.values())
            .filter(role -> place < RACKS || role == Role.DATA)
            .filter(role -> likeness.relays || role != Role.RELAY)
            .toList();
    ScatterSettings usual = ScatterSettings.DEFAULT;
    var scatter =
        new ScatterSettings(
            usual.tickNanos(), usual.cellLeaves(), likeness.pilots ? 1 : usual.pilotLeaves());
    String url = (keyring == null ? "http://" : "https://") + http;
    return new NodeConfig(
        new Member(name, "rack" + place % RACKS, roles, links.toString(), url),
        links,
        http,
        folder.resolve(name.name()),
        controllers,
        COLLECTION,
        names.size(),
        /* copysetsPerNode= */ 0,
        /* restoring= */ false,
        /* repairAfter= */ NEVER,
        /* eraseWithin= */ NEVER,
        scatter.withCensusFrom(CENSUS_DOCUMENTS),
        /* warmUp= */ true,
        keyring == null ? null : keyring.nodeFolder(name.name()),
        /* insecure= */ false,
        /* faults= */ false);
  }

  private void serve() throws IOException, InterruptedException {
    for (int i = 0; i < nodes.size(); i++) {
      Node node = nodes.get(i);
      Node.Listening own = ports.get(i);
      var warm = CompletableFuture.<Void>completedFuture(null);
      starts.add(new FutureTask<>(() -> node.serve(own, List::of, Optional.empty(), warm)));
      Thread.ofPlatform().name("practice-start").start(starts.getLast());
    }
    client =
        ClientOptions.of(urls)
            .withCollection(COLLECTION.name())
            .withThrottling(false)
            .withHedging(false);
    if (keyring != null) {
      client = client.withCredentials(keyring.authorityCertificate(), keyring.keyFile("admin"));
    }
    try (var asker = new Client(client)) {
      for (FutureTask<?> start : starts) {
        start.get(START_SECONDS, SECONDS);
      }
      var _ = asker.send(Request.read("/_cluster/health?wait_for_status=green&timeout=20s")).get();
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the practice cluster did not start", e);
    }
  }

  @Override
  public ClientOptions client() {
    return requireNonNull(client);
  }

  @Override
  public void inflict(Fault fault, long millis) {
    nodes.forEach(node -> node.machine().faults().add(fault, millis));
  }

  @Override
  public void heal() {
    nodes.forEach(node -> node.machine().faults().clear());
  }

  @Override
  public void isolate(int node, long millis) {
    var cut = new Fault.Cut(Set.copyOf(names), true, true);
    nodes.get(node % nodes.size()).machine().faults().add(cut, millis);
  }

  @Override
  public void pretendLoad(double share) {
    ports.forEach(each -> each.beat().noteMachineLoad(share));
  }

  /** One for each node. */
  List<MeterRegistry> meters() {
    return nodes.stream().<MeterRegistry>map(node -> node.machine().metrics()).toList();
  }

  /** What its segments take outside the heap. */
  long pooledBytes() {
    return pool.usedBytes();
  }

  /** All at once, so that none has time to take over from another. */
  @Override
  public void close() {
    starts.forEach(start -> start.cancel(true));
    CompletableFuture.allOf(
            nodes.stream()
                .map(
                    node ->
                        CompletableFuture.runAsync(
                            node.machine()::close, Thread.ofPlatform().name("practice-end")::start))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    remove(folder);
  }

  /** What cannot be removed now is removed at the node's next start. */
  static void remove(Path folder) {
    try {
      IOUtils.rm(folder);
    } catch (IOException e) {
      LOG.warn("Could not remove {}: {}", folder, e.toString());
    }
  }
}
