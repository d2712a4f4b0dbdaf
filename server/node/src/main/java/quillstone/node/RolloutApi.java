package quillstone.node;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import quillstone.control.ControlClient;
import quillstone.control.Rollouts;
import quillstone.control.state.Hold;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;

/** {@code /_cluster/hold} and {@code /_cluster/stop}. */
record RolloutApi(ControlClient control, Rollouts.RollCall rollCall) {
  private static final String HOLD = "/_cluster/hold";
  private static final String STOP = "/_cluster/stop/{name}";
  private static final Duration USUAL_HOLD = Duration.ofHours(1);
  private static final Duration USUAL_LEAVE = Duration.ofMinutes(30);
  private static final Duration LONGEST = Duration.ofDays(30);

  List<Route> routes() {
    var routes = new ArrayList<Route>();
    routes.add(Route.of("GET", HOLD, Access.ADMIN, this::list));
    addHold(routes, HOLD + "/node/{name}", Hold.Kind.NODE);
    addHold(routes, HOLD + "/rack/{name}", Hold.Kind.RACK);
    addHold(routes, HOLD + "/moves", Hold.Kind.MOVES);
    routes.add(Route.of("PUT", STOP, Access.ADMIN, this::askLeave).taking("for"));
    routes.add(Route.of("DELETE", STOP, Access.ADMIN, asked -> release(Hold.Kind.LEAVE, asked)));
    return routes;
  }

  private void addHold(List<Route> routes, String path, Hold.Kind kind) {
    routes.add(
        Route.of(
                "PUT",
                path,
                Access.ADMIN,
                asked ->
                    acknowledge(rollouts(asked).hold(kind, name(asked), until(asked, USUAL_HOLD))))
            .taking("for"));
    routes.add(Route.of("DELETE", path, Access.ADMIN, asked -> release(kind, asked)));
  }

  private CompletableFuture<Response> release(Hold.Kind kind, Request asked) {
    return acknowledge(rollouts(asked).release(kind, name(asked)));
  }

  private CompletableFuture<Response> list(Request asked) {
    return MembershipApi.answer(
        rollouts(asked).holds(),
        holds ->
            Response.json(
                200,
                json -> {
                  json.writeArrayFieldStart("holds");
                  for (Hold hold : holds) {
                    json.writeStartObject();
                    json.writeStringField("kind", hold.kind().name().toLowerCase(Locale.ROOT));
                    json.writeStringField("name", hold.name());
                    json.writeStringField(
                        "until", Instant.ofEpochMilli(hold.untilMillis()).toString());
                    json.writeEndObject();
                  }
                  json.writeEndArray();
                }));
  }

  private CompletableFuture<Response> askLeave(Request asked) {
    return MembershipApi.answer(
        rollouts(asked).askLeave(MembershipApi.node(name(asked)), until(asked, USUAL_LEAVE)),
        objection ->
            objection
                .map(why -> new ApiException(409, "stop_refused_exception", why).toResponse())
                .orElseGet(MembershipApi::acknowledged));
  }

  private static CompletableFuture<Response> acknowledge(CompletableFuture<Void> done) {
    return MembershipApi.answer(done, _ -> MembershipApi.acknowledged());
  }

  private Rollouts rollouts(Request asked) {
    return new Rollouts(control, rollCall, MembershipApi.requester(asked));
  }

  private static String name(Request asked) {
    return asked.parameters().text("name", "");
  }

  private static long until(Request asked, Duration usual) {
    Duration length = asked.parameters().duration("for", usual);
    if (!length.isPositive() || length.compareTo(LONGEST) > 0) {
      throw ApiException.badRequest(
          "[for] must be above 0, and at most %dd".formatted(LONGEST.toDays()));
    }
    return System.currentTimeMillis() + length.toMillis();
  }
}
