package quillstone.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import quillstone.control.ControlClient;
import quillstone.control.Operator;
import quillstone.http.server.Access;
import quillstone.http.server.ApiException;
import quillstone.http.server.Request;
import quillstone.http.server.Response;
import quillstone.http.server.Route;
import quillstone.model.cluster.NodeId;

/** {@code /_cluster/drain}, {@code /_cluster/restoring} and {@code /_cluster/override}. */
final class MembershipApi {
  private static final String DRAIN = "/_cluster/drain/{node}";
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private MembershipApi() {}

  /** For any node, and at once: while the controllers wait, a node may be unable to join. */
  static List<Route> beforeJoining(ControlClient control) {
    Route.Handler acceptLoss =
        _ -> answer(control.acceptLoss(PATIENCE_NANOS), _ -> Response.acknowledged());
    return List.of(
        Route.of("POST", "/_cluster/override/accept-loss", Access.ADMIN, acceptLoss)
            .evenBeforeReady());
  }

  /** For a coordinator that has joined. */
  static List<Route> afterJoining(Operator operator) {
    return List.of(
        Route.of("PUT", DRAIN, Access.ADMIN, asked -> duties(operator.drain(node(asked), true))),
        Route.of(
            "DELETE", DRAIN, Access.ADMIN, asked -> duties(operator.drain(node(asked), false))),
        Route.of("GET", DRAIN, Access.ADMIN, asked -> duties(operator.dutiesOf(node(asked)))),
        Route.of(
            "DELETE",
            "/_cluster/restoring",
            Access.ADMIN,
            _ -> answer(operator.endRestore(), _ -> Response.acknowledged())),
        Route.of(
            "POST",
            "/_cluster/override/trust/{node}",
            Access.ADMIN,
            asked ->
                answer(
                    operator.trust(node(asked)),
                    shards ->
                        Response.json(
                            200, json -> json.writeStringField("shards", shards.toString())))));
  }

  private static NodeId node(Request request) {
    String name = request.parameters().text("node", "");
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
                }));
  }

  static <T> CompletableFuture<Response> answer(
      CompletableFuture<T> result, Function<T, Response> render) {
    return result.thenApply(render).exceptionally(MembershipApi::explain);
  }

  private static Response explain(Throwable wrapped) {
    return switch (wrapped.getCause()) {
      case IllegalArgumentException refusal ->
          ApiException.badRequest(String.valueOf(refusal.getMessage())).toResponse();
      case TimeoutException _ ->
          new ApiException(
                  500, "timeout_exception", "the controllers did not answer: see the status")
              .toResponse();
      case null, default -> throw new CompletionException(wrapped.getCause());
    };
  }
}
