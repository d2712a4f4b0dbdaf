package quillstone.records.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import quillstone.control.ControlClient;
import quillstone.control.RestoreProgress;
import quillstone.control.state.BackupDescent;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Command;
import quillstone.control.state.LineageIdentities;
import quillstone.control.state.Restore;
import quillstone.control.state.RestorePlacement;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.JoinCheck;

/**
 * Binds a collection to its backup, and so to that backup's lineage. A refusal is an {@link
 * IllegalArgumentException}. Thread-safe.
 */
public record RestoreBinding(ControlClient controllers, CollectionAdmin admin, JoinCheck joins) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Fails as {@link #bind} would, and changes nothing. It gives the collections that would be
   * joined.
   */
  CompletableFuture<List<Integer>> check(String target, String backup, BackupDescent descent) {
    return controllers
        .read(READ_NANOS)
        .thenCompose(
            state -> {
              if (state.featureVersion() < FeatureVersion.PROVENANCE) {
                requireNothingToJoin(state, target);
                return completedFuture(List.of());
              }
              var placement =
                  new RestorePlacement(LineageIdentities.in(state), target, backup, descent);
              return joins
                  .requireHarmless(
                      state.catalog(),
                      placement.lineages(),
                      (each, _) -> each.name().equals(target))
                  .thenApply(_ -> placement.members());
            });
  }

  /** Fails if these takedowns of the backup or its list would remove a document of a relative. */
  CompletableFuture<?> checkTakedowns(
      String target, String backup, BackupDescent descent, List<String> ids) {
    ClusterState state = controllers.state();
    if (state.featureVersion() < FeatureVersion.PROVENANCE) {
      return completedFuture(ids);
    }
    return completedFuture(LineageIdentities.in(state))
        .thenApply(identities -> new RestorePlacement(identities, target, backup, descent))
        .thenCompose(placement -> requireSpared(placement.onlyImplied(), target, ids));
  }

  /** The same as they are written, to the lineage that the collection has by now. */
  CompletableFuture<?> checkTakedowns(CollectionEntry target, List<String> ids) {
    return requireSpared(
        controllers.state().catalog().membersOf(target.lineage()), target.name(), ids);
  }

  private CompletableFuture<?> requireSpared(
      List<CollectionEntry> members, String target, List<String> ids) {
    return joins.requireHarmlessTakedowns(
        controllers.state().catalog(),
        members.stream().filter(each -> !each.name().equals(target)).toList(),
        ids);
  }

  /** Completes once the collection has the takedowns of all that it has joined. */
  CompletableFuture<Restore> bind(
      CollectionEntry target,
      Command.BeginRestore begin,
      BackupDescent descent,
      CollectionAdmin.Terms terms) {
    var progress = new RestoreProgress(controllers, target.id());
    return check(target.name(), begin.backup(), descent)
        .thenCompose(
            checked ->
                progress.begin(
                    controllers.state().featureVersion() < FeatureVersion.PROVENANCE
                        ? begin
                        : new Command.PlaceRestore(begin, descent, checked)))
        .exceptionally(
            failure -> {
              throw failure.getCause() instanceof IllegalArgumentException refusal
                      && RestorePlacement.OUTDATED.equals(refusal.getMessage())
                  ? unavailable(RestorePlacement.OUTDATED)
                  : new CompletionException(failure.getCause());
            })
        .thenCompose(
            restore ->
                settle(target.id(), terms)
                    .thenApply(
                        settled -> {
                          if (!settled) {
                            throw unavailable(
                                "[%s] is still taking in the takedowns of its lineage"
                                    .formatted(target.name()));
                          }
                          return restore;
                        }));
  }

  private CompletableFuture<Boolean> settle(int id, CollectionAdmin.Terms terms) {
    CollectionCatalog catalog = controllers.state().catalog();
    CollectionEntry now = catalog.ownerOf(id);
    return now != null && !catalog.unsettled().contains(now.lineage())
        ? completedFuture(true)
        : admin.join(List.of(id), terms);
  }

  private static void requireNothingToJoin(ClusterState state, String target) {
    CollectionEntry entry = state.catalog().named(target);
    if (entry == null
        || (state.catalog().entries().size() > 1
            && state.restorationOf(entry.id()).restore() == null)) {
      throw new IllegalArgumentException(
          "a listed node last ran an older release: start it with this one, or drain it");
    }
  }

  private static ApiException unavailable(String why) {
    return new ApiException(503, "unavailable_shards_exception", why);
  }
}
