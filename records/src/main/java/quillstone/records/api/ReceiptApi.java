package quillstone.records.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.http.document.Receipt;
import quillstone.http.document.Timeouts;
import quillstone.http.document.WriteResult;
import quillstone.http.input.Names;
import quillstone.http.server.Access;
import quillstone.http.server.Request;
import quillstone.http.server.Response;
import quillstone.http.server.Route;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.schema.Archive;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/** One takedown's receipt, and the list of all. */
public final class ReceiptApi {
  private final Archive archive;
  private final Documents documents;
  private final Paging paging;

  public ReceiptApi(Archive archive, Documents documents, Listings listings) {
    this.archive = archive;
    this.documents = documents;
    this.paging = new Paging(archive, listings);
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_takedown/{id}", Access.TAKEDOWN, this::lookUp).taking("timeout"),
        Route.of("GET", "/{index}/_takedowns", Access.TAKEDOWN, this::list).taking("after"));
  }

  private CompletableFuture<Response> lookUp(Request request) {
    Names.requireIndex(archive, request.parameters().text("index"));
    String id = Names.requireId(request.parameters().text("id"));
    return documents
        .get(List.of(id), Timeouts.remainingNanos(request, 1))
        .thenApply(
            outcomes ->
                outcomes.getFirst() instanceof Outcome.Found(Change change)
                    ? receipt(change)
                    : WriteResult.errorOf(outcomes.getFirst()).toResponse());
  }

  private Response receipt(Change change) {
    boolean found = change.version().takenDown();
    return Response.json(
        found ? 200 : 404,
        json -> {
          json.writeStringField("_index", archive.name());
          json.writeStringField("_id", change.key().id());
          json.writeBooleanField("found", found);
          if (found) {
            Receipt.parse(change.body()).writeFields(json);
          }
        });
  }

  private CompletableFuture<Response> list(Request request) {
    return paging
        .page(Selection.TAKEDOWNS, paging.after(request), archive.shardCount())
        .thenApply(page -> Response.json(200, json -> write(json, page)).expecting(page.bytes()));
  }

  private void write(JsonGenerator json, Page page) throws IOException {
    json.writeStringField("_index", archive.name());
    json.writeArrayFieldStart("receipts");
    for (Change change : page.changes()) {
      json.writeStartObject();
      json.writeStringField("_id", change.key().id());
      Receipt.parse(change.body()).writeFields(json);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeStringField("next", page.next() == null ? null : Page.cursor(page.next()));
  }
}
