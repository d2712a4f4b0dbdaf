package quillstone.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  /** A large batch is cut into pieces of about this weight, which threads prepare side by side. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final int PIECE_CHANGES = 64;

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
    var pieces = new ArrayList<CompletableFuture<Void>>();
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      long bytes = 0;
      while (to < Math.min(changes.size(), from + PIECE_CHANGES) && bytes < PIECE_BYTES) {
        bytes += preparer.weightOf(changes.get(to++));
      }
      Workers threads = onlyRemovals ? removals : bytes > Preparer.LARGE_WEIGHT ? largePuts : usual;
      List<Change> piece = List.copyOf(changes.subList(from, to));
      pieces.add(threads.run(() -> keep(piece)));
    }
    return CompletableFuture.allOf(pieces.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    promptPuts.close();
    puts.close();
    fewPuts.close();
    largePuts.close();
    removals.close();
  }

  private void keep(List<Change> changes) throws IOException, InterruptedException {
    List<Change> fresh = unlessHeld(changes);
    long weight =
        fresh.stream().filter(c -> c.action() == Action.PUT).mapToLong(preparer::weightOf).sum();
    if (weight > Preparer.LARGE_WEIGHT) {
      // Otherwise its analysis would share the heap with the flush of the last large one.
      state.awaitRoomFor(Preparer.HEAP_PER_WEIGHT * weight);
    }
    if (!fresh.isEmpty()) {
      preparer.add(fresh, state::apply);
    }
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
