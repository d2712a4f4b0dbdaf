package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.store.ShardStore;
import quillstone.store.StoreSettings;
import quillstone.testkit.search.BruteForce;

/** An index in a folder, with calls that wait for their results. It uses a {@link ChurningPool}. */
final class TestIndex implements Closeable {
  static final long ROOMY = 64 << 20;

  final CollectionSpec collection;
  final ShardSet all;
  final Path folder;
  private final DiskGate gate;
  private final IndexSettings settings;
  MeterRegistry meters;
  NodeIndex node;

  /** What the index is told of its disk. */
  volatile Space space = new Space(1L << 40, 1L << 40);

  TestIndex(Path folder, CollectionSpec collection, long recentBytes) throws IOException {
    this(folder, collection, settings(8, recentBytes), DiskGate.OPEN);
  }

  /** Opens the folder, and creates every shard of the archive. */
  TestIndex(Path folder, CollectionSpec collection, IndexSettings settings, DiskGate gate)
      throws IOException {
    this.folder = folder;
    this.collection = collection;
    this.all = ShardSet.range(0, collection.shardCount());
    this.settings = settings;
    this.gate = gate;
    open();
    await(store().create(all));
  }

  static IndexSettings settings(int searchThreads, long recentBytes) {
    return settings(searchThreads, recentBytes, Duration.ofDays(1));
  }

  static IndexSettings settings(int searchThreads, long recentBytes, Duration deadTextAge) {
    var store = new StoreSettings(2, 2, 1, 0.8, 2 * recentBytes, ROOMY, deadTextAge);
    return in(ChurningPool.SHARED, new IndexSettings(searchThreads, searchThreads / 4.0, store));
  }

  static IndexSettings in(BlockPool pool, IndexSettings settings) {
    return new IndexSettings(
        settings.searchThreads(), settings.costlySearchCores(), settings.store().withPool(pool));
  }

  static <T> T await(CompletableFuture<T> future) {
    return future.orTimeout(2, TimeUnit.MINUTES).join();
  }

  ShardStore store() {
    return node.store();
  }

  void apply(List<Change> changes) {
    await(store().apply(changes));
  }

  void checkpoint() {
    await(store().checkpoint());
  }

  void open() throws IOException {
    meters = new SimpleMeterRegistry();
    node = new NodeIndex(folder, () -> space, collection, gate, settings, meters);
  }

  void restart() throws IOException {
    close();
    open();
  }

  TestJob start(Task task, ShardSet shards) {
    var job = new TestJob(task, shards);
    node.searcher().search(List.of(job));
    return job;
  }

  Finding run(Task task, ShardSet shards) {
    TestJob job = start(task, shards);
    Finding finding = await(job.finding);
    assertThat(job.declined()).as("declined shards").isEqualTo(ShardSet.EMPTY);
    return finding;
  }

  /** The task that finds the statistics which the query needs. */
  Task.Measure measureOf(Query query) {
    Statistics ofNothing = new BruteForce(collection.mapping()).statistics(query, List.of());
    return new Task.Measure(List.copyOf(ofNothing.documentFrequencies().keySet()));
  }

  Finding.Ranked search(Search search) {
    return (Finding.Ranked) run(new Task.Rank(search, Statistics.NONE, 0), all);
  }

  List<String> ids(Query query) {
    return search(Search.top(query, 10_000, Fetch.NOTHING)).hits().stream().map(Hit::id).toList();
  }

  /** Every head of the shard, read in pages. */
  List<Head> scan(int shard, int page) {
    var heads = new ArrayList<Head>();
    while (heads.addAll(
        await(store().scan(shard, heads.isEmpty() ? "" : heads.getLast().key().id(), page)))) {}
    return heads;
  }

  /** Gives each shard segments of its own, as long as no merge joins them. */
  void checkpointApart(List<Change> changes) {
    for (int shard : all) {
      apply(changes.stream().filter(change -> change.key().shard() == shard).toList());
      checkpoint();
    }
  }

  double mergedVersions() {
    return meters.counter("quillstone.index.merged.rows").count();
  }

  /** Oldest first. */
  List<Path> segmentFiles() throws IOException {
    try (var files = Files.list(folder)) {
      return files
          .filter(file -> file.toString().endsWith(".segment"))
          .sorted(
              Comparator.comparingInt((Path file) -> file.toString().length())
                  .thenComparing(Comparator.naturalOrder()))
          .toList();
    }
  }

  @Override
  public void close() throws IOException {
    node.close();
  }
}
