package quillstone.index.upkeep;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.model.cluster.ShardSet;

/** Takes superseded versions off the disk. One erasure runs at a time, on one thread. */
public final class Eraser implements AutoCloseable {
  private final Segments segments;
  private final Folds folds;
  private final Merges merges;
  private final Commits commits;
  private final Workers thread = new Workers("index-erase", 1);

  Eraser(Segments segments, Folds folds, Merges merges, Commits commits) {
    this.segments = segments;
    this.folds = folds;
    this.merges = merges;
    this.commits = commits;
  }

  /** See {@link quillstone.model.store.ShardStore#erase}. */
  public CompletableFuture<Void> erase(ShardSet shards) {
    return folds
        // After the fold, whatever was superseded before this call is in a settled mask.
        .flush()
        .thenCompose(_ -> thread.run(() -> rewrite(shards)))
        .thenCompose(_ -> commitAndAwaitRemoval(shards))
        .thenCompose(_ -> thread.run(segments.folder()::syncMetaData));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void rewrite(ShardSet shards) throws IOException, InterruptedException {
    for (int shard : shards) {
      merges.purge(shard);
    }
  }

  /** Old files stay while the manifest names them, and while a search or an export reads them. */
  private CompletableFuture<Void> commitAndAwaitRemoval(ShardSet shards) {
    CompletableFuture<?>[] removals =
        segments.all().stream()
            .filter(segment -> segment.isRetired() && shards.contains(segment.shard()))
            .map(Segment::removed)
            .toArray(CompletableFuture<?>[]::new);
    return commits.commit().thenCompose(_ -> CompletableFuture.allOf(removals));
  }
}
