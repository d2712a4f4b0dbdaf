package quillstone.records.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quillstone.api.index.Indices;
import quillstone.control.Controllers;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Key;
import quillstone.records.backup.Bundle;
import quillstone.records.listing.Listings;

/** Gives out a backup's bundles. */
public record BackupApi(Indices indices, Listings listings, Controllers controllers) {

  public List<Route> routes() {
    return List.of(
        Route.of(
                "GET",
                "/{index}/_backup",
                Access.ADMIN,
                request -> with(request, paging -> read(request, paging)))
            .taking(Paging.PARAMETERS),
        Route.of(
            "GET",
            "/{index}/_backup/origin",
            Access.ADMIN,
            request -> with(request, paging -> paging.describeOrigin(Paging.Export.BACKUP))));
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

  private static CompletableFuture<Response> read(Request request, Paging paging) {
    Key after = paging.after(request);
    return paging
        .page(Paging.Export.BACKUP, after, after.shard() + 1)
        .thenApply(
            page ->
                new Response(
                    200,
                    "application/octet-stream",
                    Map.of(),
                    page.bytes(),
                    out -> out.write(Bundle.of(page).encode())));
  }
}
