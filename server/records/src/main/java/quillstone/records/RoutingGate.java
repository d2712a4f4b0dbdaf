package quillstone.records;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.control.CollectionOrders;
import quillstone.control.ControlClient;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.PartialWrites;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionEntry;

/**
 * Makes a collection {@linkplain CollectionEntry#routed routed} before its first write with a
 * routing. That write is not made: its caller finds that the index has changed, and sends it again.
 */
record RoutingGate(Documents documents, ControlClient controllers, CollectionEntry collection)
    implements ForwardingDocuments {
  private static final Outcome CHANGED =
      new Outcome.Refused(
          Outcome.Reason.INDEX_CHANGED, "the index is taking its first routing: send it again");

  private static final Outcome UNRECORDED =
      new Outcome.Refused(
          Outcome.Reason.NO_MAJORITY,
          "the controllers must record an index's first routing, and did not answer in time");

  /** A call that waits as long as there is progress gives the controllers no more than this. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    if (collection.routed()
        || writes.stream().noneMatch(Write::needsRoutedOrder)
        || controllers.state().featureVersion() < FeatureVersion.ROUTED_ORDER) {
      return documents.write(writes, terms);
    }
    CompletableFuture<Outcome> refusal =
        new CollectionOrders(controllers, terms.requester())
            .route(collection.id(), Math.min(terms.timeoutNanos() / 4 * 3, LONGEST_WAIT_NANOS))
            .handle(
                (_, _) ->
                    controllers.state().catalog().isCurrent(collection) ? UNRECORDED : CHANGED);
    // The others need no controller, and there may be takedowns among them.
    return PartialWrites.writeDuringChange(
        documents, writes, terms, write -> !write.needsRoutedOrder(), refusal);
  }
}
