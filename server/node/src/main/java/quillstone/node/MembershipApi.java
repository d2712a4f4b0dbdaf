package quillstone.node;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import quillstone.api.index.ControlFailures;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.control.Operator.WipedDisk;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;

/** {@code /_cluster/drain} and {@code /_cluster/override}. */
final class MembershipApi {
  private static final String DRAIN = "/_cluster/drain/{node}";
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The most impatient stock client gives up after 10 s. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(9);

  private MembershipApi() {}

  /** For any node, and at once: while the controllers wait, a node may be unable to join. */
  static List<Route> beforeJoining(ControlClient control) {
    Route.Handler acceptLoss =
        asked ->
            answer(
                control.acceptLoss(
                    requester(asked),
                    System.currentTimeMillis(),
                    asked.parameters().list("without").stream().map(NodeId::new).toList(),
                    PATIENCE_NANOS),
                accepted ->
                    Response.json(
                        200,
                        json -> {
                          json.writeBooleanField("acknowledged", true);
                          json.writeBooleanField("accepted", accepted);
                        }));
    return List.of(
        Route.of("POST", "/_cluster/override/accept-loss", Access.ADMIN, acceptLoss)
            .taking("without")
            .evenBeforeReady());
  }

  /** For a coordinator that has joined. */
  static List<Route> afterJoining(Operator operator) {
    return List.of(
        Route.of("PUT", DRAIN, Access.ADMIN, asked -> drain(operator, asked, true)),
        Route.of("DELETE", DRAIN, Access.ADMIN, asked -> drain(operator, asked, false)),
        Route.of("GET", DRAIN, Access.ADMIN, asked -> duties(operator.dutiesOf(node(asked)))),
        Route.of(
                "POST",
                "/_cluster/override/trust/{node}",
                Access.ADMIN,
                asked ->
                    shards(
                        operator
                            .onBehalfOf(requester(asked))
                            .trust(node(asked), asked.parameters().flag("even_if_empty", false))))
            .taking("even_if_empty"),
        Route.of(
                "POST",
                "/_cluster/override/wiped/{node}",
                Access.ADMIN,
                asked -> wiped(operator, asked))
            .taking("disk"));
  }

  private static CompletableFuture<Response> wiped(Operator operator, Request asked) {
    WipedDisk named =
        asked.parameters().text("disk") == null
            ? null
            : WipedDisk.valueOf(
                asked.parameters().choice("disk", "absent", "replaced").toUpperCase(Locale.ROOT));
    return answer(
        operator.onBehalfOf(requester(asked)).declareWiped(node(asked), named),
        wipe ->
            Response.json(
                200,
                json -> {
                  json.writeStringField("shards", wipe.shards().toString());
                  json.writeStringField("disk", wipe.disk().name().toLowerCase(Locale.ROOT));
                }));
  }

  private static CompletableFuture<Response> drain(
      Operator operator, Request asked, boolean draining) {
    Operator waiting = operator.onBehalfOf(requester(asked));
    List<NodeId> nodes = asked.parameters().list("node").stream().map(MembershipApi::node).toList();
    return nodes.size() > 1
        ? answer(waiting.drain(nodes, draining), _ -> acknowledged())
        : duties(waiting.drain(node(asked), draining));
  }

  static Response acknowledged() {
    return Response.json(200, json -> json.writeBooleanField("acknowledged", true));
  }

  private static CompletableFuture<Response> shards(CompletableFuture<ShardSet> result) {
    return answer(
        result,
        shards -> Response.json(200, json -> json.writeStringField("shards", shards.toString())));
  }

  /** A proxy may hide a hang-up, so a request that has lain here for long is not carried out. */
  static Requester requester(Request request) {
    return request.sender().givingUpAfterSilenceOf(LONGEST_SILENCE);
  }

  private static NodeId node(Request request) {
    return node(request.parameters().text("node", ""));
  }

  static NodeId node(String name) {
    if (name.isEmpty()) {
      throw ApiException.badRequest("the path must end with a node's name");
    }
    return new NodeId(name);
  }

  private static CompletableFuture<Response> duties(CompletableFuture<Operator.NodeDuties> result) {
    return answer(
        result,
        duties ->
            Response.json(
                200,
                json -> {
                  json.writeNumberField("replicas", duties.replicas());
                  json.writeBooleanField("controller", duties.controller());
                  json.writeBooleanField("unpurged", duties.unpurged());
                }));
  }

  static <T> CompletableFuture<Response> answer(
      CompletableFuture<T> result, Function<T, Response> render) {
    return result.thenApply(render).exceptionally(ControlFailures::explain);
  }
}
