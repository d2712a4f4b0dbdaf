package quillstone.api.status;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.transport.fault.Fault;
import quillstone.transport.fault.Faults;

/** {@code /_faults}. */
public final class FaultsApi {
  private final @Nullable Faults faults;

  private FaultsApi(@Nullable Faults faults) {
    this.faults = faults;
  }

  /** The routes, which answer 404 if {@code faults} is null. */
  public static List<Route> routes(@Nullable Faults faults) {
    var api = new FaultsApi(faults);
    return List.of(
        Route.of("POST", "/_faults", Access.ADMIN, Route.Handler.now(api::add)).evenBeforeReady(),
        Route.of("DELETE", "/_faults", Access.ADMIN, Route.Handler.now(_ -> api.clear()))
            .evenBeforeReady());
  }

  private Response add(Request request) {
    Faults enabled = enabled();
    Options body = Options.parse("fault", request.body());
    Fault fault = parse(body);
    long millis = body.number("ms", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    body.finish();
    enabled.add(fault, millis);
    return Response.acknowledged();
  }

  private Response clear() {
    enabled().clear();
    return Response.acknowledged();
  }

  private Faults enabled() {
    if (faults == null) {
      throw new ApiException(
          404, "resource_not_found_exception", "this node was not started with --faults");
    }
    return faults;
  }

  private static Fault parse(Options body) {
    return switch (body.required("kind")) {
      case "cut" -> {
        List<String> peers = body.texts("peers");
        if (peers.isEmpty() || peers.contains("")) {
          throw ApiException.badRequest("a cut needs [peers], a list of nodes' names");
        }
        String direction = body.choice("direction", "both", "in", "out");
        yield new Fault.Cut(
            Set.copyOf(peers.stream().map(NodeId::new).toList()),
            !direction.equals("out"),
            !direction.equals("in"));
      }
      case "disk_stall" -> new Fault.DiskStall(body.flag("reads", false));
      case "lag" -> new Fault.Lag();
      case "slow_shards" ->
          new Fault.SlowShards(
              body.real("share", 0.01f, 1), body.count("delay_ms", 1000, Integer.MAX_VALUE));
      default -> throw body.invalid("kind", "cut, disk_stall, lag or slow_shards");
    };
  }
}
