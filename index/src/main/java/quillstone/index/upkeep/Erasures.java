package quillstone.index.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.BytesRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.disk.Held;
import quillstone.index.disk.RowTable;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.Ledger;
import quillstone.index.state.Page;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.RedactedFailure;

/** Takes the versions of taken-down ids off the disk. One erasure runs at a time, on one thread. */
public final class Erasures implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Erasures.class);

  /** With time to spare, it takes a twentieth of a core. */
  private static final int REST_PER_WORK = 19;

  private final Ledger ledger;
  private final Segments segments;
  private final Folds folds;
  private final Merges merges;
  private final Commits commits;
  private final Saver saver;
  private final Workers thread = new Workers("index-erase", 1);

  Erasures(
      Ledger ledger, Segments segments, Folds folds, Merges merges, Commits commits, Saver saver) {
    this.saver = saver;
    this.ledger = ledger;
    this.segments = segments;
    this.folds = folds;
    this.merges = merges;
    this.commits = commits;
  }

  /** See {@link quillstone.model.store.ShardStore#erase}. */
  public CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    return folds
        // After the fold, whatever was superseded before this call is in a settled mask.
        .flush()
        .thenCompose(_ -> thread.call(() -> rewrite(shards, spareNanos)))
        .thenCompose(left -> removeOldFiles(shards).thenApply(_ -> left));
  }

  /** The room that it takes to rewrite the largest segment. */
  public long neededBytes() {
    return ledger.peek().shards().stream()
        .flatMap(shard -> shard.segments().stream())
        .mapToLong(segment -> MergeRoom.neededBytes(List.of(segment)))
        .max()
        .orElse(0);
  }

  @Override
  public void close() {
    thread.close();
  }

  private CompletableFuture<Void> removeOldFiles(ShardSet shards) {
    return commitAndAwaitRemoval(shards)
        .thenCompose(_ -> saver.purge())
        .thenCompose(_ -> thread.run(segments.folder()::syncMetaData));
  }

  /** Gives the shards that could not be rewritten. */
  private ShardSet rewrite(ShardSet shards, long spareNanos)
      throws IOException, InterruptedException {
    long longestRestNanos = spareNanos / Math.max(1, ledger.peek().held().size());
    ShardSet left = ShardSet.EMPTY;
    for (int shard : shards) {
      // A merge that is under way may have chosen its rows before those were settled.
      merges.awaitMergesOf(shard);
      long startNanos = System.nanoTime();
      Set<Segment> impure = holdingTakenDown(shard);
      if (!impure.isEmpty()) {
        try {
          merges.rewrite(shard, impure);
        } catch (IOException e) {
          LOG.warn("Could not erase shard {}: {}", shard, RedactedFailure.describe(e));
          left = left.union(ShardSet.of(shard));
        }
        long workNanos = System.nanoTime() - startNanos;
        // Lets the old files go, or the disk would need room for a second copy of every shard.
        commits.commit().join();
        Thread.sleep(Duration.ofNanos(Math.min(REST_PER_WORK * workNanos, longestRestNanos)));
      }
    }
    return left;
  }

  private Set<Segment> holdingTakenDown(int shard) throws IOException {
    var found = new HashSet<Segment>();
    try (Snapshot snapshot = ledger.pin()) {
      if (snapshot.held().contains(shard)) {
        List<Segment> files = snapshot.shard(shard).files();
        for (Held takedown : Page.ofTakedowns(snapshot, shard, "", Integer.MAX_VALUE, _ -> true)) {
          BytesRef id = takedown.id();
          for (Segment segment : files) {
            if (segment.documentOf(id) != RowTable.ABSENT) {
              found.add(segment);
            }
          }
        }
      }
    }
    return found;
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
