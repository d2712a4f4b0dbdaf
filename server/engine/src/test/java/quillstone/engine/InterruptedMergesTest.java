package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.store.StoreSettings;
import quillstone.store.disk.DecodedFiles;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.Findings;
import quillstone.testkit.search.RandomCorpus;
import quillstone.testkit.search.RandomQueries;

/**
 * A large segment takes in small ones, for searches' sake or for an erasure's. Each such merge is
 * stopped at a random write, and the store meanwhile takes changes, fills its disk, erases, loses
 * its power or restarts.
 */
class InterruptedMergesTest {
  private static final int ROUNDS = 12;
  private static final int SHARDS = 6;
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("a", SHARDS, RandomCorpus.RICH_MAPPING);

  @TempDir Path root;
  private final BruteForce bruteForce = new BruteForce(COLLECTION.mapping());
  private final FaultyDisk disk = new FaultyDisk();
  private final StallingGate stall = new StallingGate();
  private final AtomicInteger writesUntilStall = new AtomicInteger();

  /** What no checkpoint has covered. */
  private final List<Change> log = new ArrayList<>();

  /** By id, which is also their one word. */
  private final Map<String, Change> secrets = new HashMap<>();

  private Random random;
  private RandomCorpus corpus;
  private RandomQueries queries;
  private IndexSettings settings;
  private TestIndex index;
  private int takenDown;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersStayRightAndErasedTextStaysGone(int seed) throws IOException {
    random = new Random(seed);
    corpus = new RandomCorpus(random, COLLECTION.mapping(), SHARDS);
    queries = new RandomQueries(random, corpus);
    // With the smaller heap for merges, the documents need several segments.
    long mergeBytes = seed % 2 == 0 ? TestIndex.ROOMY : 300 << 10;
    var store = new StoreSettings(2, 2, 1, 1, TestIndex.ROOMY, mergeBytes, Duration.ofDays(1));
    settings = TestIndex.in(ChurningPool.SHARED, new IndexSettings(2, 1, store));
    Path folder = Files.createDirectory(root.resolve("index"));
    try (var opened = new TestIndex(disk.mount(folder), COLLECTION, settings, this::pass)) {
      index = opened;
      for (int i = 0; i < 2 * ROUNDS; i++) {
        write(corpus.add(80));
        write(List.of(secret(i, false)));
        if (i % 4 == 3) {
          checkpoint();
        }
      }
      await(index.node.tidy());
      int stalls = 0;
      for (int round = 0; round < ROUNDS; round++) {
        stalls += interruptAMerge(root.resolve("cut" + round)) ? 1 : 0;
        check(index);
        if (random.nextInt(3) == 0) {
          checkErasure(folder, root.resolve("erased" + round));
        }
      }
      assertThat(stalls).as("merges that were interrupted").isGreaterThan(ROUNDS / 3);
    }
  }

  private boolean interruptAMerge(Path cut) throws IOException {
    int sets = 1 + random.nextInt(3);
    index
        .store()
        .noteCopysets(
            IntStream.range(0, sets)
                .mapToObj(set -> index.all.filter(shard -> shard % sets == set))
                .toList());
    change();
    checkpoint();
    CompletableFuture<Void> stalled = stall.stall();
    writesUntilStall.set(random.nextInt(8));
    CompletableFuture<?> merged = random.nextBoolean() ? erase() : earnAMerge(stalled);
    await(CompletableFuture.anyOf(stalled, merged));
    boolean interrupted = stalled.isDone();
    Space roomy = index.space;
    try {
      change();
      switch (random.nextInt(5)) {
        case 0 -> index.space = new Space(roomy.floorBytes(), roomy.totalBytes());
        case 1 -> merged = CompletableFuture.allOf(merged, erase());
        case 2 -> checkAfterPowerCut(cut);
        case 3 -> {
          CompletableFuture.delayedExecutor(20, MILLISECONDS).execute(stall::resume);
          index.restart();
          index.apply(log);
        }
        default -> checkpoint();
      }
      check(index);
    } finally {
      stall.resume();
    }
    await(merged.exceptionally(_ -> null));
    write(List.of(secret(takenDown++ % secrets.size(), true)));
    index.space = roomy;
    return interrupted;
  }

  private CompletableFuture<ShardSet> erase() {
    return index.store().erase(index.all, 0);
  }

  /** It ends after a while, since the store may already have its best shape. */
  private CompletableFuture<Void> earnAMerge(CompletableFuture<Void> stalled) {
    var store = index.node.store();
    return CompletableFuture.runAsync(
        () -> {
          for (int i = 0; i < 100 && !stalled.isDone(); i++) {
            store.countSearches(1_000_000, 0);
            LockSupport.parkNanos(MILLISECONDS.toNanos(20));
          }
        });
  }

  private void pass() {
    if (Thread.currentThread().getName().startsWith("index-merge")
        && writesUntilStall.getAndDecrement() <= 0) {
      stall.pass();
    }
  }

  private void change() {
    write(corpus.churn(1 + random.nextInt(2 << random.nextInt(8))));
    write(List.of(secret(takenDown++ % secrets.size(), true)));
  }

  private Change secret(int number, boolean down) {
    String id = "xq" + (char) ('a' + number);
    String body = down ? "{}" : "{\"body\":\"" + id + "secret\"}";
    var version = new Version(down, 0, new Stamp(1, 1, number));
    secrets.put(id, new Change(COLLECTION.keyOf(id), version, body.getBytes(UTF_8)));
    return secrets.get(id);
  }

  private void write(List<Change> changes) {
    log.addAll(changes);
    index.apply(changes);
  }

  private void checkpoint() {
    index.checkpoint();
    log.clear();
  }

  private void checkErasure(Path folder, Path cut) throws IOException {
    assertThat(await(erase())).isEqualTo(ShardSet.EMPTY);
    // A merge that begins now may be half written, and can have none of them.
    disk.copyAfterPowerCut(cut, random);
    for (String text : List.of(DecodedFiles.text(folder), DecodedFiles.text(cut))) {
      secrets.forEach(
          (id, change) ->
              assertThat(text.contains(id + "secret")).as(id).isEqualTo(change.head().live()));
    }
  }

  private void checkAfterPowerCut(Path cut) throws IOException {
    disk.copyAfterPowerCut(cut, random);
    try (var revived = new TestIndex(cut, COLLECTION, settings, DiskGate.OPEN)) {
      revived.apply(log);
      check(revived);
    }
  }

  private void check(TestIndex checked) {
    List<Change> truth =
        Stream.concat(corpus.documents().stream(), secrets.values().stream()).toList();
    LoneNode.assertHolds(checked.node.store(), truth);
    for (int i = 0; i < 4; i++) {
      ShardSet shards = checked.all.filter(shard -> shard == 0 || random.nextInt(4) > 0);
      Search search = queries.search(random.nextBoolean() ? queries.plain() : queries.any());
      var task = new Task.Rank(search, bruteForce.statistics(search.query(), truth), 0);
      List<Change> searched =
          truth.stream().filter(it -> shards.contains(it.key().shard())).toList();
      Findings.assertAgree(task, bruteForce.run(task, searched), checked.run(task, shards));
    }
  }
}
