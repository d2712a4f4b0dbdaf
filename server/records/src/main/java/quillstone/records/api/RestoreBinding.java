package quillstone.records.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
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
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.records.lineage.JoinCheck;

/**
 * Binds a collection to its backup, and so to that backup's lineage. A refusal is an {@link
 * IllegalArgumentException}. Thread-safe.
 */
public record RestoreBinding(ControlClient controllers, CollectionService admin, JoinCheck joins) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Fails as {@link #bind} would, and changes nothing. It gives the ids of the collections that
   * would get the backup's takedowns without the operator's word.
   */
  CompletableFuture<int[]> check(String target, String backup, BackupDescent descent) {
    return controllers
        .read(READ_NANOS)
        .thenCompose(
            state ->
                joins
                    .requireHarmless(
                        state.catalog(), lineagesFor(state, target, backup, descent), isOf(target))
                    .thenApply(
                        _ ->
                            onlyImplied(state, target, backup, descent).stream()
                                .mapToInt(CollectionEntry::id)
                                .toArray()));
  }

  private static List<CollectionEntry> onlyImplied(
      ClusterState state, String target, String backup, BackupDescent descent) {
    return state.featureVersion() < FeatureVersion.PROVENANCE
        ? List.of()
        : new RestorePlacement(LineageIdentities.in(state), target, backup, descent)
            .onlyImplied().stream().filter(each -> !each.name().equals(target)).toList();
  }

  private static List<Integer> lineagesFor(
      ClusterState state, String target, String backup, BackupDescent descent) {
    if (state.featureVersion() < FeatureVersion.SUCCESSION) {
      requireNothingToJoin(state, target);
      return List.of();
    }
    return new RestorePlacement(LineageIdentities.in(state), target, backup, descent).lineages();
  }

  private static BiPredicate<CollectionEntry, Version> isOf(String target) {
    return (holder, _) -> holder.name().equals(target);
  }

  private CompletableFuture<Restore> place(
      ClusterState state,
      CollectionEntry target,
      Command.BeginRestore begin,
      BackupDescent descent) {
    CollectionCatalog catalog = state.catalog();
    List<Integer> lineages = lineagesFor(state, target.name(), begin.backup(), descent);
    List<Integer> checked =
        lineages.stream()
            .flatMap(lineage -> catalog.membersOf(lineage).stream())
            .map(CollectionEntry::id)
            .toList();
    Command command =
        state.featureVersion() < FeatureVersion.SUCCESSION
            ? begin
            : new Command.PlaceRestore(begin, descent, checked, catalog.revisionsOf(checked));
    var progress = new RestoreProgress(controllers, target.id());
    return admin
        .joins()
        .make(catalog, lineages, isOf(target.name()), () -> progress.begin(command));
  }

  /** Fails if these takedowns of the backup or its list would remove a document of a relative. */
  CompletableFuture<?> checkTakedowns(
      String target, String backup, BackupDescent descent, List<String> ids) {
    return completedFuture(controllers.state())
        .thenCompose(
            state ->
                joins.requireHarmlessTakedowns(
                    state.catalog(), onlyImplied(state, target, backup, descent), ids));
  }

  /** Completes once the collection has the takedowns of all that it has joined. */
  CompletableFuture<Restore> bind(
      CollectionEntry target,
      Command.BeginRestore begin,
      BackupDescent descent,
      CollectionAdmin.Terms terms) {
    return controllers
        .read(READ_NANOS)
        .thenCompose(state -> place(state, target, begin, descent))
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
