package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Restoration;
import quillstone.control.state.Restore;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.PartialWrites;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Refuses plain writes until the collection's restore has ended. One that found its id absent would
 * rank below the backup's copy, if that has an external version and is stored a moment later.
 *
 * <p>It refuses puts with a version too, until the restore has written its takedowns. The cluster
 * would otherwise serve an id that it does not yet know to be taken down.
 *
 * <p>A write with a routing waits for the end too. It would make the collection routed, and would
 * then outrank a backup's copy of a higher version.
 *
 * <p>All puts and deletes wait for the end unless the backup is known to have no routings, since an
 * id may be that of another routing's document which is yet to come. A coordinator of 0.6 does not
 * know this rule, so beside one it is the backup with routings that must wait.
 *
 * <p>A collection is restoring from its creation and never again, so no such write is under way
 * when a restore starts, and a coordinator's old news can only keep the gate shut.
 */
public record RestoreGate(Documents documents, Controllers controllers, int collection)
    implements ForwardingDocuments {
  /** Why a cluster with a node of 0.6 takes no backup with routings. */
  public static final String UPGRADE_FIRST =
      "this backup has routings, and a node of 0.6 would let a client's put take the place of a document that is yet to come. Finish the upgrade first, and run the restore again, with --resume if it has begun";

  private static final Outcome REFUSED =
      new Outcome.Refused(
          Outcome.Reason.RESTORING,
          "the index was created for a restore. It takes a put with a version once `quillstone restore` has written the takedowns, and a put or delete without one, or with a routing, once that has ended. If the backup has routings, or an earlier release's command restores it, all puts and deletes wait for the end");

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    ClusterState known = controllers.state();
    if (!known.restorationOf(collection).running()
        || writes.stream().allMatch(write -> admits(known, write))) {
      return documents.write(writes, terms);
    }
    // The restore may just have got further, through another coordinator.
    long halfNanos = terms.timeoutNanos() / 2;
    WriteTerms rest = terms.patient() ? terms : terms.withTimeout(halfNanos);
    return controllers
        .read(halfNanos)
        .exceptionally(_ -> known)
        .thenCompose(
            state ->
                PartialWrites.write(
                    documents,
                    writes,
                    rest,
                    write -> admits(state, write),
                    completedFuture(REFUSED)));
  }

  /** Whether every coordinator keeps clients from the ids that the restore has yet to write. */
  public static boolean guardsRoutings(ClusterState cluster, int collection) {
    Restore restore = cluster.restorationOf(collection).restore();
    return cluster.featureVersion() >= FeatureVersion.ROUTED_ORDER
        && (restore == null || !restore.unrouted());
  }

  private boolean admits(ClusterState cluster, Write write) {
    Restoration state = cluster.restorationOf(collection);
    return !state.running()
        || write.restored()
        || write.action() == Action.TAKEDOWN
        || (!write.isUnversioned()
            && !guardsRoutings(cluster, collection)
            && !write.needsRoutedOrder()
            && (write.action() != Action.PUT || !state.mayLackTakedowns()));
  }
}
