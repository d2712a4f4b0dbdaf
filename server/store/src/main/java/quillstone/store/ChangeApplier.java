package quillstone.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.store.disk.VersionKey;
import quillstone.store.state.Catalog;
import quillstone.store.state.IndexSnapshot;
import quillstone.store.state.IndexState;
import quillstone.store.state.Preparer;
import quillstone.store.upkeep.Pace;
import quillstone.store.upkeep.Workers;

/** Analyzes changes and hands them to the index. Removals never queue behind puts. Thread-safe. */
final class ChangeApplier implements AutoCloseable {
  private final IndexState state;
  private final Preparer preparer;
  private final Pace pace;
  private final Workers promptPuts;
  private final Workers puts;
  private final Workers fewPuts;
  private final Workers largePuts = new Workers("index-apply-large", 1);
  private final Workers removals = new Workers("index-takedown", 1);

  ChangeApplier(IndexState state, Preparer preparer, Pace pace, StoreSettings settings) {
    this.pace = pace;
    this.state = state;
    this.preparer = preparer;
    promptPuts = new Workers("index-put", settings.applyThreads());
    puts = new Workers("index-apply", settings.applyThreads());
    fewPuts = new Workers("index-apply-few", settings.threadsBesideSearches());
  }

  /** Clients' writes come in bursts, which need all threads at full priority to be on time. */
  CompletableFuture<Void> apply(List<Change> changes) {
    return apply(changes, promptPuts);
  }

  CompletableFuture<Void> applyInBulk(List<Change> changes) {
    return apply(changes, pace.threadsOf(puts.threads()) < puts.threads() ? fewPuts : puts);
  }

  private CompletableFuture<Void> apply(List<Change> changes, Workers usual) {
    boolean onlyRemovals = changes.stream().noneMatch(change -> change.action() == Action.PUT);
    Workers threads = onlyRemovals ? removals : usual;
    return forAll(
        Preparer.piecesOf(changes),
        piece ->
            threads
                .call(() -> preparer.addLight(unlessHeld(piece), state::apply))
                .thenCompose(heavy -> forAll(heavy, this::applyHeavy)));
  }

  /** It waits on a thread of its own, so that light puts pass it. */
  private CompletableFuture<Void> applyHeavy(Change put) {
    return largePuts.run(() -> preparer.add(put, state::apply));
  }

  private static <T> CompletableFuture<Void> forAll(
      List<T> items, Function<T, CompletableFuture<Void>> work) {
    return CompletableFuture.allOf(items.stream().map(work).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    promptPuts.close();
    puts.close();
    fewPuts.close();
    largePuts.close();
    removals.close();
  }

  /**
   * Spares the analysis of what a replay of the log brings again. It also reads the pages that the
   * index will need under its lock, where a wait for the disk would hold up takedowns.
   */
  private List<Change> unlessHeld(List<Change> changes) {
    try (IndexSnapshot snapshot = state.pin()) {
      Catalog catalog = snapshot.catalog();
      return changes.stream()
          .filter(
              change ->
                  !catalog.held().contains(change.key().shard())
                      || change.version().isAbove(catalog.versionOf(VersionKey.of(change.key()))))
          .toList();
    }
  }
}
