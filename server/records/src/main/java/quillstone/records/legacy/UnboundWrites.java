package quillstone.records.legacy;

import quillstone.control.state.ClusterState;
import quillstone.http.Response;
import quillstone.model.document.Change;
import quillstone.records.backup.Bundle;
import quillstone.records.listing.Page;

/** What b975c48 has restored, which did not bind the cluster to its backup. */
public final class UnboundWrites {
  private UnboundWrites() {}

  /** A cluster that was created with its first collection's identity is too new to have any. */
  public static boolean mayBeIn(int collection, ClusterState state) {
    return collection == state.founding().firstShard()
        && !state.catalog().identities().containsKey(collection);
  }

  /** The digests of those on this page. */
  public static Response describe(Page page) {
    return Response.json(
        200,
        json -> {
          json.writeArrayFieldStart("unbound");
          for (Change change : page.changes()) {
            if (change.version().isRestored()) {
              json.writeNumber(Bundle.digest(Bundle.writeOf(change)));
            }
          }
          json.writeEndArray();
          json.writeStringField("next", page.next() == null ? null : Page.cursor(page.next()));
        });
  }
}
