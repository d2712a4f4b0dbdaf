package quillstone.records.api;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import quillstone.api.document.Receipt;
import quillstone.api.document.Timeouts;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.index.TreeResponse;
import quillstone.api.input.Names;
import quillstone.control.ControlClient;
import quillstone.control.state.ClusterState;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.signing.ListChain;
import quillstone.records.signing.SignedJson;

/** One takedown's receipt, and the list of all. */
public final class ReceiptApi {
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Indices indices;
  private final CollectionService collections;
  private final Listings listings;
  private final ControlClient controllers;
  private final UnreachedHolders unreached;
  private final LineageReceipts lineages;

  public ReceiptApi(
      Indices indices,
      CollectionService collections,
      Listings listings,
      ControlClient controllers) {
    this.indices = indices;
    this.collections = collections;
    this.listings = listings;
    this.controllers = controllers;
    this.unreached = new UnreachedHolders(controllers);
    this.lineages =
        new LineageReceipts(
            controllers::state,
            member -> collections.documentsOf(member, CollectionService.Entrance.ON_SITE));
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_takedown/{id}", Access.TAKEDOWN, on(this::lookUp))
            .taking("timeout"),
        Route.of("GET", "/{index}/_takedown", Access.TAKEDOWN, on(this::lookUp))
            .taking("id timeout"),
        Route.of("GET", "/{index}/_takedowns", Access.TAKEDOWN, on(this::list))
            .taking(Paging.PARAMETERS + " incomplete chain"),
        Route.of("GET", "/_cluster/public_key", Access.READ, _ -> publicKey()),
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

  private static boolean isSettled(ClusterState state, Index index) {
    CollectionEntry now = state.catalog().ownerOf(index.entry().id());
    return now != null && !state.catalog().unsettled().contains(now.lineage());
  }

  /** Until its lineage has settled, an index may lack the takedowns of another member. */
  private CompletableFuture<Response> againOnceSettled(Index index, long nanos) {
    return collections
        .awaitSettledHere(index.entry().id(), Math.min(nanos, SETTLING_NANOS))
        .thenApply(
            settled -> {
              throw settled
                  ? Indices.changed()
                  : new ApiException(
                      503,
                      "unavailable_shards_exception",
                      "the indices of this lineage are still taking in each other's takedowns. `quillstone receipts --incomplete` exports those of one unsigned");
            });
  }

  private CompletableFuture<Response> publicKey() {
    String key = ReceiptSigner.keyIn(controllers.state()).publicText();
    return CompletableFuture.completedFuture(Response.text(SignedJson.pemOf(key)));
  }

  private ReceiptSigner signer(Index index) {
    return new ReceiptSigner(controllers.state(), index.entry());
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
    ReceiptSigner signer = signer(index);
    long nanos = Timeouts.remainingNanos(request, 1);
    long dueNanos = request.clock().nanos() + nanos;
    boolean mayLackIt =
        collections.catalog().formerNames().containsKey(request.parameters().required("index"))
            && !isSettled(signer.state(), index);
    return index
        .documents()
        .getWithoutSources(List.of(id), nanos)
        .thenApply(
            outcomes -> {
              if (outcomes.getFirst().isIndexChanged()) {
                throw Indices.changed();
              }
              return outcomes;
            })
        .thenCompose(
            outcomes -> {
              ObjectNode body = JsonNodeFactory.instance.objectNode();
              body.put("_index", name).put("_id", id);
              if (outcomes.getFirst().equals(Outcome.Refused.notYetRestored())) {
                // A client asks this before a takedown, and those go on during a restore.
                return CompletableFuture.completedFuture(
                    TreeResponse.small(404, body.put("found", false).putNull("live")));
              }
              if (!(outcomes.getFirst() instanceof Outcome.Found(Change change))) {
                throw WriteResult.errorOf(outcomes.getFirst());
              }
              boolean found = change.version().takenDown();
              if (!found && mayLackIt) {
                return againOnceSettled(index, dueNanos - request.clock().nanos());
              }
              body.put("found", found);
              return found
                  ? collections
                      .confirmOffsite(change, (dueNanos - request.clock().nanos()) / 2)
                      .thenCompose(
                          offsite -> {
                            offsite.ifPresent(inAll -> body.put("offsite", inAll));
                            return receipt(body, index, change, signer);
                          })
                  : noReceipt(body, index, change, dueNanos - request.clock().nanos());
            });
  }

  private CompletableFuture<Response> receipt(
      ObjectNode body, Index index, Change takedown, ReceiptSigner signer) {
    var shown = lineages.qualify(index.entry(), List.of(takedown));
    return shown.thenCombineAsync(
        shown.thenCompose(this::unreachedFor),
        (changes, absent) -> {
          signer.signReceipt(body.setAll(fieldsOf(changes.getFirst(), absent)));
          return TreeResponse.small(200, body);
        },
        Indices.OFF_LOOP);
  }

  /** It says whether a takedown would remove a document, which no read of a closed index can. */
  private CompletableFuture<Response> noReceipt(
      ObjectNode body, Index index, Change read, long nanos) {
    return (read.head().live()
            ? CompletableFuture.completedFuture(Optional.of(true))
            : lineages.isLiveElsewhere(index.entry(), read.key().id(), nanos))
        .thenApply(live -> TreeResponse.small(404, body.put("live", live.orElse(null))));
  }

  private CompletableFuture<UnreachedHolders.Found> unreachedFor(List<Change> changes) {
    return changes.stream().map(Change::version).anyMatch(Receipt::isOpen)
        ? unreached.find()
        : CompletableFuture.completedFuture(UnreachedHolders.NONE);
  }

  private static ObjectNode fieldsOf(Change takedown, UnreachedHolders.Found absent) {
    ObjectNode fields = Receipt.parse(takedown.body()).toJson();
    if (Receipt.isOpen(takedown.version())) {
      absent
          .of(takedown.key().shard())
          .forEach(node -> fields.withArrayProperty("unreached").add(node.name()));
    }
    return fields;
  }

  private CompletableFuture<Response> list(Request request, Index index) {
    Paging paging = paging(index);
    String name = nameOf(request, index);
    Key after = paging.after(request);
    ReceiptSigner signer = signer(index);
    Supplier<List<String>> leftOut = paging.watchLeftOut();
    ListChain chain =
        export(request).equals(Paging.Export.LIST)
            ? signer.chainAt(after, request.parameters().text("chain"))
            : null;
    if (export(request).equals(Paging.Export.LIST)
        && after.equals(Listings.START)
        && !isSettled(signer.state(), index)) {
      return againOnceSettled(index, SETTLING_NANOS);
    }
    return paging
        .page(export(request), after, paging.shardCount())
        .thenCompose(page -> finish(export(request), index, page))
        .thenCompose(
            page ->
                describe(name, index, page)
                    .thenApply(
                        body -> {
                          if (chain != null) {
                            signer.signPage(body, chain.leavingOut(leftOut.get()), page.next());
                          }
                          return TreeResponse.small(200, body).expecting(page.bytes());
                        }));
  }

  /** An incomplete list is unsigned, and is the way to save the ids while a member is down. */
  private CompletableFuture<Page> finish(Paging.Export export, Index index, Page page) {
    return lineages
        .finish(
            index.entry(),
            export.equals(Paging.Export.LIST)
                ? page.changes().stream().filter(not(collections::isKnownFinished)).toList()
                : List.of())
        .thenApply(_ -> page);
  }

  private CompletableFuture<ObjectNode> describe(String name, Index index, Page page) {
    var shown = lineages.qualify(index.entry(), page.changes());
    return shown.thenCombineAsync(
        shown.thenCompose(this::unreachedFor),
        (changes, absent) -> {
          ObjectNode body = JsonNodeFactory.instance.objectNode().put("_index", name);
          ArrayNode receipts = body.putArray("receipts");
          for (Change change : changes) {
            receipts.addObject().put("_id", change.key().id()).setAll(fieldsOf(change, absent));
          }
          return body.put("next", page.next() == null ? null : Page.cursor(page.next()));
        },
        Indices.OFF_LOOP);
  }
}
