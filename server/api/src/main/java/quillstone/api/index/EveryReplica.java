package quillstone.api.index;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.http.ApiException;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Documents;
import quillstone.model.schema.CollectionEntry;

/**
 * The gate before a decision that rests on the absence of a write. One that got no acknowledgement
 * may be on a single replica, which no search, listing or majority need ask, and spreads when that
 * returns.
 *
 * <p>Pass it after the change of the catalog that began a view, and before reading the documents.
 * The replicas then take no write of an earlier view, and a coordinator sends none again that would
 * undo the decision.
 */
public final class EveryReplica {
  /** A replica that is only paused, or restarts, may answer within this. */
  public static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final String UNHEARD = "unavailable_replica_exception";

  private EveryReplica() {}

  /**
   * Fails with a 503 that names the absent nodes, unless all that any replica had is settled.
   *
   * @param risk what such a write would do, as a clause that begins with its verb
   */
  public static CompletableFuture<Void> hear(
      CollectionEntry collection, Documents documents, long timeoutNanos, String risk) {
    return documents
        .levelAll(Math.min(timeoutNanos, PATIENCE_NANOS))
        .thenAccept(
            heard -> {
              if (!heard.complete()) {
                throw unheard(collection, heard.absent(), risk);
              }
            });
  }

  /** Whether it is the refusal of {@link #hear}. */
  public static boolean isUnheard(Throwable failure) {
    return failure.getCause() instanceof ApiException refusal && refusal.type().equals(UNHEARD);
  }

  private static ApiException unheard(
      CollectionEntry collection, List<NodeId> absent, String risk) {
    return new ApiException(
        503,
        UNHEARD,
        "a replica of %s does not answer%s, and may alone have a write that %s: send the request again once it is back or replaced"
            .formatted(
                collection.isListed() ? "[" + collection.name() + "]" : "a deleted index",
                absent.isEmpty() ? "" : " on " + absent,
                risk));
  }
}
