package quillstone.records.api;

import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.http.input.Names;
import quillstone.http.server.ApiException;
import quillstone.http.server.Parameters;
import quillstone.http.server.Request;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/** Listings as a client walks them, with the parameter {@code after}. */
record Paging(Archive archive, Listings listings) {
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,5}):(.*)", Pattern.DOTALL);

  /** Where the request wants to go on. */
  Key after(Request request) {
    Parameters url = request.parameters();
    Names.requireIndex(archive, url.text("index"));
    Matcher parts = CURSOR.matcher(url.text("after", Page.cursor(Listings.START)));
    if (!parts.matches() || Integer.parseInt(parts.group(1)) >= archive.shardCount()) {
      throw url.invalid("after", "the [next] of an earlier page");
    }
    return new Key(Integer.parseInt(parts.group(1)), parts.group(2));
  }

  CompletableFuture<Page> page(Selection selection, Key after, int endShard) {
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
