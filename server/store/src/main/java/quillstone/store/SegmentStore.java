package quillstone.store;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Lease;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.model.store.ShardStore;
import quillstone.model.store.StoreSize;
import quillstone.store.copy.ShardExporter;
import quillstone.store.copy.ShardImporter;
import quillstone.store.disk.Bodies;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionKey;
import quillstone.store.legacy.LegacyMigration;
import quillstone.store.legacy.UnindexedFile;
import quillstone.store.state.BufferBudget;
import quillstone.store.state.BufferLimits;
import quillstone.store.state.Catalog;
import quillstone.store.state.FieldsUnknownException;
import quillstone.store.state.IndexSnapshot;
import quillstone.store.state.IndexState;
import quillstone.store.state.NotHeldException;
import quillstone.store.state.Preparer;
import quillstone.store.state.SegmentBuilder;
import quillstone.store.state.Unindexed;
import quillstone.store.upkeep.CatalogLoader;
import quillstone.store.upkeep.Pace;
import quillstone.store.upkeep.StoreCommons;
import quillstone.store.upkeep.Upkeep;
import quillstone.store.upkeep.Workers;

/** The shards in one folder. Each call moves off the caller's thread, and reads pass writes. */
public final class SegmentStore implements ShardStore, SnapshotSource, AutoCloseable {
  private static final int READ_THREADS = 2;
  private static final Duration REMOVAL_PAUSE = Duration.ofSeconds(5);

  private final StoreSettings settings;
  private final SegmentFiles files;
  private final ShardSet foundAtStart;
  private final BufferBudget buffers;
  private final IndexState state;
  private final Pace pace;
  private final Upkeep upkeep;
  private final Unindexed unindexed = new Unindexed();
  private final Preparer preparer;
  private final ChangeApplier applier;
  private final Salvager salvager;
  private final StoreFeed feed;
  private volatile Runnable afterErasure = () -> {};
  private final Workers janitor = new Workers("index-remove", 1);
  private final Workers readers = new Workers("index-read", READ_THREADS);

  /** A page of a listing must not hold up the lookups that writes wait for. */
  private final Workers lister = new Workers("index-list", 1);

  private final ShardImporter.Threads imports;

  /** Why the last checkpoint failed, if it did. The log asks again until one succeeds. */
  private volatile @Nullable String checkpointFailure;

  /**
   * Opens the folder as its last commit left it, or creates it. A folder of an earlier release is
   * migrated first.
   *
   * @param device tells how full the folder's disk is
   */
  public SegmentStore(
      Path path,
      IOSupplier<Space> device,
      CollectionSpec collection,
      DiskGate gate,
      StoreSettings settings,
      MeterRegistry meters)
      throws IOException {
    Bodies.load();

    this.settings = settings;
    var folder = new IndexFolder(path, Pace.restingAt(gate), device);
    files = new SegmentFiles(folder, collection.mapping(), settings.pool(), janitor);
    pace = new Pace(settings.upkeepShare(), settings.threadsBesideSearches());
    buffers = StoreCommons.bufferBudget(settings.bufferBytes());
    CatalogLoader.Loaded loaded;
    try {
      preparer = new Preparer(files::mapping, unindexed, buffers);
      LegacyMigration.run(collection, files, preparer, settings);
      var limits = new BufferLimits(buffers, settings.flushThreads(), pace::isSearched);
      loaded =
          new CatalogLoader(collection, files, settings.badSectorAge(), settings.applyThreads())
              .load();
      foundAtStart = files.shardsInFolder(collection.shards());
      unindexed.restore(loaded.unindexed(), loaded.catalog());
      state =
          new IndexState(
              collection.with(files.mapping()), loaded.catalog(), loaded.totals(), limits);
    } catch (IOException | RuntimeException e) {
      janitor.close();
      files.close();
      throw e;
    }
    janitor.repeat(REMOVAL_PAUSE, files::retryRemovals);
    upkeep =
        Upkeep.start(
            collection,
            state,
            files,
            loaded.damaged(),
            loaded.unaccounted(),
            unindexed,
            pace,
            settings,
            meters);
    feed = new StoreFeed(state, settings.pool(), pace);
    applier = new ChangeApplier(state, preparer, pace, settings);
    salvager = new Salvager(state, files, applier, upkeep.committer(), settings.badSectorAge());
    janitor.repeat(Unindexed.REVIEW_PAUSE, () -> unindexed.review(state));
    janitor.start(
        () -> {
          if (folder.list().contains(UnindexedFile.NAME)) {
            var _ =
                checkpoint().thenRun(() -> janitor.start(() -> folder.delete(UnindexedFile.NAME)));
          }
        });
    imports = ShardImporter.Threads.start(settings.applyThreads());
  }

  @Override
  public Snapshot pin() {
    pace.noteSearch();
    return state.pin();
  }

  @Override
  public ShardSet unsearchable() {
    return unindexed.shards();
  }

