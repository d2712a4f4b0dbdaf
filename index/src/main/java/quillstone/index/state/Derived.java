package quillstone.index.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.lucene.index.LeafReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.disk.Held;
import quillstone.index.disk.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.NodePostings;
import quillstone.postings.PostingsSnapshot;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.segment.Label;

/**
 * Tells the postings that the node derives across its shards of each change in the ledger. The
 * ledger's lock guards it, so both show the same versions in one snapshot.
 */
public final class Derived {
  private static final Logger LOG = LoggerFactory.getLogger(Derived.class);

  private final NodePostings postings;
  private final Executor loaders;
  private volatile CompletableFuture<Void> loaded = CompletableFuture.completedFuture(null);

  public Derived(NodePostings postings, Executor loaders) {
    this.postings = postings;
    this.loaders = loaders;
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
    var numbers = ShardSet.of(shards.stream().mapToInt(Shard::number).toArray());
    List<Segment> files = shards.stream().flatMap(shard -> shard.files().stream()).toList();
    if (files.isEmpty()) {
      postings.create(numbers);
      return;
    }
    files.forEach(Segment::retain);
    CompletableFuture<Void> loading =
        postings
            .load(numbers, documents(shards), loaders)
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

  private static Label label(Shard shard, Held held) throws IOException {
    return Label.of(shard.number(), held.id(), held.row().caption());
  }

  private static List<StoredDocuments> documents(List<Shard> shards) {
    var documents = new ArrayList<StoredDocuments>();
    for (Shard shard : shards) {
      for (MaskedSegment masked : shard.segments()) {
        LeafReader reader = masked.segment().reader();
        if (reader != null) {
          documents.add(
              new StoredDocuments(
                  reader,
                  document -> !masked.current().hides(document),
                  document -> label(shard, masked.segment().rows().get(document))));
        }
      }
    }
    return documents;
  }
}
