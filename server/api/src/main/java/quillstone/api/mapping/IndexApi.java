package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import quillstone.api.input.Names;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.schema.CollectionSpec;

/** What clients ask of the index before they use it. The collection itself never changes. */
public final class IndexApi {
  private final CollectionSpec collection;

  public IndexApi(CollectionSpec collection) {
    this.collection = collection;
  }

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET POST",
                "/_refresh /{index}/_refresh",
                Access.READ,
                Route.Handler.now(this::refresh))
            .orWith(Access.WRITE),
        Route.of(
            "GET",
            "/_mapping /{index}/_mapping",
            Access.READ,
            Route.Handler.now(request -> describe(request, false))),
        Route.of(
            "GET", "/{index}", Access.READ, Route.Handler.now(request -> describe(request, true))),
        Route.of("PUT", "/{index}", Access.WRITE, Route.Handler.now(this::create)));
  }

  /** An acknowledged write is already searchable, so there is nothing to do. */
  private Response refresh(Request request) {
    Names.requireSelected(collection, request.parameters().text("index"));
    return Response.json(
        200,
        json -> {
          json.writeObjectFieldStart("_shards");
          json.writeNumberField("total", collection.shardCount());
          json.writeNumberField("successful", collection.shardCount());
          json.writeNumberField("failed", 0);
          json.writeEndObject();
        });
  }

  private Response describe(Request request, boolean withSettings) {
    Names.requireSelected(collection, request.parameters().text("index"));
    return Response.json(200, json -> writeMapping(json, withSettings));
  }

  private void writeMapping(JsonGenerator json, boolean withSettings) throws IOException {
    json.writeObjectFieldStart(collection.name());
    Response.writeRawField(json, "mappings", MappingJson.format(collection.mapping()));
    ObjectNode settings = MappingJson.formatSettings(collection.mapping());
    if (withSettings && !settings.isEmpty()) {
      Response.writeRawField(json, "settings", settings.toString().getBytes(UTF_8));
    }
    json.writeEndObject();
  }

  private Response create(Request request) {
    boolean ours = collection.name().equals(request.parameters().text("index"));
    throw new ApiException(
        400,
        ours ? "resource_already_exists_exception" : "illegal_argument_exception",
        "this cluster serves the one index [%s], whose fields were set when it was created"
            .formatted(collection.name()));
  }
}
