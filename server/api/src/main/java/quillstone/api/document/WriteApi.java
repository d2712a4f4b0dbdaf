package quillstone.api.document;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Lane;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Gate;

/** The put, delete and takedown of one document. */
public final class WriteApi {
  private static final String VERSIONED = WriteOptions.PARAMETERS + " version version_type";

  private static final Response OVERLOADED =
      ApiException.overloaded("the cluster is past its capacity: try again shortly").toResponse();

  private final CollectionSpec collection;
  private final Documents documents;
  private final Writes writes;
  private final Gate gate;

  public WriteApi(CollectionSpec collection, Documents documents, Gate gate) {
    this.gate = gate;
    this.collection = collection;
    this.documents = documents;
    this.writes = new Writes(collection.mapping());
  }

  public List<Route> routes() {
    return List.of(
        putRoute("PUT POST", "/{index}/_doc/{id}"),
        putRoute("POST", "/{index}/_doc"),
        Route.of("DELETE", "/{index}/_doc/{id}", Access.WRITE, this::delete)
            .taking(VERSIONED)
            .in(Lane.REMOVALS),
        Route.of("POST", "/{index}/_takedown/{id}", Access.TAKEDOWN, this::takedown)
            .taking(WriteOptions.PARAMETERS)
            .in(Lane.TAKEDOWNS));
  }

  private Route putRoute(String methods, String path) {
    return Route.of(methods, path, Access.WRITE, this::put)
        .taking(VERSIONED + " op_type")
        .withBodyUpTo(Writes.DOCUMENT_BYTES);
  }

  /** Only puts are shed. A delete or a takedown is cheap, and may be urgent. */
  private CompletableFuture<Response> put(Request request) {
    if (!gate.admitsPut()) {
      return CompletableFuture.completedFuture(OVERLOADED);
    }
    Parameters url = checked(request);
    boolean create = url.choice("op_type", "index", "create").equals("create");
    String id = url.text("id");
    return submit(
        request,
        create ? writes.create(id, url, request.body()) : writes.put(id, url, request.body()));
  }

  private CompletableFuture<Response> delete(Request request) {
    Parameters url = checked(request);
    Options.parse("delete", request.body()).finish();
    return submit(request, Writes.delete(url.text("id"), url));
  }

  private CompletableFuture<Response> takedown(Request request) {
    Options body = Options.parse("takedown", request.body());
    Write write = Writes.takedown(checked(request).text("id"), body, request.caller());
    body.finish();
    return submit(request, write);
  }

  private Parameters checked(Request request) {
    Names.requireIndex(collection, request.parameters().text("index"));
    WriteOptions.checkUrl(request.parameters());
    return request.parameters();
  }

  private CompletableFuture<Response> submit(Request request, Write write) {
    return documents
        .write(List.of(write), Timeouts.termsOfOne(request, write))
        .thenApply(outcomes -> respond(write, outcomes.getFirst()));
  }

  private Response respond(Write write, Outcome outcome) {
    return switch (WriteResult.of(write.action(), outcome)) {
      case WriteResult.Failed failed -> failed.error().toResponse();
      case WriteResult.Acknowledged done ->
          Response.json(
              done.status(),
              json -> {
                json.writeStringField("_index", collection.name());
                json.writeStringField("_id", write.id());
                done.writeFields(json);
              });
    };
  }
}