  @Override
  public void countSearches(int rankings, int lookUps) {
    pace.countSearches(rankings, lookUps);
  }

  @Override
  public IndexFollower.Feed feed() {
    return feed;
  }

  @Override
  public void suspect(ShardSet shards) {
    upkeep.scrubber().suspect(shards);
  }

  @Override
  public Lease lease() {
    return files.pool().lease();
  }

  @Override
  public ShardSet shards() {
    return state.peek().whole();
  }

  @Override
  public ShardSet incomplete() {
    return state.peek().incomplete();
  }

  @Override
  public ShardSet withDamagedFiles() {
    return salvager.withDamagedFiles();
  }

  @Override
  public ShardSet undiminished() {
    return salvager.undiminished();
  }

  @Override
  public void noteOverridden(ShardSet shards) {
    salvager.noteOverridden(shards);
  }

  @Override
  public void noteCopysets(List<ShardSet> groups) {
    upkeep.merger().noteCopysets(groups);
  }

  @Override
  public void noteRecovered(ShardSet shards) {
    salvager.noteRecovered(shards);
  }

  @Override
  public void onLoss(Consumer<ShardSet> listener) {
    upkeep.committer().onLoss(listener);
  }

  @Override
  public CompletableFuture<Void> create(ShardSet shards) {
    return watched(salvager.create(shards), () -> shards);
  }

  @Override
  public CompletableFuture<Void> drop(ShardSet shards) {
    return upkeep.committer().drop(shards);
  }

  @Override
  public CompletableFuture<Void> apply(List<Change> changes) {
    return watched(applier.apply(changes), () -> shardsOf(changes));
  }

  @Override
  public CompletableFuture<Void> applyInBulk(List<Change> changes) {
    return watched(applier.applyInBulk(changes), () -> shardsOf(changes));
  }

  @Override
  public CompletableFuture<List<Head>> heads(List<Key> keys) {
    return reading(
        readers,
        () -> ShardSet.of(keys, Key::shard),
        catalog -> {
          var heads = new ArrayList<Head>(keys.size());
          for (Key key : keys) {
            Catalog.Located held = catalog.locate(VersionKey.of(key));
            heads.add(
                held == null
                    ? Head.absent(key)
                    : new Head(key, held.stored().version(), held.stored().isDocument()));
          }
          return heads;
        });
  }

  @Override
  public CompletableFuture<List<Change>> read(List<Key> keys, long enoughBytes) {
    return reading(
        readers,
        () -> ShardSet.of(keys, Key::shard),
        catalog -> {
          var changes = new ArrayList<Change>();
          for (long bytes = 0; changes.size() < keys.size() && bytes < enoughBytes; ) {
            Key key = keys.get(changes.size());
            Catalog.Located held = catalog.locate(VersionKey.of(key));
            changes.add(
                held == null
                    ? Change.absent(key)
                    : new Change(key, held.stored().version(), held.stored().body()));
            bytes += changes.getLast().body().length;
          }
          return changes;
        });
  }

  @Override
  public CompletableFuture<List<Head>> scan(int shard, String afterId, int limit) {
    return page(Listing.ALL, new Key(shard, afterId), limit);
  }

  @Override
  public CompletableFuture<List<Head>> takedowns(int shard, String afterId, int limit) {
    return page(Listing.TAKEDOWNS, new Key(shard, afterId), limit);
  }

  @Override
  public CompletableFuture<List<Head>> openTakedowns(int shard, String afterId, int limit) {
    return page(Listing.OPEN_TAKEDOWNS, new Key(shard, afterId), limit);
  }

  @Override
  public CompletableFuture<Void> checkpoint() {
    return upkeep
        .committer()
        .checkpoint()
        .whenComplete(
            (_, failure) ->
                checkpointFailure = failure == null ? null : RedactedFailure.describe(failure));
  }

  @Override
  public CompletableFuture<ShardExport> export(ShardSet shards, ShardExport.Limits limits) {
    return reading(
        lister,
        () -> shards,
        catalog -> new ShardExporter(catalog, shards, unindexed.shards(), limits, files, upkeep));
  }

  @Override
  public long rewriteHeapBytes() {
    return settings.mergeBytes();
  }

  @Override
  public ShardImport receive(ShardSet shards) {
    // Several peers may send shards at once.
    var builder = new SegmentBuilder(files, settings.bufferBytes() / 8, buffers.importedBytes());
    return new ShardImporter(shards, preparer, files, builder, upkeep.committer(), imports);
  }

