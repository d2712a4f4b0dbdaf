package quillstone.engine;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.ShardIndex;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.search.SearchThreads;
import quillstone.search.SnapshotSearcher;
import quillstone.store.SegmentStore;
import quillstone.store.StoreSettings;
import quillstone.store.disk.IndexFolder;
import quillstone.store.upkeep.StoreCommons;
import quillstone.store.upkeep.Workers;

/** The collections that a node has a store for. They share its threads. Thread-safe. */
final class OpenCollections implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenCollections.class);

  /** The indexes at one moment. */
  private record Listed(List<CollectionIndex> all, ShardIndex byShard) {
    Listed(List<CollectionIndex> all) {
      this(all, new ShardIndex(all, CollectionIndex::shards));
    }
  }

  private final CollectionFolders folders;
  private final IOSupplier<Space> device;
  private final Supplier<CollectionCatalog> catalogs;
  private final DiskGate gate;
  private final StoreSettings settings;
  private final MeterRegistry meters;
  private final StoreCommons commons;
  private final SearchThreads searchThreads;

  /** Makes every change to the list, once the node has started. */
  private final Workers opener = new Workers("index-open", 1);

  /** By their first shards, the shards of the deleted collections whose folders are still there. */
  private final Map<Integer, ShardSet> unremoved = new ConcurrentHashMap<>();

  private final List<Path> unknown = new CopyOnWriteArrayList<>();
  private volatile Listed listed = new Listed(List.of());
  private volatile @Nullable CollectionCatalog followed;
  private volatile ShardSet contradicted = ShardSet.EMPTY;
  private volatile Consumer<ShardSet> onLoss = _ -> {};

  OpenCollections(
      Path root,
      Supplier<CollectionCatalog> catalogs,
      DiskGate gate,
      IndexSettings settings,
      MeterRegistry meters)
      throws IOException {
    this.folders = new CollectionFolders(root);
    this.device = IndexFolder.deviceOf(root);
    this.catalogs = catalogs;
    this.gate = gate;
    this.settings = settings.store();
    this.meters = meters;
    commons = new StoreCommons(settings.store().bufferBytes());
    searchThreads =
        new SearchThreads(
            settings.searchThreads(), settings.costlySearchCores(), settings.heapBytes(), meters);
  }

  /**
   * Opens what the folders have, and removes what has been deleted meanwhile.
   *
   * @param expected a collection with any of these is opened even if its folder is lost, since the
   *     log may have its latest writes
   */
  void load(ShardSet expected) throws IOException {
    CollectionCatalog catalog = catalogs.get();
    var present = new TreeSet<>(folders.list());
    present.add(0);
    for (int first : present) {
      if (catalog.dropped().contains(first)) {
        // Nothing says any more where its shards ended.
        unremoved.put(first, ShardSet.range(first, catalog.dropped().nextAbsent(first)));
        removeFolder(first);
      } else if (catalog.ownerOf(first) == null) {
        unknown.add(folders.of(first));
      }
    }
    for (CollectionEntry entry : catalog.entries()) {
      if (present.contains(entry.id()) || entry.shards().intersects(expected)) {
        open(entry.spec());
      }
    }
  }

  List<CollectionIndex> all() {
    return listed.all;
  }

  List<CollectionIndex> withAnyOf(ShardSet shards) {
    return all().stream().filter(index -> index.shards().intersects(shards)).toList();
  }

  /** The stores' {@link SegmentStore#traces}, and whatever a folder without a store may have. */
  ShardSet traces() {
    // In this order, since a store that is closed passes from the first to the second.
    ShardSet ofStores = ShardSet.unionOf(all(), index -> index.outward(index.store().traces()));
    return unknown.isEmpty()
        ? unremoved.values().stream().reduce(ofStores, ShardSet::union)
        : ShardSet.ALL;
  }

  /** The index has every field that this node has heard of. */
  @SuppressWarnings("ReferenceEquality") // It is the same instance until it changes.
  @Nullable CollectionIndex find(int shard) {
    if (catalogs.get() != followed) {
      followCatalog();
    }
    Listed now = listed;
    int place = now.byShard.placeOf(shard);
    return place < 0 ? null : now.all.get(place);
  }

  /** The shards whose stores have other fields than the controllers say, as of the last lookup. */
  ShardSet contradicted() {
    return contradicted;
  }

  List<CollectionEntry> withLostFields() {
    var found = new ArrayList<CollectionEntry>();
    for (CollectionIndex index : all()) {
      // In this order, or it might have just taken on a later catalog's.
      Mapping own = index.store().mapping();
      CollectionEntry entry = catalogs.get().ownerOf(index.spec().firstShard());
      if (entry != null
          && own.added().size() > entry.spec().mapping().added().size()
          && own.continues(entry.spec().mapping())) {
        found.add(entry.with(own));
      }
    }
    return found;
  }

  int searchThreads() {
    return searchThreads.count();
  }

  void onLoss(Consumer<ShardSet> listener) {
    onLoss = listener;
  }

  /** Completes once each of the shards has a store, unless its collection is gone. */
  CompletableFuture<Void> openFor(ShardSet shards) {
    return opener.run(
        () -> {
          followCatalog();
          for (CollectionEntry entry : catalogs.get().entries()) {
            if (entry.shards().intersects(shards) && find(entry.id()) == null) {
              open(entry.spec());
            }
          }
        });
  }

  /** Whether its collection is gone, and its store has let go of every shard. */
  boolean isSpent(CollectionIndex index) {
    return catalogs.get().dropped().intersects(index.shards())
        && index.store().shards().union(index.store().incomplete()).isEmpty();
  }

  /** Closes a spent store, once an erasure has waited for the last readers of its files. */
  CompletableFuture<Void> remove(CollectionIndex index) {
    return opener.run(
        () -> {
          if (all().contains(index)) {
            unremoved.put(index.spec().firstShard(), index.shards());
            listed = new Listed(all().stream().filter(other -> !other.equals(index)).toList());
            index.store().close();
          }
        });
  }

  /** Removes the folders of closed stores, and gives those of the shards that still have one. */
  CompletableFuture<ShardSet> removeFolders(ShardSet shards) {
    return opener.call(
        () -> {
          unremoved.keySet().forEach(this::removeFolder);
          return ShardSet.unionOf(List.copyOf(unremoved.values()), shards::intersect);
        });
  }

  /** Whether a folder of an unknown index is still there. It may have any lineage's text. */
  boolean hasUnknownFolder() {
    return unknownFolders().findAny().isPresent();
  }

  private Stream<Path> unknownFolders() {
    return unknown.stream().filter(folder -> !Files.notExists(folder));
  }

  List<HealthProblem> problems() {
    var problems = new ArrayList<HealthProblem>();
    for (CollectionIndex index : all()) {
      String subject = index.spec().firstShard() == 0 ? "" : "in [" + index.spec().name() + "], ";
      if (contradicted.intersects(index.shards())) {
        problems.add(
            HealthProblem.red(
                subject
                    + "the controllers have lost fields of the mapping, as after `accept-loss`, so no search is answered: back the index up, and restore it with --mapping"));
      }
      index
          .store()
          .problems()
          .forEach(
              problem ->
                  problems.add(
                      new HealthProblem(problem.severity(), subject + problem.description())));
    }
    unknownFolders()
        .map(
            folder ->
                HealthProblem.yellow(
                    folder
                        + " is of an index that the controllers do not know, as after `accept-loss`. No takedown reaches it, so this node completes no erasure and receipts wait. It may have the only copy of documents and takedowns: keep it, outside the data folder, and see docs/operations/overrides.md"))
        .forEach(problems::add);
    return problems;
  }

  @Override
  public void close() {
    opener.close();
    searchThreads.close();
    all().forEach(index -> index.store().close());
    commons.close();
  }

  private void removeFolder(int firstShard) {
    try {
      folders.remove(firstShard);
      unremoved.remove(firstShard);
      LOG.info("Removed the files of a deleted index from {}", folders.of(firstShard));
    } catch (IOException e) {
      LOG.warn("Could not remove a deleted index, and will try again: {}", e.toString());
    }
  }

  private void open(CollectionSpec spec) throws IOException {
    CollectionSpec own = spec.startingAt(0);
    SegmentStore store =
        commons.open(
            () ->
                new SegmentStore(
                    folders.of(spec.firstShard()), device, own, gate, settings, meters));
    var index =
        new CollectionIndex(
            spec, spec.shards(), store, new SnapshotSearcher(own, store, searchThreads));
    store.onLoss(lost -> onLoss.accept(index.outward(lost)));
    add(index);
  }

  private synchronized void add(CollectionIndex index) {
    followed = null;
    listed = new Listed(Stream.concat(all().stream(), Stream.of(index)).toList());
  }

  private synchronized void followCatalog() {
    CollectionCatalog last = followed;
    CollectionCatalog catalog = catalogs.get();
    for (CollectionIndex index : all()) {
      CollectionEntry entry = catalog.ownerOf(index.spec().firstShard());
      if (entry != null && (last == null || !entry.equals(last.ownerOf(entry.id())))) {
        index.extend(entry.spec().mapping());
        contradicted =
            index.contradicts(entry.spec().mapping())
                ? contradicted().union(index.shards())
                : contradicted().minus(index.shards());
      }
    }
    followed = catalog;
  }
}
