package quillstone.records.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import quillstone.api.index.ControlFailures;
import quillstone.api.index.Indices;
import quillstone.control.Controllers;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Key;
import quillstone.model.document.Requester;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.backup.BackupPage;
import quillstone.records.backup.Bundle;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/** Gives out a backup's bundles. */
public record BackupApi(
    Indices indices, Listings listings, Controllers controllers, CollectionService admin) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(2);

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET",
                "/{index}/_backup",
                Access.ADMIN,
                request ->
                    with(
                        request,
                        paging ->
                            read(
                                request,
                                paging,
                                KnownVersions.NONE,
                                page -> Bundle.of(page).encode())))
            .taking(Paging.PARAMETERS),
        Route.of(
                "POST",
                "/{index}/_backup",
                Access.ADMIN,
                request -> with(request, paging -> readChanged(request, paging)))
            .taking(Paging.PARAMETERS)
            .withBodyUpTo(KnownVersions.MAX_COUNT * Long.BYTES),
        Route.of(
            "GET",
            "/{index}/_backup/origin",
            Access.ADMIN,
            request -> with(request, this::describeOrigin)),
        Route.of(
                "POST",
                "/{index}/_backup/done",
                Access.ADMIN,
                request -> with(request, paging -> note(request, paging)))
            .taking("began " + SameIndex.PARAMETERS),
        Route.of(
                "POST",
                "/{index}/_backup/gathered",
                Access.ADMIN,
                request ->
                    with(
                        request,
                        paging ->
                            give(
                                request,
                                paging,
                                new OffsiteCommand.NoteGathered(paging.collection().id()))))
            .taking(SameIndex.PARAMETERS));
  }

  /** Only health and metrics rest on this. A clock that is ahead must not hide a later gap. */
  private CompletableFuture<Response> note(Request request, Paging paging) {
    var url = request.parameters();
    var _ = url.required("began");
    long began = Math.min(url.number("began", 0, 0, Long.MAX_VALUE), System.currentTimeMillis());
    return give(request, paging, new OffsiteCommand.NoteBackup(paging.collection().id(), began));
  }

  private CompletableFuture<Response> give(Request request, Paging paging, OffsiteCommand note) {
    SameIndex.require(request.parameters(), paging.collection(), controllers.state());
    return admin
        .give(new CollectionCommand.OnOffsite(note), request.sender())
        .thenApply(_ -> Response.acknowledged())
        .exceptionally(ControlFailures::explain);
  }

  /**
   * Other nodes may have given all the pages, so this one must show that it knows the index as it
   * is. Without the controllers the shards show it, since they answer in no view that has ended.
   */
  private CompletableFuture<Response> describeOrigin(Paging paging) {
    var terms = new CollectionAdmin.Terms(READ_NANOS, Requester.INSIDE);
    return controllers
        .read(READ_NANOS)
        .thenApply(_ -> true)
        .exceptionallyCompose(_ -> admin.publish(List.of(paging.collection().id()), terms))
        .thenApply(
            current -> {
              if (!current) {
                throw new ApiException(
                    503,
                    "unavailable_shards_exception",
                    "this node reaches neither the controllers nor a majority of each shard, so it may not know the index's latest fields");
              }
              return paging.describeOriginAsKnown(Paging.Export.BACKUP);
            });
  }

  private CompletableFuture<Response> with(
      Request request, Function<Paging, CompletableFuture<Response>> action) {
    return indices.attempt(
        names ->
            action.apply(
                new Paging(
                    names.toExport(request.parameters().text("index"), request.caller()).entry(),
                    listings,
                    controllers)));
  }

  private static CompletableFuture<Response> readChanged(Request request, Paging paging) {
    if (request.body().length % Long.BYTES != 0) {
      throw ApiException.badRequest("the body must be fingerprints of 8 bytes each");
    }
    Supplier<List<String>> leftOut = paging.watchLeftOut();
    return read(
        request,
        paging,
        new KnownVersions(request.body()),
        page -> BackupPage.of(page, leftOut.get()).encode());
  }

  private static CompletableFuture<Response> read(
      Request request, Paging paging, KnownVersions known, Function<Page, byte[]> encoder) {
    Key after = paging.after(request);
    return paging
        .page(Paging.Export.BACKUP, after, after.shard() + 1, known)
        .thenApply(
            page ->
                new Response(
                    200,
                    "application/octet-stream",
                    Map.of(),
                    page.bytes(),
                    out -> out.write(encoder.apply(page))));
  }
}