  @Override
  public CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    return watched(
        imports
            .settled()
            .thenCompose(_ -> upkeep.eraser().erase(shards, spareNanos))
            .thenCombine(feed.forgetDead(), (left, _) -> left)
            .whenComplete((_, _) -> afterErasure.run()),
        () -> shards);
  }

  @Override
  public ShardSet traces() {
    return foundAtStart.union(shards()).union(incomplete());
  }

  @Override
  public void afterErasure(Runnable action) {
    afterErasure = action;
  }

  @Override
  public long erasureBytes() {
    return upkeep.eraser().neededBytes();
  }

  /** The latest that it has been given, or has found in its folder. */
  public Mapping mapping() {
    return files.mapping();
  }

  /** Takes on a mapping, if that continues its own. It never blocks. One thread calls at a time. */
  public void extend(Mapping later) {
    if (later.continues(mapping())) {
      // Buffers must have room for a field before any document is analyzed with it.
      state.extend(later);
      files.extend(later);
    }
  }

  /** Completes once the folder has the fields that it has taken on. */
  public CompletableFuture<Void> saveMapping() {
    return upkeep.committer().saveMapping();
  }

  @Override
  public double memoryFill() {
    return PoolStatus.fillOf(settings.pool(), state.peek().files());
  }

  /** The heap of its segments and its fields' totals, which no flush gives back. */
  public long restingBytes() {
    return state.totalsBytes() + files.heapBytes();
  }

  public long bufferedBytes() {
    return state.bufferedBytes();
  }

  /** Any thread may call it. */
  public StoreSize size() {
    List<SegmentFile> written = List.copyOf(files.all());
    try (Snapshot snapshot = state.pin()) {
      return new StoreSize(
          snapshot.views().stream().mapToLong(view -> view.liveCount()).sum(),
          snapshot.views().stream().mapToLong(view -> view.deletions().count()).sum(),
          written.size(),
          written.stream().mapToLong(SegmentFile::bytes).sum());
    }
  }

  /** Has the meters show the sizes of a node's stores, which the function adds up. */
  public static void registerGauges(
      MeterRegistry meters, ToLongFunction<ToLongFunction<SegmentStore>> sum) {
    Map.<String, ToLongFunction<SegmentStore>>of(
            "recent.bytes",
            SegmentStore::bufferedBytes,
            "segments",
            store -> store.files.all().size(),
            "documents",
            store -> store.size().documents(),
            "disk.bytes",
            store -> store.files.all().stream().mapToLong(SegmentFile::bytes).sum())
        .forEach(
            (name, size) ->
                Gauge.builder("quillstone.index." + name, () -> sum.applyAsLong(size))
                    .register(meters));
  }

  /** What an operator should know of the index. Any thread may call it. */
  public List<HealthProblem> problems() {
    List<String> unreadable = upkeep.inspector().unreadable();
    var problems = new ArrayList<>(unindexed.problems());
    problems.addAll(preparer.problems());
    if (!unreadable.isEmpty()) {
      problems.add(
          HealthProblem.yellow(
              "the disk fails to read %d of the index's files, such as %s"
                  .formatted(unreadable.size(), unreadable.getFirst())));
    }
    Optional.ofNullable(checkpointFailure)
        .or(upkeep.merger()::lastingFailure)
        .map(cause -> HealthProblem.yellow("the index fails to write its files: " + cause))
        .ifPresent(problems::add);
    problems.addAll(salvager.problems());

    return problems;
  }

  /** How late merges are, for old text or for searches, from 0 to 1. It never blocks. */
  public double haste() {
    return upkeep.merger().haste();
  }

  /** Merges now what the node would merge once writes had slowed. */
  public CompletableFuture<Void> tidy() {
    return upkeep.merger().tidy();
  }

  /** Stops as a crash would: what was applied since the last commit is left to the log. */
  @Override
  public void close() {
    state.close();
    files.folder().close();
    feed.close();
    salvager.close();
    applier.close();
    readers.close();
    lister.close();
    imports.close();
    upkeep.close();
    janitor.close();
    files.close();
  }

  private static ShardSet shardsOf(List<Change> changes) {
    return ShardSet.of(changes, change -> change.key().shard());
  }

  private CompletableFuture<List<Head>> page(Listing listing, Key after, int limit) {
    return reading(
        lister,
        () -> ShardSet.of(after.shard()),
        catalog ->
            catalog.cursor(listing, VersionKey.of(after).successor()).take(limit).stream()
                .map(StoredVersion::head)
                .toList());
  }

  private <T> CompletableFuture<T> reading(
      Workers threads, Supplier<ShardSet> shards, Function<Catalog, T> reading) {
    return watched(
        threads.call(
            () -> {
              try (IndexSnapshot snapshot = state.pin()) {
                ShardSet incomplete = snapshot.catalog().incomplete();
                if (!incomplete.isEmpty() && incomplete.intersects(shards.get())) {
                  throw new NotHeldException(incomplete.intersect(shards.get()).next(0));
                }
                return reading.apply(snapshot.catalog());
              }
            }),
        shards);
  }

  /** A failure that has no plain cause may come from a damaged file. */
  private <T> CompletableFuture<T> watched(CompletableFuture<T> call, Supplier<ShardSet> shards) {
    return call.whenComplete(
        (_, failure) -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          if (cause != null
              && !(cause instanceof NotHeldException
                  || cause instanceof FieldsUnknownException
                  || cause instanceof IOException)) {
            suspect(shards.get());
          }
        });
  }
}
