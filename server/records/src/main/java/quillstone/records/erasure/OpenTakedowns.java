package quillstone.records.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quillstone.api.document.Receipt;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.store.ShardStore;

/**
 * The takedowns that one replica held at one moment, and whose receipts did not say erased.
 *
 * @param view in which the replica served when they were listed
 * @param keys the first in order of id, so that the three replicas' lists overlap
 * @param omitted how many more there were
 */
record OpenTakedowns(long view, List<Key> keys, long omitted) {
  /** Ids may have 512 bytes, so a limit on their number alone would not bound the heap. */
  private static final int USUAL_ID_CHARS = 48;

  /** Names at most {@code limit} of them, and fewer if their ids are long, but at least one. */
  static CompletableFuture<OpenTakedowns> list(ShardStore store, int shard, long view, int limit) {
    return store
        .openTakedowns(shard, "", limit)
        .thenCompose(
            first ->
                countAfter(store, first, limit)
                    .thenApply(rest -> firstOf(view, first, rest, limit)));
  }

  private static OpenTakedowns firstOf(long view, List<Head> page, long rest, int limit) {
    int named = 0;
    for (long chars = 0; named < page.size() && chars < (long) USUAL_ID_CHARS * limit; named++) {
      chars += page.get(named).key().id().length();
    }
    return new OpenTakedowns(view, keysOf(page.stream().limit(named)), rest + page.size() - named);
  }

  /** Those whose receipts still do not say erased. */
  CompletableFuture<OpenTakedowns> stillOpen(ShardStore store) {
    if (keys.isEmpty()) {
      return completedFuture(this);
    }
    return store
        .heads(keys)
        .thenApply(heads -> heads.stream().filter(OpenTakedowns::isOpen))
        .thenApply(open -> new OpenTakedowns(view, keysOf(open), omitted));
  }

  private static CompletableFuture<Long> countAfter(ShardStore store, List<Head> page, int limit) {
    if (page.size() < limit) {
      return completedFuture(0L);
    }
    Key last = page.getLast().key();
    return store
        .openTakedowns(last.shard(), last.id(), limit)
        .thenCompose(next -> countAfter(store, next, limit).thenApply(rest -> next.size() + rest));
  }

  private static boolean isOpen(Head head) {
    return head.version().external() < Receipt.ERASED_VERSION;
  }

  private static List<Key> keysOf(Stream<Head> heads) {
    return heads.map(Head::key).toList();
  }
}
