package quillstone.records.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.http.Access;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.records.backup.Bundle;
import quillstone.records.listing.Listings;

/** Gives out a backup's bundles. */
public final class BackupApi {
  private final Paging paging;

  public BackupApi(CollectionSpec collection, Listings listings, Controllers controllers) {
    this.paging = new Paging(collection, listings, controllers);
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_backup", Access.ADMIN, this::read).taking(Paging.PARAMETERS),
        Route.of(
            "GET",
            "/{index}/_backup/origin",
            Access.ADMIN,
            request -> paging.describeOrigin(request, Paging.Export.BACKUP)));
  }

  private CompletableFuture<Response> read(Request request) {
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
