package quillstone.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import quillstone.bench.check.SearchAnswer;
import quillstone.bench.report.Engine;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;

/** The cluster under test, and the clients that reach it. Safe for any thread. */
public final class Target implements AutoCloseable {
  /** The search parameters with which OpenSearch does best on many shards. */
  private static final String OPENSEARCH_TUNING =
      "max_concurrent_shard_requests=200&pre_filter_shard_size=2000";

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(10);
  private static final int MOST_TRIES = 200;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration UPKEEP_TIMEOUT = Duration.ofMinutes(5);

  private final Client admin;
  private final Client everyNode;
  private final List<LocalNodes.Node> members = new ArrayList<>();
  private final LocalNodes local;
  private final Engine engine;
  private final int shards;
  private final int nodes;
  private final String searchTarget;
  private final List<Client> clients = new ArrayList<>();
  private @Nullable ShardMap shardMap;

  /**
   * Asks the cluster what it is.
   *
   * @param threads how many clients share the load
   * @param hedgeOpenSearch hedges only add to its load unless nodes are being stopped
   */
  public Target(ClientOptions options, LocalNodes local, int threads, boolean hedgeOpenSearch)
      throws IOException {
    this.admin = new Client(options.withHedging(false));

    this.local = local;
    try {
      String search = admin.collectionPath() + "/_search";
      byte[] nothing = "{\"size\":0,\"track_total_hits\":false}".getBytes(UTF_8);
      Request first = Request.read(search + "?timeout=10s", nothing).withTimeout(UPKEEP_TIMEOUT);
      SearchAnswer answer = SearchAnswer.parse(insist(first).body());
      engine = answer.hasCoverage() ? Engine.QUILLSTONE : Engine.OPENSEARCH;
      shards = answer.shards();
      nodes =
          ok(admin.send(Request.read("/_cluster/health"))).json().path("number_of_nodes").asInt();
      searchTarget = engine == Engine.QUILLSTONE ? search : search + "?" + OPENSEARCH_TUNING;
      members.addAll(
          local.nodes().isEmpty() && engine == Engine.QUILLSTONE ? listMembers() : local.nodes());
    } catch (IOException e) {
      admin.close();
      throw e;
    }
    List<URI> addresses = members.stream().map(LocalNodes.Node::http).toList();
    everyNode =
        members.isEmpty()
            ? admin
            : new Client(options.withHedging(false).withCoordinators(addresses));
    boolean hedging = options.hedging() && (engine == Engine.QUILLSTONE || hedgeOpenSearch);
    for (int i = 0; i < threads; i++) {
      clients.add(new Client(options.withHedging(hedging)));
    }
  }

  /** Other drivers may already be overloading the cluster. */
  private Response insist(Request request) throws IOException {
    CompletableFuture<Response> call = admin.send(request);
    for (int i = 1; i < MOST_TRIES && isRefused(call); i++) {
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      call = admin.send(request);
    }
    return ok(call);
  }

  private static boolean isRefused(CompletableFuture<Response> call) {
    return call.handle((response, _) -> response != null && response.status() == 429).join();
  }

  /** Waits for an answer, and insists that it is a success. */
  public static Response ok(CompletableFuture<Response> call) throws IOException {
    Response response;
    try {
      response = call.join();
    } catch (CompletionException e) {
      throw new IOException(
          "no answer from " + Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
    if (!response.ok()) {
      throw new IOException("the cluster answered " + response.status() + ": " + response.text());
    }
    return response;
  }

  public Engine engine() {
    return engine;
  }

  public int shards() {
    return shards;
  }

  public int nodes() {
    return nodes;
  }

  public LocalNodes local() {
    return local;
  }

  /** Each of the clients in turn, for half a millisecond, so that one wake-up serves many sends. */
  public Client client() {
    return clients.get(Math.floorMod(System.nanoTime() >> 19, clients.size()));
  }

  public long clientHedges() {
    return clients.stream().mapToLong(Client::hedges).sum();
  }

  public CompletableFuture<Response> search(byte[] body) {
    return client().send(Request.read(searchTarget, body).withTimeout(SEARCH_TIMEOUT));
  }

  /** Searches with the statistics of this moment, and with time to spare. */
  public CompletableFuture<Response> searchAtRest(byte[] body) {
    String parameters = "?search_type=dfs_query_then_fetch&timeout=10s";
    return admin.send(Request.read(admin.collectionPath() + "/_search" + parameters, body));
  }

  /** Has OpenSearch publish and commit what it holds, which Quillstone needs no telling to do. */
  public void settle() throws IOException {
    if (engine == Engine.OPENSEARCH) {
      for (String action : List.of("/_refresh", "/_flush")) {
        Request request = Request.write("POST", admin.collectionPath() + action, new byte[0]);
        ok(admin.send(request.withTimeout(UPKEEP_TIMEOUT)));
      }
    }
  }

  /** Says which processes of this machine are which nodes, so that they can be paused. */
  public void adopt(Map<String, Long> pids) throws IOException {
    for (Map.Entry<String, Long> own : pids.entrySet()) {
      int at = members.stream().map(LocalNodes.Node::name).toList().indexOf(own.getKey());
      Optional<ProcessHandle> process = ProcessHandle.of(own.getValue());
      if (at < 0 || process.isEmpty()) {
        throw new IOException("no such node or process: " + own);
      }
      LocalNodes.Node node = members.get(at);
      members.set(
          at, new LocalNodes.Node(node.name(), node.rack(), node.http(), node.data(), process));
    }
  }

  /** As it was when first asked for. */
  public synchronized ShardMap shardMap() throws IOException {
    if (shardMap == null) {
      shardMap = ShardMap.of(insist(Request.read("/_cat/shards?format=json")).json());
    }
    return shardMap;
  }

  /** Every node, in the same order for whoever asks. Those on other machines have no process. */
  List<LocalNodes.Node> members() {
    return members;
  }

  private List<LocalNodes.Node> listMembers() throws IOException {
    var listed = new ArrayList<LocalNodes.Node>();
    for (JsonNode node : ok(admin.send(Request.read("/_cat/nodes?format=json"))).json()) {
      listed.add(
          new LocalNodes.Node(
              node.path("name").asText(),
              node.path("rack").asText(),
              URI.create(node.path("http").asText()),
              Path.of(""),
              Optional.empty()));
    }
    listed.sort(Comparator.comparing(LocalNodes.Node::name));
    return listed;
  }

  CompletableFuture<Response> sendTo(int member, Request request) {
    return everyNode.sendTo(member, request);
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
    if (!members.isEmpty()) {
      everyNode.close();
    }
    admin.close();
  }
}
