package quillstone.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.SegmentStore;
import quillstone.store.StoreSettings;

/** A store with no peer, used as replication uses it: behind a log, and again after a failure. */
final class LoneNode implements AutoCloseable {
  static final Duration BAD_SECTOR_AGE = Duration.ofMillis(300);

  private static final StoreSettings SETTINGS =
      new StoreSettings(
          1,
          1,
          1,
          1,
          64 << 20,
          64 << 20,
          Duration.ofDays(1),
          BAD_SECTOR_AGE,
          BlockPool.ofProcess());
  private static final int MAX_TRIES = 100;

  final List<Change> acknowledged = new CopyOnWriteArrayList<>();

  /** How many of those a checkpoint has covered. The log has the rest. */
  final AtomicInteger trimmed = new AtomicInteger();

  private final Path folder;
  private final CollectionSpec collection;
  SegmentStore store;

  LoneNode(Path folder, CollectionSpec collection) {
    this.folder = folder;
    this.collection = collection;
  }

  static SegmentStore open(Path folder, CollectionSpec collection) throws IOException {
    var roomy = new Space(1L << 40, 1L << 40);
    return new SegmentStore(
        folder, () -> roomy, collection, DiskGate.OPEN, SETTINGS, new SimpleMeterRegistry());
  }

  /** Each id's last change. */
  static List<Change> latestOf(List<Change> changes) {
    Map<Key, Change> latest = new HashMap<>();
    changes.forEach(change -> latest.put(change.key(), change));
    return List.copyOf(latest.values());
  }

  static List<Change> contentsOf(SegmentStore store) {
    var all = new ArrayList<Change>();
    for (int shard : store.shards()) {
      List<Key> keys = await(store.scan(shard, "", 100_000)).stream().map(Head::key).toList();
      all.addAll(await(store.read(keys, Long.MAX_VALUE)));
    }
    return all;
  }

  static void assertHolds(SegmentStore store, List<Change> changes) {
    assertThat(describe(contentsOf(store))).isEqualTo(describe(latestOf(changes)));
  }

  /** In a form that compares bodies by their bytes. */
  static List<String> describe(List<Change> changes) {
    return changes.stream()
        .map(change -> change.head() + new String(change.body(), ISO_8859_1))
        .sorted()
        .toList();
  }

  static <T> T untilDone(Callable<T> step) {
    for (int tries = 1; ; tries++) {
      try {
        return step.call();
      } catch (Exception e) {
        if (tries == MAX_TRIES) {
          throw new UncheckedIOException(new IOException("it never recovered", e));
        }
      }
    }
  }

  void create() {
    store = untilDone(() -> open(folder, collection));
    untilDone(() -> await(store.create(collection.shards())));
  }

  void write(List<Change> changes) {
    untilDone(() -> await(store.apply(changes)));
    acknowledged.addAll(changes);
  }

  void checkpoint() {
    untilDone(() -> await(store.checkpoint()));
    trimmed.set(acknowledged.size());
  }

  /** Returns once a pass has said that it left nothing. */
  void erase() {
    untilDone(
        () -> {
          ShardSet left = await(store.erase(collection.shards(), 0));
          if (!left.isEmpty()) {
            throw new IOException("shards " + left + " are not erased");
          }
          return left;
        });
  }

  void restart() {
    store.close();
    store = untilDone(() -> open(folder, collection));
    assertThat(store.shards()).isEqualTo(collection.shards());
    untilDone(() -> await(store.apply(acknowledged.subList(trimmed.get(), acknowledged.size()))));
  }

  @Override
  public void close() {
    store.close();
  }
}
