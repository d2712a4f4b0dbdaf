package quillstone.records.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.api.document.Receipt;
import quillstone.api.document.Timeouts;
import quillstone.api.document.WriteResult;
import quillstone.api.input.Names;
import quillstone.control.ControlClient;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionSpec;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/** One takedown's receipt, and the list of all. */
public final class ReceiptApi {
  private final CollectionSpec collection;
  private final Documents documents;
  private final Paging paging;
  private final UnreachedHolders unreached;

  public ReceiptApi(
      CollectionSpec collection,
      Documents documents,
      Listings listings,
      ControlClient controllers) {
    this.collection = collection;
    this.documents = documents;
    this.paging = new Paging(collection, listings, controllers);
    this.unreached = new UnreachedHolders(controllers);
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_takedown/{id}", Access.TAKEDOWN, this::lookUp).taking("timeout"),
        Route.of("GET", "/{index}/_takedown", Access.TAKEDOWN, this::lookUp).taking("id timeout"),
        Route.of("GET", "/{index}/_takedowns", Access.TAKEDOWN, this::list)
            .taking(Paging.PARAMETERS + " incomplete"),
        Route.of(
                "GET",
                "/{index}/_takedowns/origin",
                Access.TAKEDOWN,
                request -> paging.describeOrigin(request, export(request)))
            .taking("incomplete"));
  }

  private static Paging.Export export(Request request) {
    return request.parameters().flag("incomplete", false)
        ? Paging.Export.INCOMPLETE_LIST
        : Paging.Export.LIST;
  }

  private CompletableFuture<Response> lookUp(Request request) {
    Names.requireIndex(collection, request.parameters().text("index"));
    String id = Names.requireId(request.parameters().text("id"));
    return documents
        .getWithoutSources(List.of(id), Timeouts.remainingNanos(request, 1))
        .thenCompose(
            outcomes ->
                outcomes.getFirst() instanceof Outcome.Found(Change change)
                    ? unreachedFor(List.of(change)).thenApply(absent -> receipt(change, absent))
                    : CompletableFuture.completedFuture(
                        WriteResult.errorOf(outcomes.getFirst()).toResponse()));
  }

  private CompletableFuture<UnreachedHolders.Found> unreachedFor(List<Change> changes) {
    return changes.stream().anyMatch(ReceiptApi::isOpen)
        ? unreached.find()
        : CompletableFuture.completedFuture(UnreachedHolders.NONE);
  }

  private static boolean isOpen(Change change) {
    return change.version().takenDown() && change.version().external() < Receipt.ERASED_VERSION;
  }

  private static void writeReceipt(
      JsonGenerator json, Change takedown, UnreachedHolders.Found absent) throws IOException {
    Receipt.parse(takedown.body()).writeFields(json);
    List<NodeId> nodes = isOpen(takedown) ? absent.of(takedown.key().shard()) : List.of();
    if (!nodes.isEmpty()) {
      json.writeFieldName("unreached");
      json.writeArray(nodes.stream().map(NodeId::name).toArray(String[]::new), 0, nodes.size());
    }
  }

  private Response receipt(Change change, UnreachedHolders.Found absent) {
    boolean found = change.version().takenDown();
    return Response.json(
        found ? 200 : 404,
        json -> {
          json.writeStringField("_index", collection.name());
          json.writeStringField("_id", change.key().id());
          json.writeBooleanField("found", found);
          if (found) {
            writeReceipt(json, change, absent);
          }
        });
  }

  private CompletableFuture<Response> list(Request request) {
    return paging
        .page(export(request), paging.after(request), collection.shardCount())
        .thenCompose(
            page ->
                unreachedFor(page.changes())
                    .thenApply(
                        absent ->
                            Response.json(200, json -> write(json, page, absent))
                                .expecting(page.bytes())));
  }

  private void write(JsonGenerator json, Page page, UnreachedHolders.Found absent)
      throws IOException {
    json.writeStringField("_index", collection.name());
    json.writeArrayFieldStart("receipts");
    for (Change change : page.changes()) {
      json.writeStartObject();
      json.writeStringField("_id", change.key().id());
      writeReceipt(json, change, absent);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeStringField("next", page.next() == null ? null : Page.cursor(page.next()));
  }
}
