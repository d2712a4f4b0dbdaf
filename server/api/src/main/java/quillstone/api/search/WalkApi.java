package quillstone.api.search;

import java.util.List;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Limits;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionSpec;

/**
 * Opens a point in time, and closes that or a scroll. The cluster keeps nothing for either, so
 * closing one has nothing to free, and a reader may do it.
 */
record WalkApi(CollectionSpec collection) {
  List<Route> routes() {
    return List.of(
        route("POST", "/{index}/_search/point_in_time", Route.Handler.now(this::openPit))
            .taking(PitId.KEEP_ALIVE + " allow_partial_pit_creation"),
        route(
            "DELETE",
            "/_search/point_in_time /_search/point_in_time/_all",
            Route.Handler.now(WalkApi::closePits)),
        route(
                "DELETE",
                "/_search/scroll /_search/scroll/{scroll_id}",
                Route.Handler.now(WalkApi::closeScrolls))
            .taking("scroll_id"));
  }

  private static Route route(String method, String paths, Route.Handler handler) {
    return Route.of(method, paths, Access.READ, handler).in(Lane.READS);
  }

  private Response openPit(Request request) {
    Parameters url = request.parameters();
    Names.requireSelected(collection, url.text("index"));
    var _ = url.timeout(PitId.KEEP_ALIVE, Limits.TIMEOUT);
    if (request.body().length > 0) {
      Options.parse("point_in_time", request.body()).finish();
    }
    var id = new PitId(collection.name(), System.currentTimeMillis());
    return Response.json(
        200,
        json -> {
          json.writeStringField("pit_id", id.text());
          CoverageFields.writeShards(json, collection.shardCount(), collection.shardCount());
          json.writeNumberField("creation_time", id.nowMillis());
        });
  }

  private static Response closePits(Request request) {
    Options body = Options.parse("point_in_time", request.body());
    List<PitId> ids = body.texts("pit_id").stream().map(PitId::parse).toList();
    body.finish();
    return Response.json(
            200,
            json -> {
              json.writeArrayFieldStart("pits");
              for (PitId id : ids) {
                json.writeStartObject();
                json.writeBooleanField("successful", true);
                json.writeStringField("pit_id", id.text());
                json.writeEndObject();
              }
              json.writeEndArray();
            })
        .expecting(3L * request.body().length);
  }

  private static Response closeScrolls(Request request) {
    Options body = Options.parse("clear_scroll", request.body());
    List<String> inBody = body.texts("scroll_id");
    body.finish();
    List<String> ids = inBody.isEmpty() ? request.parameters().list("scroll_id") : inBody;
    if (ids.isEmpty()) {
      throw ApiException.badRequest("[scroll_id] is required");
    }
    long freed = ids.stream().filter(id -> !id.equals("_all")).map(ScrollId::parse).toList().size();
    return Response.json(
        200,
        json -> {
          json.writeBooleanField("succeeded", true);
          json.writeNumberField("num_freed", freed);
        });
  }
}
