package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

class ConcurrencyTest {
  private static final Query SEALED = new Query.Term("body", "sealed");
  private static final long TIGHT = 200 << 10;

  @TempDir Path folder;
  private final Changes changes = new Changes(4);
  private final StallingGate gate = new StallingGate();

  @Test
  void everySearchSeesExactlyOneVersionOfEachIdAndNoneOlderThanAnAppliedOne() throws IOException {
    int ids = 300;
    try (var index = new TestIndex(folder, changes.collection, TIGHT)) {
      index.apply(changes.puts(ids, "sealed"));
      var applied = new AtomicLongArray(ids);
      var writing =
          CompletableFuture.allOf(
              IntStream.range(0, 3)
                  .mapToObj(seed -> inThread(() -> overwrite(index, applied, seed)))
                  .toArray(CompletableFuture<?>[]::new));
      var tidying =
          inThread(
              () -> {
                while (!writing.isDone()) {
                  index.checkpoint();
                  await(index.node.tidy());
                }
              });
      do {
        long[] least = IntStream.range(0, ids).mapToLong(applied::get).toArray();
        List<Hit> hits = index.search(Search.top(SEALED, 2 * ids, Fetch.SOURCE)).hits();
        assertThat(hits).hasSize(ids).extracting(Hit::id).doesNotHaveDuplicates();
        assertThat(hits)
            .allMatch(hit -> hit.version() >= least[Integer.parseInt(hit.id().substring(1))]);
      } while (!writing.isDone());
      await(writing);
      await(tidying);
      assertThat(index.meters.timer("quillstone.index.folds").count()).isGreaterThan(10);
    }
  }

  @Test
  void aStalledDiskHoldsUpWritesOnceMemoryIsFullButNeverSearchesOrReads() throws IOException {
    try (var index = openWithGate(TIGHT)) {
      Change first = changes.put("first", "public");
      index.apply(List.of(first));
      index.checkpoint();

      CompletableFuture<Void> blocked = gate.stall();
      CompletableFuture<Void> flood = index.store().apply(changes.puts(5000, "sealed"));
      await(blocked);
      for (int i = 0; i < 50; i++) {
        assertThat(index.ids(new Query.Term("body", "public"))).containsExactly("first");
        assertThat(await(index.store().heads(List.of(first.key())))).containsExactly(first.head());
      }
      assertThat(flood).isNotDone();
      assertThat(index.meters.get("quillstone.index.recent.bytes").gauge().value())
          .isLessThan(3 * TIGHT);

      gate.resume();
      await(flood);
      assertThat(index.ids(SEALED)).hasSize(5000);
    }
  }

  @Test
  void whatIsSupersededDuringAFlushStaysMaskedAfterIt() throws IOException {
    try (var index = openWithGate(ROOMY)) {
      index.apply(changes.puts(3, "sealed"));
      CompletableFuture<Void> blocked = gate.stall();
      CompletableFuture<Void> checkpoint = index.store().checkpoint();
      await(blocked);

      index.apply(List.of(changes.takedown("d0"), changes.put("d1", "public")));
      assertThat(index.ids(SEALED)).containsExactly("d2");
      gate.resume();
      await(checkpoint);

      assertThat(index.ids(SEALED)).containsExactly("d2");
    }
  }

  @Test
  void whatIsSupersededDuringAMergeStaysMaskedAfterIt() throws IOException {
    var oneShard = new Changes(1);
    var settings = TestIndex.settings(1, ROOMY);
    try (var index = new TestIndex(folder, oneShard.collection, settings, gate)) {
      index.apply(oneShard.puts(2, "sealed"));
      index.checkpoint();
      index.apply(List.of(oneShard.put("d2", "sealed")));
      index.checkpoint();
      CompletableFuture<Void> blocked = gate.stall();
      CompletableFuture<Void> merge = index.node.tidy();
      await(blocked.applyToEither(merge, _ -> true));

      index.apply(List.of(oneShard.takedown("d1")));
      gate.resume();
      await(merge);

      assertThat(index.ids(SEALED)).containsExactly("d0", "d2");
    }
  }

  @Test
  void aShardDroppedDuringAFlushDoesNotGetItsDocumentsBack() throws IOException {
    try (var index = openWithGate(ROOMY)) {
      index.apply(changes.puts(20, "sealed"));
      CompletableFuture<Void> blocked = gate.stall();
      CompletableFuture<Void> checkpoint = index.store().checkpoint();
      await(blocked);

      CompletableFuture<Void> drop = index.store().drop(index.all);
      CompletableFuture<Void> create = index.store().create(index.all);
      gate.resume();
      await(CompletableFuture.allOf(checkpoint, drop, create));

      assertThat(index.ids(SEALED)).isEmpty();
    }
  }

  @Test
  void aShardDroppedAndCreatedDuringAMergeDoesNotGetItsVersionsBack() throws IOException {
    var mergesOnly = new StallingGate();
    DiskGate gate =
        () -> {
          if (Thread.currentThread().getName().startsWith("index-merge")) {
            mergesOnly.pass();
          }
        };
    try (var index =
        new TestIndex(folder, changes.collection, TestIndex.settings(1, ROOMY), gate)) {
      CompletableFuture<Void> blocked = mergesOnly.stall();
      for (int round = 0; round < 2; round++) {
        for (int i = 0; i < 20; i++) {
          index.apply(List.of(changes.put(round + "d" + i, "sealed")));
          index.apply(List.of(changes.takedown(round + "t" + i)));
        }
        index.checkpoint();
      }
      List<Head> kept = index.scan(1, 100);
      CompletableFuture<Void> merge = index.node.tidy();
      await(blocked);

      await(index.store().drop(ShardSet.of(0)));
      await(index.store().create(ShardSet.of(0)));
      mergesOnly.resume();
      await(merge);

      assertThat(index.scan(0, 100)).isEmpty();
      assertThat(index.scan(1, 100)).isEqualTo(kept);
      assertThat(index.ids(SEALED)).isNotEmpty().noneMatch(id -> Key.of(id, 4).shard() == 0);
    }
  }

  @Test
  void aPutThatIsOvertakenDoesNotHideItsSuccessorFromASearchById() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      Change older = changes.put("d0", "sealed");
      index.apply(List.of(changes.put("d0", "public"), older));

      assertThat(index.ids(new Query.Ids(List.of("d0")))).containsExactly("d0");
      assertThat(index.ids(SEALED)).isEmpty();
    }
  }

  private TestIndex openWithGate(long recentBytes) throws IOException {
    return new TestIndex(folder, changes.collection, TestIndex.settings(2, recentBytes), gate);
  }

  private void overwrite(TestIndex index, AtomicLongArray applied, int seed) {
    var random = new SplittableRandom(seed);
    for (int i = 0; i < 5000; i++) {
      int number = random.nextInt(applied.length());
      Change change = changes.put("d" + number, "sealed " + i);
      index.apply(List.of(change));
      applied.accumulateAndGet(number, change.version().number(), Math::max);
    }
  }

  private static CompletableFuture<Void> inThread(Runnable work) {
    return CompletableFuture.runAsync(work, task -> Thread.ofPlatform().start(task));
  }
}
