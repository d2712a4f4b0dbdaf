package quillstone.api.status;

import java.util.List;
import java.util.function.Supplier;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.Member;
import quillstone.model.runtime.Network;
import quillstone.transport.fault.Pause;

/** {@code /_faults/rack}, which stops every node of a rack for a while. */
public record RackPauseApi(Supplier<List<Member>> members, Network.Port<Pause> port) {
  public List<Route> routes() {
    return List.of(Route.of("POST", "/_faults/rack", Access.ADMIN, Route.Handler.now(this::pause)));
  }

  private Response pause(Request request) {
    Options body = Options.parse("pause", request.body());
    String rack = body.required("rack");
    var pause = new Pause(body.count("ms", 10_000, Pause.MAX_MILLIS));
    body.finish();
    List<Member> inRack =
        members.get().stream().filter(member -> member.rack().equals(rack)).toList();
    if (inRack.isEmpty()) {
      throw ApiException.badRequest("no node is in the rack [" + rack + "]");
    }
    inRack.forEach(member -> port.send(member.id(), pause));
    return Response.acknowledged();
  }
}
