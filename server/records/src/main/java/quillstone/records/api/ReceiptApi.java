package quillstone.records.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.api.document.Timeouts;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.input.Names;
import quillstone.control.ControlClient;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.store.CollectionAccess;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/** One takedown's receipt, and the list of all. */
public final class ReceiptApi {
  private final Indices indices;
  private final Listings listings;
  private final ControlClient controllers;
  private final UnreachedHolders unreached;
  private final LineageReceipts lineages;

  public ReceiptApi(
      Indices indices, CollectionAccess collections, Listings listings, ControlClient controllers) {
    this.indices = indices;
    this.listings = listings;
    this.controllers = controllers;
    this.unreached = new UnreachedHolders(controllers);
    this.lineages = new LineageReceipts(controllers::state, collections::documentsOf);
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_takedown/{id}", Access.TAKEDOWN, on(this::lookUp))
            .taking("timeout"),
        Route.of("GET", "/{index}/_takedown", Access.TAKEDOWN, on(this::lookUp))
            .taking("id timeout"),
        Route.of("GET", "/{index}/_takedowns", Access.TAKEDOWN, on(this::list))
            .taking(Paging.PARAMETERS + " incomplete"),
        Route.of(
                "GET",
                "/{index}/_takedowns/origin",
                Access.TAKEDOWN,
                on((request, index) -> paging(index).describeOrigin(export(request))))
            .taking("incomplete"));
  }

  /** The takedowns of a deleted index can still be read under its name. */
  private Route.Handler on(BiFunction<Request, Index, CompletableFuture<Response>> handler) {
    return request ->
        indices.attempt(
            names ->
                handler.apply(
                    request,
                    names.withTakedownsOf(request.parameters().text("index"), request.caller())));
  }

  private Paging paging(Index index) {
    return new Paging(index.entry(), listings, controllers);
  }

  private static String nameOf(Request request, Index index) {
    return index.entry().isKeeper() ? request.parameters().required("index") : index.name();
  }

  private static Paging.Export export(Request request) {
    return request.parameters().flag("incomplete", false)
        ? Paging.Export.INCOMPLETE_LIST
        : Paging.Export.LIST;
  }

  private CompletableFuture<Response> lookUp(Request request, Index index) {
    String name = nameOf(request, index);
    String id = Names.requireId(request.parameters().text("id"));
    return index
        .documents()
        .getWithoutSources(List.of(id), Timeouts.remainingNanos(request, 1))
        .thenApply(
            outcomes -> {
              if (outcomes.getFirst().isIndexChanged()) {
                throw Indices.changed();
              }
              return outcomes;
            })
        .thenCompose(
            outcomes ->
                outcomes.getFirst() instanceof Outcome.Found(Change change)
                    ? lineages
                        .qualify(index.entry(), List.of(change))
                        .thenCompose(
                            shown ->
                                unreachedFor(shown)
                                    .thenApply(absent -> receipt(name, shown.getFirst(), absent)))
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

  private static Response receipt(String index, Change change, UnreachedHolders.Found absent) {
    boolean found = change.version().takenDown();
    return Response.json(
        found ? 200 : 404,
        json -> {
          json.writeStringField("_index", index);
          json.writeStringField("_id", change.key().id());
          json.writeBooleanField("found", found);
          if (found) {
            writeReceipt(json, change, absent);
          }
        });
  }

  private CompletableFuture<Response> list(Request request, Index index) {
    Paging paging = paging(index);
    String name = nameOf(request, index);
    return paging
        .page(export(request), paging.after(request), paging.shardCount())
        .thenCompose(
            page ->
                lineages
                    .qualify(index.entry(), page.changes())
                    .thenCompose(shown -> respond(name, page, shown)));
  }

  private CompletableFuture<Response> respond(String name, Page page, List<Change> shown) {
    return unreachedFor(shown)
        .thenApply(
            absent ->
                Response.json(200, json -> write(json, name, shown, page.next(), absent))
                    .expecting(page.bytes()));
  }

  private static void write(
      JsonGenerator json,
      String index,
      List<Change> shown,
      @Nullable Key next,
      UnreachedHolders.Found absent)
      throws IOException {
    json.writeStringField("_index", index);
    json.writeArrayFieldStart("receipts");
    for (Change change : shown) {
      json.writeStartObject();
      json.writeStringField("_id", change.key().id());
      writeReceipt(json, change, absent);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeStringField("next", next == null ? null : Page.cursor(next));
  }
}
