package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Change;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.search.Query;
import quillstone.model.store.ShardExport;
import quillstone.store.StoreSettings;

class UpkeepTest {
  private static final Query SEALED = new Query.Term("body", "sealed");

  @TempDir Path folder;
  private final Changes changes = new Changes(3);

  @Test
  void endlessUpdatesLeaveTheDiskBounded() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, 100 << 10)) {
      long first = 0;
      for (int round = 0; round < 30; round++) {
        index.apply(changes.puts(600, "sealed in round " + round));
        index.checkpoint();
        first = round == 0 ? bytesOnDisk(index) : first;
      }
      await(index.node.tidy());
      await(index.store().erase(index.all, 0));

      assertThat(bytesOnDisk(index)).isLessThan(2 * first);
      assertThat(index.ids(SEALED)).hasSize(600);
    }
  }

  @Test
  void aFlushThatFailsHalfWayLosesNothingAndIsTriedAgain() throws IOException {
    var writesLeft = new AtomicInteger(Integer.MAX_VALUE);
    DiskGate filling =
        () -> {
          if (writesLeft.decrementAndGet() < 0) {
            throw new UncheckedIOException(new IOException("No space left on device"));
          }
        };
    try (var index =
        new TestIndex(folder, changes.collection, TestIndex.settings(1, ROOMY), filling)) {
      index.apply(changes.puts(60, "sealed"));
      writesLeft.set(2);
      assertThatThrownBy(index::checkpoint).hasMessageContaining("No space left");
      index.apply(List.of(changes.takedown("d0")));
      assertThat(index.ids(SEALED)).hasSize(59);

      writesLeft.set(Integer.MAX_VALUE);
      index.checkpoint();
      index.restart();
      assertThat(index.ids(SEALED)).hasSize(59);
    }
  }

  @Test
  void aMergeOfManySegmentsIsHurriedOnlyWhileSearchesPayForThem() throws IOException {
    var gate = new StallingGate();
    try (var index =
        new TestIndex(folder, changes.collection, TestIndex.settings(1, ROOMY), gate)) {
      Space roomy = index.space;
      index.space = new Space(roomy.reserveBytes(), roomy.totalBytes());
      for (int segment = 0; segment < 12; segment++) {
        index.apply(List.of(changes.put("d" + segment, "sealed")));
        index.checkpoint();
      }
      CompletableFuture<Void> merging = gate.stall();
      try {
        index.space = roomy;
        await(merging);
        assertThat(index.node.store().haste()).isZero();

        Awaitility.await()
            .until(() -> index.ids(SEALED).size() == 12 && index.node.store().haste() > 0.5);
      } finally {
        gate.resume();
      }
      await(index.node.tidy());
      assertThat(index.node.store().haste()).isZero();
    }
  }

  @ParameterizedTest(name = "of an erasure with time to spare: {0}")
  @ValueSource(booleans = {false, true})
  void aMergeThatKeepsAnExportWaitingIsGivenUp(boolean erasing) throws IOException {
    var largeMerge = new StallingGate();
    var heapForOneMerge = new StoreSettings(2, 2, 1, 0.8, 2 * ROOMY, 300 << 10, Duration.ofDays(1));
    var settings = new IndexSettings(1, 1, heapForOneMerge);
    var random = new Random(1);
    try (var index =
        new TestIndex(folder, changes.collection, settings, forLargeMerges(largeMerge))) {
      CompletableFuture<Void> merging = largeMerge.stall();
      for (int from : List.of(0, 1_000)) {
        // Too much for the export to end before it is read.
        index.apply(
            IntStream.range(from, from + 1_000)
                .mapToObj(
                    i ->
                        changes.put(
                            "d" + i,
                            "sealed "
                                + new String(random.ints(8_000, '#', '0').toArray(), 0, 8_000)))
                .toList());
        if (!erasing || from > 0) {
          index.checkpoint();
        }
      }
      index.apply(erasing ? List.of(changes.takedown("d0")) : List.of());
      CompletableFuture<?> erased =
          erasing ? index.store().erase(index.all, TimeUnit.DAYS.toNanos(1)) : merging;
      await(merging);

      try (ShardExport export = Copies.export(index, 0, 1, 2)) {
        await(export.next());
        Awaitility.await().atMost(Duration.ofMinutes(1)).until(UpkeepTest::anyThreadAwaitsHeap);
        largeMerge.resume();
        await(export.next());

        assertThat(index.meters.get("quillstone.index.merged.rows").counter().count()).isZero();
        assertThat(index.segmentFiles()).hasSize(2);
      } finally {
        largeMerge.resume();
      }
      await(erased);
      await(index.node.tidy());
      assertThat(index.meters.get("quillstone.index.merged.rows").counter().count())
          .isEqualTo(erasing ? 1_999 : 2_000);
    }
  }

  private static boolean anyThreadAwaitsHeap() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.toString().contains("RewriteHeap.take"));
  }

  private static DiskGate forLargeMerges(DiskGate gate) {
    return () -> {
      if (Thread.currentThread().getName().matches("index-merge-[0-9]+")) {
        gate.pass();
      }
    };
  }

  @Test
  void smallSegmentsAreMergedWhileALargeMergeRunsHoweverManyWait() throws IOException {
    var largeMerge = new StallingGate();
    DiskGate gate = forLargeMerges(largeMerge);
    // A large merge takes some 27 of the segments below, and a small one 3.
    var store = new StoreSettings(2, 2, 1, 0.8, ROOMY, 56 << 10, Duration.ofDays(1));
    try (var index =
        new TestIndex(folder, changes.collection, new IndexSettings(1, 1, store), gate)) {
      Space roomy = index.space;
      index.space = new Space(roomy.reserveBytes(), roomy.totalBytes());
      List<Change> puts = changes.puts(40 * 20, "sealed");
      for (int from = 0; from < puts.size(); from += 20) {
        index.apply(puts.subList(from, from + 20));
        index.checkpoint();
      }

      var _ = largeMerge.stall();
      index.space = roomy;
      try {
        for (int waits = 0; index.mergedVersions() == 0 && waits < 3_000; waits++) {
          LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        assertThat(index.mergedVersions()).isPositive();
      } finally {
        largeMerge.resume();
      }
    }
  }

  private static long bytesOnDisk(TestIndex index) throws IOException {
    return index.segmentFiles().stream().mapToLong(file -> file.toFile().length()).sum();
  }
}
