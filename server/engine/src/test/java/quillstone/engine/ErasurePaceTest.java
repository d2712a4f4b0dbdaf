package quillstone.engine;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.format.WrittenSegment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.store.Snapshot;
import quillstone.store.SnapshotSource;
import quillstone.store.StoreSettings;
import quillstone.store.disk.DecodedFiles;

/** What a pass of erasure waits for, and what it does not. */
class ErasurePaceTest {
  private static final int TOMBSTONES = 280_000;
  private static final int ROUTED_ONE_IN = 1000;

  @TempDir Path folder;
  private final Changes changes = new Changes(3);
  private final CompletableFuture<Void> held = new CompletableFuture<>();
  private final CompletableFuture<Void> resumed = new CompletableFuture<>();

  @Test
  void itDoesNotWaitForALargeMergeOfTombstones() throws IOException {
    try (TestIndex index = amidAMergeOfTombstones()) {
      try {
        addSegment(index, 0);
        index.apply(List.of(changes.takedown("sealed0")));

        assertThat(await(index.store().erase(index.all, 0))).isEmpty();

        assertThat(holdsTheWord(index)).isFalse();
        assertThat(index.meters.counter("quillstone.erasure.written.bytes").count()).isPositive();
      } finally {
        resumed.complete(null);
      }
    }
  }

  @Test
  void unlessThatIsCopyingARoutingToBeErased() throws IOException {
    try (TestIndex index = amidAMergeOfTombstones()) {
      CompletableFuture<ShardSet> erased;
      try {
        index.apply(
            IntStream.range(0, TOMBSTONES)
                .filter(i -> i % ROUTED_ONE_IN == 0)
                .mapToObj(i -> changes.takedown("old" + i))
                .toList());
        erased = index.store().erase(index.all, 0);
        Awaitility.await().during(Duration.ofSeconds(1)).until(() -> !erased.isDone());
      } finally {
        resumed.complete(null);
      }

      assertThat(await(erased)).isEmpty();
      for (Path file : index.segmentFiles()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("zebra");
      }
    }
  }

  @Test
  void oneThatWouldBeLateRewritesTwoOfTheLargestSegmentsAtOnce() throws IOException {
    long segmentBytes;
    try (var index = new TestIndex(folder.resolve("trial"), changes.collection, ROOMY)) {
      addSegment(index, 0);
      try (Snapshot snapshot = ((SnapshotSource) index.store()).pin()) {
        segmentBytes = ((WrittenSegment) snapshot.views().getFirst().segment()).writerBytes();
      }
    }
    Set<Thread> rewriters = ConcurrentHashMap.newKeySet();
    var both = new CompletableFuture<Boolean>();
    DiskGate gate =
        () -> {
          if (Thread.currentThread().getName().startsWith("index-merge-erase")) {
            rewriters.add(Thread.currentThread());
            if (rewriters.size() == 2) {
              both.complete(true);
            }
            var _ = both.completeOnTimeout(false, 1, MINUTES).join();
          }
        };
    var store = new StoreSettings(2, 2, 2, 0.8, ROOMY, segmentBytes * 3 / 2, Duration.ofDays(1));
    try (var index =
        new TestIndex(
            folder.resolve("index"), changes.collection, new IndexSettings(2, 1, store), gate)) {
      addSegment(index, 0);
      addSegment(index, 1);
      index.apply(List.of(changes.takedown("sealed0"), changes.takedown("sealed1")));

      assertThat(await(index.store().erase(index.all, 0))).isEmpty();

      assertThat(both).isCompletedWithValue(true);
      assertThat(holdsTheWord(index)).isFalse();
    }
  }

  private void addSegment(TestIndex index, int number) {
    index.apply(
        IntStream.range(0, 500).mapToObj(i -> changes.put(number + "d" + i, "w" + i)).toList());
    index.apply(List.of(changes.put("sealed" + number, "aardvark")));
    index.checkpoint();
  }

  private static boolean holdsTheWord(TestIndex index) throws IOException {
    return DecodedFiles.text(index.folder).contains("aardvark");
  }

  /** The merge is held up at its first write, and has deletes with the routing "zebra". */
  private TestIndex amidAMergeOfTombstones() throws IOException {
    DiskGate gate =
        () -> {
          if (Thread.currentThread().getName().startsWith("index-merge-tombstones")) {
            held.complete(null);
            resumed.join();
          }
        };
    var index = new TestIndex(folder, changes.collection, TestIndex.settings(2, ROOMY), gate);
    for (int first : List.of(0, TOMBSTONES / 2)) {
      index.apply(IntStream.range(first, first + TOMBSTONES / 2).mapToObj(this::delete).toList());
      index.checkpoint();
    }
    await(held);
    return index;
  }

  private Change delete(int number) {
    Change plain = changes.delete("old" + number);
    var routed = new Version(false, 0, 0, plain.version().stamp(), null, 0, "zebra");
    return number % ROUTED_ONE_IN == 0 ? new Change(plain.key(), routed, plain.body()) : plain;
  }
}
