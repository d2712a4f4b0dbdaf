package quillstone.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.control.ControlClient;
import quillstone.control.ControllerChoice;
import quillstone.control.state.ControllerSet;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;

/** {@code /_cluster/controllers}. */
record ControllersApi(ControlClient control) {
  private static final String PATH = "/_cluster/controllers";

  List<Route> routes() {
    return List.of(
        Route.of("GET", PATH, Access.ADMIN, this::list),
        Route.of("PUT", PATH + "/{nodes}", Access.ADMIN, this::set));
  }

  private CompletableFuture<Response> set(Request asked) {
    List<NodeId> wanted =
        asked.parameters().list("nodes").stream().map(MembershipApi::node).toList();
    return MembershipApi.answer(choice(asked).choose(wanted), _ -> MembershipApi.acknowledged());
  }

  private CompletableFuture<Response> list(Request asked) {
    return MembershipApi.answer(
        choice(asked).seats(),
        seats ->
            Response.json(
                200,
                json -> {
                  json.writeBooleanField("settled", seats.set().isSettled());
                  json.writeArrayFieldStart("nodes");
                  for (NodeStatus node : seats.nodes()) {
                    NodeId id = node.member().id();
                    json.writeStartObject();
                    json.writeStringField("name", id.name());
                    json.writeStringField("rack", node.member().rack());
                    json.writeStringField("address", node.member().address());
                    json.writeStringField("state", stateOf(id, seats.set()));
                    json.writeBooleanField("up", node.alive());
                    json.writeBooleanField("leader", id.equals(seats.leader()));
                    json.writeEndObject();
                  }
                  json.writeEndArray();
                }));
  }

  private static String stateOf(NodeId node, ControllerSet set) {
    if (set.voters().contains(node)) {
      return set.wanted().contains(node) ? "voter" : "leaving";
    }
    if (set.wanted().contains(node)) {
      return "joining";
    }
    return set.retired().contains(node) ? "retired" : "spare";
  }

  private ControllerChoice choice(Request asked) {
    return new ControllerChoice(control, MembershipApi.requester(asked));
  }
}
