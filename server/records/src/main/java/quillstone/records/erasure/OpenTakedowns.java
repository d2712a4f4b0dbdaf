package quillstone.records.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.lucene.util.StringHelper;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.store.ShardStore;

/**
 * The takedowns that one replica held at one moment, and whose receipts did not say erased. Only
 * the first are kept by name. As their receipts are closed, the next are found again by their
 * hashes.
 *
 * @param spell of the replica's service, as the {@link Eraser} numbers them, in which they were
 *     listed
 * @param limit the most that are named at once, or fewer if their ids are long, but at least one
 * @param keys the first in order of id, so that the three replicas' lists overlap
 * @param reached the last that has been named or passed over
 * @param later the sorted hashes of those that were not named at first, until none of them is left
 * @param omitted about how many are not named
 */
record OpenTakedowns(
    long spell, int limit, List<Key> keys, Key reached, long[] later, long omitted) {
  /** Ids may have 512 bytes, so a limit on their number alone would not bound the heap. */
  private static final int USUAL_ID_CHARS = 48;

  /** The hashes then take about as much heap as the names. */
  private static final int HASHES_PER_NAME = 12;

  /** It differs in each process, so that no client can prepare ids that collide. */
  private static final int SEED = ThreadLocalRandom.current().nextInt();

  /** Later takedowns lie between those that it seeks, and a report must not take long. */
  private static final int PAGES_PER_REFILL = 4;

  /**
   * Lists them now.
   *
   * @param share how many names the heap that it may take would hold
   */
  static CompletableFuture<OpenTakedowns> list(
      ShardStore store, int shard, long spell, int limit, int share) {
    var none = new OpenTakedowns(spell, limit, List.of(), new Key(shard, ""), new long[0], 0);
    return store
        .openTakedowns(shard, "", limit)
        .thenCompose(
            page -> {
              OpenTakedowns first = none.naming(page, _ -> true);
              return first.keys.size() == page.size() && page.size() < limit
                  ? completedFuture(first)
                  : first.hashRest(
                      store,
                      first.reached,
                      LongStream.builder(),
                      0,
                      (long) HASHES_PER_NAME * share);
            });
  }

  /** Those whose receipts still do not say erased. */
  CompletableFuture<OpenTakedowns> stillOpen(ShardStore store) {
    CompletableFuture<List<Head>> heads =
        keys.isEmpty() ? completedFuture(List.of()) : store.heads(keys);
    return heads
        .thenApply(all -> all.stream().filter(OpenTakedowns::isOpen).map(Head::key).toList())
        .thenCompose(
            open ->
                new OpenTakedowns(spell, limit, open, reached, later, omitted)
                    .refill(store, PAGES_PER_REFILL));
  }

  /** Whether there are more, which only another pass can name. */
  boolean isCutShort() {
    return omitted > 0 && later.length == 0;
  }

  private CompletableFuture<OpenTakedowns> hashRest(
      ShardStore store, Key after, LongStream.Builder hashes, long count, long mostHashes) {
    return store
        .openTakedowns(after.shard(), after.id(), limit)
        .thenCompose(
            page -> {
              page.stream()
                  .limit(Math.max(0, mostHashes - count))
                  .mapToLong(OpenTakedowns::hash)
                  .forEach(hashes);
              return page.size() == limit
                  ? hashRest(store, page.getLast().key(), hashes, count + limit, mostHashes)
                  : completedFuture(
                      new OpenTakedowns(
                          spell,
                          limit,
                          keys,
                          reached,
                          hashes.build().sorted().toArray(),
                          count + page.size()));
            });
  }

  private CompletableFuture<OpenTakedowns> refill(ShardStore store, int pages) {
    if (later.length == 0 || pages == 0 || isFull(keys.size(), charsOf(keys))) {
      return completedFuture(this);
    }
    return store
        .openTakedowns(reached.shard(), reached.id(), limit)
        .thenCompose(
            page ->
                page.isEmpty()
                    ? completedFuture(
                        new OpenTakedowns(spell, limit, keys, reached, new long[0], omitted))
                    : naming(page, head -> Arrays.binarySearch(later, hash(head)) >= 0)
                        .refill(store, pages - 1));
  }

  private OpenTakedowns naming(List<Head> page, Predicate<Head> covered) {
    var named = new ArrayList<>(keys);
    long chars = charsOf(keys);
    Key last = reached;
    for (int i = 0; i < page.size() && !isFull(named.size(), chars); i++) {
      last = page.get(i).key();
      if (covered.test(page.get(i))) {
        named.add(last);
        chars += last.id().length();
      }
    }
    return new OpenTakedowns(
        spell, limit, named, last, later, Math.max(0, omitted - (named.size() - keys.size())));
  }

  private boolean isFull(int count, long chars) {
    return count >= limit || chars >= (long) USUAL_ID_CHARS * limit;
  }

  private static long charsOf(List<Key> keys) {
    return keys.stream().mapToLong(key -> key.id().length()).sum();
  }

  private static long hash(Head head) {
    byte[] id = head.key().id().getBytes(UTF_8);
    return StringHelper.murmurhash3_x64_128(id, 0, id.length, SEED)[0];
  }

  private static boolean isOpen(Head head) {
    return !head.version().hasClosedReceipt();
  }
}
