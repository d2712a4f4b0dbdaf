package quillstone.records.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import quillstone.control.ControlClient;
import quillstone.control.RestoreProgress;
import quillstone.control.state.BackupDescent;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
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
import quillstone.records.lineage.StagedTakedowns;

/**
 * Binds a collection to its backup, and so to that backup's lineage. A refusal is an {@link
 * IllegalArgumentException}. Thread-safe.
 */
public record RestoreBinding(ControlClient controllers, CollectionService admin, JoinCheck joins) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final List<String> OVERTAKINGS =
      List.of(RestorePlacement.OUTDATED, CollectionCommand.OVERTAKEN);

  /** Fails as {@link #bind} would, and changes nothing. */
  CompletableFuture<?> check(String target, String backup, BackupDescent descent) {
    return controllers
        .read(READ_NANOS)
        .thenCompose(
            state ->
                joins.requireHarmless(
                    state.catalog(), lineagesFor(state, target, backup, descent), isOf(target)));
  }

  /** The relatives that would get the backup's takedowns without the operator's word. */
  private static List<CollectionEntry> unvouched(
      ClusterState state, String target, String backup, BackupDescent descent) {
    if (state.featureVersion() < FeatureVersion.PROVENANCE) {
      return List.of();
    }
    RestorePlacement placement = placementOf(state, target, backup, descent);
    List<Integer> vouched = placement.vouched();
    return placement.lineages().stream()
        .flatMap(lineage -> state.catalog().membersOf(lineage).stream())
        .filter(each -> !each.name().equals(target))
        .filter(each -> !vouched.contains(each.id()))
        .toList();
  }

  private static RestorePlacement placementOf(
      ClusterState state, String target, String backup, BackupDescent descent) {
    return new RestorePlacement(LineageIdentities.in(state), target, backup, descent);
  }

  private static List<Integer> lineagesFor(
      ClusterState state, String target, String backup, BackupDescent descent) {
    if (state.featureVersion() < FeatureVersion.SUCCESSION) {
      requireNothingToJoin(state, target);
      return List.of();
    }
    return placementOf(state, target, backup, descent).lineages();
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
                    state.catalog(), unvouched(state, target, backup, descent), ids));
  }

  /**
   * Completes once the collection has the takedowns of all that it has joined. To say that its
   * takedowns are in place, it first joins the stage that has some of them.
   */
  public CompletableFuture<Restore> bind(
      CollectionEntry target,
      Command.BeginRestore begin,
      BackupDescent descent,
      CollectionAdmin.Terms terms) {
    return controllers
        .read(READ_NANOS)
        .thenCompose(state -> joinStage(state, target, begin, descent, terms))
        .thenCompose(state -> place(state, target, begin, descent))
        .exceptionally(
            failure -> {
              throw failure.getCause() instanceof IllegalArgumentException refusal
                      && OVERTAKINGS.contains(String.valueOf(refusal.getMessage()))
                  ? unavailable(RestorePlacement.OUTDATED)
                  : new CompletionException(failure.getCause());
            })
        .thenCompose(restore -> requireSettled(target, terms).thenApply(_ -> restore));
  }

  /** Only a command that has the latest list can know that the stage has all of it. */
  private CompletableFuture<ClusterState> joinStage(
      ClusterState state,
      CollectionEntry target,
      Command.BeginRestore begin,
      BackupDescent descent,
      CollectionAdmin.Terms terms) {
    Restore restore = state.restorationOf(target.id()).restore();
    if (!begin.takedownsInPlace()
        || restore == null
        || restore.stageIn(state.catalog()) == null
        || !restore.backup().equals(begin.backup())
        || begin.listMillis() < restore.listMillis()) {
      return completedFuture(state);
    }
    RestorePlacement placement = placementOf(state, target.name(), begin.backup(), descent);
    return staged()
        .join(state, target, placement.vouched())
        .thenCompose(_ -> requireSettled(target, terms))
        .thenApply(_ -> controllers.state());
  }

  public StagedTakedowns staged() {
    return new StagedTakedowns(admin, joins);
  }

  private CompletableFuture<Void> requireSettled(
      CollectionEntry target, CollectionAdmin.Terms terms) {
    return settle(target.id(), terms)
        .thenAccept(
            settled -> {
              if (!settled) {
                throw unavailable(
                    "[%s] is still taking in the takedowns of its lineage, or a standby of that has yet to get them"
                        .formatted(target.name()));
              }
            });
  }

  private CompletableFuture<Boolean> settle(int id, CollectionAdmin.Terms terms) {
    CollectionCatalog catalog = controllers.state().catalog();
    CollectionEntry now = catalog.ownerOf(id);
    if (now == null || catalog.unsettled().contains(now.lineage())) {
      return admin
          .join(List.of(id), terms)
          .thenCompose(settled -> settled ? awaitStandbys(id, terms) : completedFuture(false));
    }
    return awaitStandbys(id, terms);
  }

  /** The stage that has brought them takedowns may have gone by now. */
  private CompletableFuture<Boolean> awaitStandbys(int id, CollectionAdmin.Terms terms) {
    List<Integer> awaited =
        controllers.state().catalog().standbysOf(id).stream()
            .flatMap(standby -> standby.joined().keySet().stream())
            .toList();
    return awaited.isEmpty()
        ? completedFuture(true)
        : admin.awaitSettled(Stream.concat(Stream.of(id), awaited.stream()).toList(), terms);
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
