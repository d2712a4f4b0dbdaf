package quillstone.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.store.ShardSearcher;
import quillstone.model.store.ShardStore;
import quillstone.model.store.StoreSize;
import quillstone.store.PoolStatus;
import quillstone.store.SegmentStore;
import quillstone.store.state.FieldsUnknownException;
import quillstone.store.state.NotHeldException;

/**
 * All of a node's shards, as one store and one searcher. It passes each call to the collections
 * that it concerns.
 */
public final class IndexRouter implements ShardStore, ShardSearcher, Closeable {
  private final OpenCollections open;
  private final long mostRestingBytes;
  private final CachedUnion whole;
  private final CachedUnion incomplete;
  private final ErasureTurns erasures;

  /**
   * Opens the folder as the last commits left it, or creates it.
   *
   * @param catalogs its first must be as late as any that this folder was last used with
   * @param expected the shards that the controllers take this node to hold
   */
  public IndexRouter(
      Path folder,
      Supplier<CollectionCatalog> catalogs,
      ShardSet expected,
      DiskGate gate,
      IndexSettings settings,
      MeterRegistry meters)
      throws IOException {
    mostRestingBytes = settings.store().restingBytes();
    open = new OpenCollections(folder, catalogs, gate, settings, meters);
    whole = new CachedUnion(open, SegmentStore::shards);
    incomplete = new CachedUnion(open, SegmentStore::incomplete);
    erasures = new ErasureTurns(open);
    try {
      open.load(expected);
    } catch (IOException | RuntimeException e) {
      open.close();
      throw e;
    }
    PoolStatus.register(settings.store().pool(), meters);
    SegmentStore.registerGauges(meters, this::sum);
  }

  /** By the ids of the collections. Any thread may call it. */
  public Map<Integer, StoreSize> sizes() {
    var sizes = new HashMap<Integer, StoreSize>();
    open.all().forEach(index -> sizes.put(index.spec().firstShard(), index.store().size()));
    return sizes;
  }

  /** The collection of which this node has most documents, if any. Any thread may call it. */
  public Optional<UnnoticedStore> largest() {
    return open.all().stream()
        .max(Comparator.comparingLong(index -> index.store().size().documents()))
        .map(UnnoticedStore::new);
  }

  /** What an operator should know of the indexes. Any thread may call it. */
  public List<HealthProblem> problems() {
    return open.problems();
  }

  /** The greatest {@link SegmentStore#haste}. Any thread may call it. */
  public double haste() {
    return open.all().stream().mapToDouble(index -> index.store().haste()).max().orElse(0);
  }

  /** The collections whose stores have fields that the controllers have lost, each with those. */
  public List<CollectionEntry> withLostFields() {
    return open.withLostFields();
  }

  @Override
  public void search(List<? extends Job> jobs) {
    var batches = new IdentityHashMap<CollectionIndex, List<Job>>(2);
    for (Job job : jobs) {
      ShardSet left = job.shards();
      for (int shard = left.next(0); shard >= 0; shard = left.next(shard + 1)) {
        CollectionIndex index = open.find(shard);
        if (index != null && !open.contradicted().contains(shard)) {
          batches.computeIfAbsent(index, _ -> new ArrayList<>()).add(index.inward(job));
          left = left.minus(index.shards());
        }
      }
      if (!left.isEmpty()) {
        job.decline(left);
      }
    }
    batches.forEach((index, batch) -> index.searcher().search(batch));
  }

  @Override
  public int parallelism() {
    return open.searchThreads();
  }

  @Override
  public ShardSet shards() {
    return whole.get();
  }

  @Override
  public ShardSet incomplete() {
    return incomplete.get();
  }

  @Override
  public ShardSet traces() {
    return open.traces();
  }

  @Override
  public ShardSet withDamagedFiles() {
    return ShardSet.unionOf(open.all(), index -> index.outward(index.store().withDamagedFiles()));
  }

  @Override
  public ShardSet undiminished() {
    return ShardSet.unionOf(open.all(), index -> index.outward(index.store().undiminished()));
  }

  @Override
  public void onLoss(Consumer<ShardSet> listener) {
    open.onLoss(listener);
  }

  @Override
  public void noteOverridden(ShardSet shards) {
    open.withAnyOf(shards).forEach(index -> index.store().noteOverridden(index.inward(shards)));
  }

