package quillstone.index.state;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.disk.RowsFiles;
import quillstone.index.disk.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.LiveRows;
import quillstone.postings.NodePostings;
import quillstone.postings.PostingsSnapshot;
import quillstone.postings.load.SavedRows;

/**
 * Tells the postings that the node derives across its shards of each change in the ledger. The
 * ledger's lock guards it, so both show the same versions in one snapshot.
 */
public final class Derived {
  private static final Logger LOG = LoggerFactory.getLogger(Derived.class);

  private final NodePostings postings;
  private final Executor loaders;
  private final RowsFiles rowsFiles;
  private List<String> unread;
  private volatile CompletableFuture<Void> loaded = CompletableFuture.completedFuture(null);

  /** The files that are there now serve for the first shards held, which are the last process's. */
  public Derived(NodePostings postings, Executor loaders, RowsFiles rowsFiles) throws IOException {
    this.postings = postings;
    this.loaders = loaders;
    this.rowsFiles = rowsFiles;
    unread = rowsFiles.names();
  }

  /** Any thread may call it. */
  public List<LiveRows> packed() {
    return postings.packed();
  }

  /** Completes once the shards held so far have been read, whether or not that worked. */
  public CompletableFuture<Void> loaded() {
    return loaded.copy();
  }

  /**
   * Reads shards that have no recent changes. Until then their own indexes answer for them.
   *
   * @param onLoaded publishes a snapshot
   */
  void hold(List<Shard> shards, Runnable onLoaded) {
    var numbers = ShardSet.of(shards, Shard::number);
    List<Segment> files = shards.stream().flatMap(shard -> shard.files().stream()).toList();
    var claims = new Claims(shards);
    List<SavedRows> saved =
        unread.stream().<SavedRows>map(name -> new Restoration(rowsFiles, name, claims)).toList();
    unread = List.of();
    if (files.isEmpty()) {
      postings.create(numbers);
      return;
    }
    files.forEach(Segment::retain);
    CompletableFuture<Void> loading =
        postings
            .load(numbers, saved, claims.unclaimed(), loaders)
            .handleAsync(
                (_, failure) -> {
                  files.forEach(Segment::release);
                  if (failure != null) {
                    LOG.warn("Searches of shards {} will take the slower path", numbers, failure);
                  }
                  onLoaded.run();
                  return null;
                },
                loaders);
    loaded = CompletableFuture.allOf(loaded, loading);
  }

  void drop(ShardSet shards) {
    postings.drop(shards);
  }

  void keep(Prepared change, boolean wasLive) {
    try {
      if (change.document() != null) {
        postings.put(change.key(), change.document(), wasLive, change.row().caption());
      } else if (wasLive) {
        postings.remove(change.key());
      }
    } catch (RuntimeException e) {
      // Having missed a change, they could serve a document that was taken down.
      LOG.error("Until a restart, searches take the slower path", e);
      postings.close();
    }
  }

  void awaitRoom() throws InterruptedException {
    postings.awaitRoom();
  }

  PostingsSnapshot snapshot() {
    return postings.snapshot();
  }
}
