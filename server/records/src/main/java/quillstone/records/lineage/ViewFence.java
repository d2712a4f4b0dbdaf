package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionSpec;

/**
 * Ends the views from before a collection's last change, by a read of each shard. A majority that
 * has answered in a later view answers in no earlier one, so any other coordinator must learn of
 * the change.
 */
final class ViewFence {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int IDS_PER_READ = 256;

  private ViewFence() {}

  /** Gives whether every shard answered. */
  static CompletableFuture<Boolean> raise(CollectionSpec collection, Documents documents) {
    List<String> ids = idOfEachShard(collection);
    CompletableFuture<Boolean> answered = completedFuture(true);
    for (int from = 0; from < ids.size(); from += IDS_PER_READ) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_PER_READ));
      answered =
          answered.thenCompose(
              soFar ->
                  soFar
                      ? documents
                          .getWithoutSources(some, READ_NANOS)
                          .thenApply(
                              outcomes ->
                                  outcomes.stream().allMatch(Outcome.Found.class::isInstance))
                      : completedFuture(false));
    }
    return answered;
  }

  private static List<String> idOfEachShard(CollectionSpec collection) {
    var byShard = new TreeMap<Integer, String>();
    for (int i = 0; byShard.size() < collection.shardCount(); i++) {
      String id = "fence" + i;
      byShard.putIfAbsent(collection.keyOf(id).shard(), id);
    }
    return List.copyOf(byShard.values());
  }
}