  @Override
  public void noteCopysets(List<ShardSet> groups) {
    for (CollectionIndex index : open.all()) {
      index.store().noteCopysets(groups.stream().map(index::inward).toList());
    }
  }

  @Override
  public void noteRecovered(ShardSet shards) {
    open.withAnyOf(shards).forEach(index -> index.store().noteRecovered(index.inward(shards)));
  }

  @Override
  public CompletableFuture<Void> create(ShardSet shards) {
    return open.openFor(shards).thenCompose(_ -> onEach(shards, SegmentStore::create));
  }

  @Override
  public CompletableFuture<Void> drop(ShardSet shards) {
    return onEach(shards, SegmentStore::drop);
  }

  @Override
  public CompletableFuture<Void> checkpoint() {
    return onEach(ShardSet.ALL, (store, _) -> store.checkpoint());
  }

  @Override
  public CompletableFuture<Void> apply(List<Change> changes) {
    return apply(changes, SegmentStore::apply);
  }

  @Override
  public CompletableFuture<Void> saveFieldsOf(List<Change> changes) {
    return routed(
        changes,
        change -> change.key().shard(),
        parts ->
            allOf(
                parts.entrySet().stream()
                    .map(part -> saveFields(part.getKey().store(), part.getValue()))
                    .toList()));
  }

  private static CompletableFuture<Void> saveFields(SegmentStore store, List<Change> changes) {
    int known = store.mapping().added().size();
    return changes.stream().anyMatch(change -> change.version().fields() > known)
        ? failedFuture(new FieldsUnknownException())
        : store.saveMapping();
  }

  @Override
  public CompletableFuture<Void> applyInBulk(List<Change> changes) {
    return apply(changes, SegmentStore::applyInBulk);
  }

  @Override
  public CompletableFuture<List<Head>> heads(List<Key> keys) {
    var answers = new IdentityHashMap<CollectionIndex, CompletableFuture<List<Head>>>(2);
    return routed(
        keys,
        Key::shard,
        parts -> {
          parts.forEach(
              (index, own) ->
                  answers.put(
                      index,
                      index.store().heads(index.inwardKeys(own)).thenApply(index::outwardHeads)));
          if (answers.size() == 1) {
            return answers.values().iterator().next();
          }
          return allOf(answers.values())
              .thenApply(
                  _ -> {
                    var byKey = new HashMap<Key, Head>();
                    answers
                        .values()
                        .forEach(
                            answer -> answer.join().forEach(head -> byKey.put(head.key(), head)));
                    return keys.stream().map(byKey::get).toList();
                  });
        });
  }

  @Override
  public CompletableFuture<List<Change>> read(List<Key> keys, long enoughBytes) {
    return readOn(keys, enoughBytes, new ArrayList<>());
  }

  @Override
  public CompletableFuture<List<Head>> scan(int shard, String afterId, int limit) {
    return page(shard, (store, own) -> store.scan(own, afterId, limit));
  }

  @Override
  public CompletableFuture<List<Head>> takedowns(int shard, String afterId, int limit) {
    return page(shard, (store, own) -> store.takedowns(own, afterId, limit));
  }

  @Override
  public CompletableFuture<List<Head>> openTakedowns(int shard, String afterId, int limit) {
    return page(shard, (store, own) -> store.openTakedowns(own, afterId, limit));
  }

  @Override
  public CompletableFuture<ShardExport> export(ShardSet shards, ShardExport.Limits limits) {
    return on(
        shards.next(0),
        index -> index.store().export(index.inward(shards), limits).thenApply(index::outward));
  }

  @Override
  public ShardImport receive(ShardSet shards) {
    CollectionIndex index = open.find(shards.next(0));
    return index == null
        ? new RefusedImport(shards.next(0))
        : index.store().receive(index.inward(shards));
  }

  @Override
  public long rewriteHeapBytes() {
    return open.all().stream().mapToLong(index -> index.store().rewriteHeapBytes()).min().orElse(0);
  }

