package quillstone.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.engine.analysis.DocumentAnalyzer;
import quillstone.engine.store.disk.VersionKey;
import quillstone.engine.store.state.Catalog;
import quillstone.engine.store.state.IndexSnapshot;
import quillstone.engine.store.state.IndexState;
import quillstone.engine.store.state.PreparedChange;
import quillstone.engine.store.upkeep.Pace;
import quillstone.engine.store.upkeep.Workers;
import quillstone.model.document.Action;
import quillstone.model.document.Change;

/** Analyzes changes and hands them to the index. Removals never queue behind puts. Thread-safe. */
final class ChangeApplier implements AutoCloseable {
  /** A large batch is cut into pieces of about this size, which threads prepare side by side. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final int PIECE_CHANGES = 64;

  /** Analysis can take 20 times a text's size in heap, so larger pieces go one at a time. */
  private static final int LARGE_PIECE_BYTES = 1 << 20;

  private final IndexState state;
  private final DocumentAnalyzer analyzer;
  private final Pace pace;
  private final Workers promptPuts;
  private final Workers puts;
  private final Workers fewPuts;
  private final Workers largePuts = new Workers("index-apply-large", 1);
  private final Workers removals = new Workers("index-takedown", 1);

  ChangeApplier(IndexState state, DocumentAnalyzer analyzer, Pace pace, StoreSettings settings) {
    this.pace = pace;
    this.state = state;
    this.analyzer = analyzer;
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
        bytes += changes.get(to++).body().length;
      }
      Workers threads = onlyRemovals ? removals : bytes > LARGE_PIECE_BYTES ? largePuts : usual;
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
    var prepared = new ArrayList<PreparedChange>(changes.size());
    for (Change change : unlessHeld(changes)) {
      prepared.add(PreparedChange.of(change, analyzer));
    }
    if (!prepared.isEmpty()) {
      state.apply(prepared);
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
