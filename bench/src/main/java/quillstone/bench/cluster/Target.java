package quillstone.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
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
  private static final Duration UPKEEP_TIMEOUT = Duration.ofMinutes(5);

  private final Client admin;
  private final int coordinators;
  private final LocalNodes local;
  private final Engine engine;
  private final int shards;
  private final int nodes;
  private final String searchTarget;
  private final List<Client> clients = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  /**
   * Asks the cluster what it is.
   *
   * @param threads how many clients share the load
   * @param hedgeOpenSearch hedges only add to its load unless nodes are being stopped
   */
  public Target(ClientOptions options, LocalNodes local, int threads, boolean hedgeOpenSearch)
      throws IOException {
    this.admin = new Client(options.withHedging(false));
    this.coordinators = options.coordinators().size();
    this.local = local;
    try {
      String search = admin.collectionPath() + "/_search";
      byte[] nothing = "{\"size\":0,\"track_total_hits\":false}".getBytes(UTF_8);
      SearchAnswer answer =
          SearchAnswer.parse(ok(admin.send(Request.read(search, nothing))).body());
      engine = answer.hasCoverage() ? Engine.QUILLSTONE : Engine.OPENSEARCH;
      shards = answer.shards();
      nodes =
          ok(admin.send(Request.read("/_cluster/health"))).json().path("number_of_nodes").asInt();
      searchTarget = engine == Engine.QUILLSTONE ? search : search + "?" + OPENSEARCH_TUNING;
    } catch (IOException e) {
      admin.close();
      throw e;
    }
    boolean hedging = options.hedging() && (engine == Engine.QUILLSTONE || hedgeOpenSearch);
    for (int i = 0; i < threads; i++) {
      clients.add(new Client(options.withHedging(hedging)));
    }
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

  /** Each of the clients in turn. */
  public Client client() {
    return clients.get(Math.floorMod(turn.getAndIncrement(), clients.size()));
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

  int coordinators() {
    return coordinators;
  }

  CompletableFuture<Response> sendTo(int coordinator, Request request) {
    return admin.sendTo(coordinator, request);
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
    admin.close();
  }
}
