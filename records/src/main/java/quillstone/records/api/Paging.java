package quillstone.records.api;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.control.Controllers;
import quillstone.control.state.ClusterState;
import quillstone.http.input.Names;
import quillstone.http.server.ApiException;
import quillstone.http.server.Parameters;
import quillstone.http.server.Request;
import quillstone.http.server.Response;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.records.backup.Origin;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/** Listings as a client walks them to export them. */
record Paging(Archive archive, Listings listings, Controllers controllers) {
  /** A walk names its cluster, since another may come to answer at the same address. */
  static final String PARAMETERS = "after cluster_uuid";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,5}):(.*)", Pattern.DOTALL);

  /** Where the request wants to go on. */
  Key after(Request request) {
    Parameters url = request.parameters();
    Names.requireIndex(archive, url.text("index"));
    String cluster = Origin.of(controllers.state()).cluster();
    if (!url.text("cluster_uuid", cluster).equals(cluster)) {
      throw url.invalid("cluster_uuid", "that of this cluster, " + cluster);
    }
    Matcher parts = CURSOR.matcher(url.text("after", Page.cursor(Listings.START)));
    if (!parts.matches() || Integer.parseInt(parts.group(1)) >= archive.shardCount()) {
      throw url.invalid("after", "the [next] of an earlier page");
    }
    return new Key(Integer.parseInt(parts.group(1)), parts.group(2));
  }

  CompletableFuture<Response> describeOrigin(Request request) {
    Names.requireIndex(archive, request.parameters().text("index"));
    return origin()
        .thenApply(origin -> Response.jsonValue(200, json -> JSON.writeValue(json, origin)));
  }

  /** Fails during a restore, when an export would pass for whole though it lacks takedowns. */
  private CompletableFuture<Origin> origin() {
    ClusterState known = controllers.state();
    // The restore may just have ended, through another coordinator.
    return (known.restoring()
            ? controllers.read(READ_NANOS)
            : CompletableFuture.completedFuture(known))
        .exceptionally(_ -> known)
        .thenApply(
            state -> {
              if (state.restoring()) {
                throw new ApiException(
                    409,
                    "restore_in_progress_exception",
                    "this cluster is being restored and may lack takedowns, so it exports no list and no backup until that has ended");
              }
              return Origin.of(state);
            });
  }

  CompletableFuture<Page> page(Selection selection, Key after, int endShard) {
    return origin().thenCompose(_ -> read(selection, after, endShard));
  }

  private CompletableFuture<Page> read(Selection selection, Key after, int endShard) {
    return listings
        .page(selection, after, endShard)
        .exceptionally(
            failure -> {
              String reason = String.valueOf(failure.getMessage());
              throw failure instanceof Listings.UnavailableException
                  ? new ApiException(503, "unavailable_shards_exception", reason)
                  : ApiException.overloaded(reason);
            });
  }
}