  /** The stores take turns, as they would on their one thread. */
  @Override
  public CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    return erasures.erase(shards, spareNanos);
  }

  /** Only one store rewrites at a time, but all of them flush. */
  @Override
  public long erasureBytes() {
    return sum(SegmentStore::bufferedBytes)
        + open.all().stream()
            .map(CollectionIndex::store)
            .mapToLong(store -> store.erasureBytes() - store.bufferedBytes())
            .max()
            .orElse(0);
  }

  @Override
  public double memoryFill() {
    return Math.max(
        open.all().stream().mapToDouble(index -> index.store().memoryFill()).sum(),
        (double) restingBytes() / mostRestingBytes);
  }

  /** The heap that the stores take when nothing is under way. Any thread may call it. */
  public long restingBytes() {
    return sum(SegmentStore::restingBytes);
  }

  /** Stops as a crash would: what was applied since the last commits is left to the log. */
  @Override
  public void close() {
    open.close();
  }

  private CompletableFuture<Void> apply(
      List<Change> changes, BiFunction<SegmentStore, List<Change>, CompletableFuture<Void>> apply) {
    return routed(
        changes,
        change -> change.key().shard(),
        parts -> {
          var applied = new ArrayList<CompletableFuture<Void>>();
          parts.forEach(
              (index, own) ->
                  applied.add(
                      prepare(index.store(), own)
                          .thenCompose(_ -> apply.apply(index.store(), index.inwardChanges(own)))));
          return allOf(applied);
        });
  }

  /** A put only counts the fields that index it, and the controllers may lose their record. */
  private CompletableFuture<Void> prepare(SegmentStore target, List<Change> changes) {
    return changes.stream().noneMatch(change -> change.action() == Action.PUT)
        ? completedFuture(null)
        : target.saveMapping();
  }

  /** Reads the next run of one collection's keys, unless enough has been found. */
  private CompletableFuture<List<Change>> readOn(
      List<Key> keys, long enoughBytes, List<Change> found) {
    int from = found.size();
    if (from == keys.size() || enoughBytes <= 0) {
      return completedFuture(found);
    }
    return on(
        keys.get(from).shard(),
        index -> {
          List<Key> run =
              keys.stream()
                  .skip(from)
                  .takeWhile(key -> index.shards().contains(key.shard()))
                  .toList();
          return index
              .store()
              .read(index.inwardKeys(run), enoughBytes)
              .thenCompose(
                  changes -> {
                    found.addAll(index.outwardChanges(changes));
                    return readOn(
                        keys,
                        enoughBytes
                            - changes.stream().mapToLong(change -> change.body().length).sum(),
                        found);
                  });
        });
  }

  private CompletableFuture<List<Head>> page(
      int shard, BiFunction<SegmentStore, Integer, CompletableFuture<List<Head>>> list) {
    return on(
        shard,
        index -> list.apply(index.store(), index.inward(shard)).thenApply(index::outwardHeads));
  }

  private <T> CompletableFuture<T> on(
      int shard, Function<CollectionIndex, CompletableFuture<T>> call) {
    CollectionIndex index = open.find(shard);
    return index == null ? failedFuture(new NotHeldException(shard)) : call.apply(index);
  }

  private CompletableFuture<Void> onEach(
      ShardSet shards, BiFunction<SegmentStore, ShardSet, CompletableFuture<Void>> call) {
    return allOf(
        open.withAnyOf(shards).stream()
            .map(index -> call.apply(index.store(), index.inward(shards)))
            .toList());
  }

  /** Sorts the items by their collections. */
  private <T, R> CompletableFuture<R> routed(
      List<T> items,
      ToIntFunction<T> shardOf,
      Function<Map<CollectionIndex, List<T>>, CompletableFuture<R>> call) {
    var parts = new IdentityHashMap<CollectionIndex, List<T>>(2);
    for (T item : items) {
      CollectionIndex index = open.find(shardOf.applyAsInt(item));
      if (index == null) {
        return failedFuture(new NotHeldException(shardOf.applyAsInt(item)));
      }
      parts.computeIfAbsent(index, _ -> new ArrayList<>()).add(item);
    }
    return call.apply(parts);
  }

  private long sum(ToLongFunction<SegmentStore> amount) {
    long sum = 0;
    for (CollectionIndex index : open.all()) {
      sum += amount.applyAsLong(index.store());
    }
    return sum;
  }

  private static CompletableFuture<Void> allOf(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Of a shard whose collection has gone since its move began. */
  private record RefusedImport(int shard) implements ShardImport {
    @Override
    public CompletableFuture<Void> write(byte[] piece) {
      return finish();
    }

    @Override
    public CompletableFuture<Void> finish() {
      return failedFuture(new NotHeldException(shard));
    }

    @Override
    public void abort() {}
  }
}
