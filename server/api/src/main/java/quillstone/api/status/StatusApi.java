package quillstone.api.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.util.Version;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;

/** {@code /}, {@code /_cluster/health}, {@code /_cat} and {@code /metrics}. */
public final class StatusApi {
  /** The release of OpenSearch whose behaviour the API follows. Clients choose by it. */
  static final String COMPATIBLE_VERSION = "3.9.0";

  static final String CLUSTER_NAME = "quillstone";
  private static final Duration DEFAULT_WAIT = Duration.ofSeconds(30);
  private static final long POLL_MILLIS = 50;

  /** These walk every replica or meter, which is too slow for a core's loop or a socket's. */
  private static final Executor OFF_LOOP = Thread::startVirtualThread;

  private final ClusterStatus status;

  private StatusApi(ClusterStatus status) {
    this.status = status;
  }

  /** All but {@code /} are served before the node is ready, so that it can say why it is not. */
  public static List<Route> routes(NodeId self, ClusterStatus status) {
    var api = new StatusApi(status);
    return List.of(
        root(self, () -> CompletableFuture.completedFuture(Optional.empty())),
        Route.of("GET", "/_cluster/health /_cluster/health/{index}", Access.READ, api::health)
            .taking("wait_for_status wait_for_nodes wait_for_active_shards timeout local")
            .taking("wait_for_no_relocating_shards wait_for_no_initializing_shards")
            .taking("cluster_manager_timeout master_timeout level")
            .evenBeforeReady(),
        Route.of("GET", "/_cat/nodes", Access.READ, api::nodes)
            .taking(Table.PARAMETERS)
            .evenBeforeReady(),
        Route.of("GET", "/_cat/shards /_cat/shards/{index}", Access.READ, api::shards)
            .taking(Table.PARAMETERS)
            .evenBeforeReady());
  }

  /**
   * {@code /}, which load balancers ask: a 503 while there is a reason to send no requests here.
   */
  public static Route root(NodeId self, Supplier<CompletableFuture<Optional<String>>> obstacle) {
    BiFunction<Request, Optional<String>, Response> respond =
        (request, reason) ->
            reason
                .map(why -> new ApiException(503, "node_not_ready_exception", why).toResponse())
                .orElseGet(() -> Response.json(200, json -> about(self, request, json)));
    return Route.of(
        "GET",
        "/",
        Access.PUBLIC,
        request -> obstacle.get().thenApply(reason -> respond.apply(request, reason)));
  }

  /** Serves what the supplier gives, which is in Prometheus's text format. */
  public static List<Route> metrics(Supplier<String> scrape) {
    Route.Handler handler =
        _ ->
            CompletableFuture.supplyAsync(
                () ->
                    Response.bytes(
                        "text/plain; version=0.0.4; charset=utf-8", scrape.get().getBytes(UTF_8)),
                OFF_LOOP);
    return List.of(Route.of("GET", "/metrics", Access.READ, handler).evenBeforeReady());
  }

  private static void about(NodeId self, Request request, JsonGenerator json) throws IOException {
    String release = StatusApi.class.getPackage().getImplementationVersion();
    json.writeStringField("name", self.name());
    json.writeStringField("cluster_name", CLUSTER_NAME);
    json.writeStringField("cluster_uuid", Objects.requireNonNullElse(request.cluster(), "_na_"));
    json.writeObjectFieldStart("version");
    json.writeStringField("distribution", "opensearch");
    json.writeStringField("number", COMPATIBLE_VERSION);
    json.writeStringField("build_type", "quillstone");
    json.writeStringField("build_hash", Objects.requireNonNullElse(release, "unknown"));
    json.writeStringField("build_date", "unknown");
    json.writeBooleanField("build_snapshot", false);
    json.writeStringField("lucene_version", Version.LATEST.toString());
    json.writeStringField("minimum_wire_compatibility_version", COMPATIBLE_VERSION);
    json.writeStringField("minimum_index_compatibility_version", COMPATIBLE_VERSION);
    json.writeEndObject();
    json.writeStringField("tagline", "Quillstone search, speaking a subset of OpenSearch's API");
  }

  private CompletableFuture<Response> health(Request request) {
    Parameters url = request.parameters();
    var _ = url.choice("level", "cluster");
    var worst =
        Health.Colour.valueOf(
            url.choice("wait_for_status", "red", "yellow", "green").toUpperCase(Locale.ROOT));
    String nodes = url.text("wait_for_nodes", ">=0");
    if (!nodes.matches("(>=)?\\d{1,6}")) {
      throw url.invalid("wait_for_nodes", "N or >=N");
    }
    int count = Integer.parseInt(nodes.replace(">=", ""));
    boolean whole = url.choice("wait_for_active_shards", "0", "all").equals("all");
    boolean settled = url.flag("wait_for_no_relocating_shards", false);
    boolean caughtUp = url.flag("wait_for_no_initializing_shards", false);
    return await(
        request,
        health ->
            (!whole || health.isEveryReplicaStarted())
                && (!settled || health.hasNoMoves())
                && (!caughtUp || health.hasNoRecoveries())
                && health.colour().compareTo(worst) <= 0
                && (nodes.startsWith(">=") ? health.nodesUp() >= count : health.nodesUp() == count),
        request.arrivalNanos() + url.timeout(DEFAULT_WAIT).toNanos());
  }

  private CompletableFuture<Response> await(
      Request request, Predicate<Health> wanted, long deadlineNanos) {
    return status
        .snapshot()
        .thenComposeAsync(
            snapshot -> {
              var health =
                  new Health(snapshot.shownTo(request.caller()), snapshot.chosenBy(request));
              boolean met = wanted.test(health);
              if (met
                  || request.clock().nanos() - deadlineNanos >= 0
                  || request.sender().hasHungUp()) {
                return CompletableFuture.completedFuture(healthResponse(health, !met));
              }
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, POLL_MILLIS, TimeUnit.MILLISECONDS)
                  .thenComposeAsync(_ -> await(request, wanted, deadlineNanos), OFF_LOOP);
            },
            OFF_LOOP);
  }

  private static Response healthResponse(Health health, boolean timedOut) {
    return Response.json(
        timedOut ? 408 : 200,
        json -> {
          json.writeStringField("cluster_name", CLUSTER_NAME);
          json.writeBooleanField("timed_out", timedOut);
          health.writeFields(json);
        });
  }

  private CompletableFuture<Response> nodes(Request request) {
    return status
        .snapshot()
        .thenApplyAsync(
            now -> CatTables.nodes(now.requireNodes()).toResponse(request.parameters()), OFF_LOOP);
  }

  private CompletableFuture<Response> shards(Request request) {

    return status
        .snapshot()
        .thenApplyAsync(
            now ->
                CatTables.shards(
                        now.requireNodes(), now.chosenBy(request), request.answerRoom().newPart())
                    .toResponse(request.parameters()),
            OFF_LOOP);
  }
}
