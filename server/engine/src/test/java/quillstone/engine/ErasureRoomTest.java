package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.store.SegmentStore;

/** On a disk whose files take room, and give it back slowly, an erasure always has enough. */
class ErasureRoomTest {
  private static final long TOTAL_BYTES = 1L << 30;
  private static final long FLOOR_BYTES = new Space(0, TOTAL_BYTES).floorBytes();
  private static final DiskGate SLOW_REMOVALS =
      () -> {
        if (Thread.currentThread().getName().startsWith("index-remove")) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
        }
      };

  @TempDir Path folder;
  private final Changes changes = new Changes(1);
  private final Random random = new Random(1);
  private SegmentStore store;

  /** What the folder may take above the floor. At first it is too little for merges that tidy. */
  private volatile long roomBytes = FLOOR_BYTES / 2;

  private volatile long totalBytes = TOTAL_BYTES;

  @BeforeEach
  void open() throws IOException {
    store =
        new SegmentStore(
            folder,
            () ->
                new Space(
                    new Space(0, totalBytes).floorBytes() + roomBytes - usedBytes(), totalBytes),
            changes.collection,
            SLOW_REMOVALS,
            TestIndex.settings(1, TestIndex.ROOMY).store(),
            new SimpleMeterRegistry());
    await(store.create(changes.collection.shards()));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void roomForOneSegmentIsEnoughToEraseThemAll() {
    flushAndTakeDownOneOfEach(4);
    roomBytes = usedBytes() + largestBytes() * 3 / 2;

    assertThat(await(store.erase(changes.collection.shards(), 0))).isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void anErasureJoinsNoSegmentsIntoOneThatItsRoomIsNotTwiceOf() {
    flushAndTakeDownOneOfEach(4);
    long leftBytes = largestBytes() * 3;
    roomBytes = usedBytes() + leftBytes;

    assertThat(await(store.erase(changes.collection.shards(), 0))).isEqualTo(ShardSet.EMPTY);

    assertThat(2 * largestBytes()).isLessThanOrEqualTo(leftBytes);
  }

  @Test
  void putsLeaveRoomForTheirOwnFlushAndForTwiceTheLargestSegment() {
    putManyDifferentWords("a");
    long beforeFlush = store.erasureBytes();

    await(store.checkpoint());

    assertThat(beforeFlush).isGreaterThan(largestBytes());
    assertThat(store.erasureBytes()).isGreaterThanOrEqualTo(2 * largestBytes());
  }

  @Test
  void theRoomThatPeersWithSmallerSegmentsLeaveIsEnough() {
    flushAndTakeDownOneOfEach(4);
    long peersLeaveBytes = store.erasureBytes();
    totalBytes = 10 * usedBytes();
    roomBytes = totalBytes / 2;
    await(store.erase(changes.collection.shards(), 0));

    // The peers have not joined theirs, and this replica must store whatever they accept.
    roomBytes = usedBytes() + peersLeaveBytes;
    await(store.apply(List.of(changes.takedown("s0-1"))));

    assertThat(await(store.erase(changes.collection.shards(), 0))).isEqualTo(ShardSet.EMPTY);
  }

  private void flushAndTakeDownOneOfEach(int segments) {
    for (int i = 0; i < segments; i++) {
      putManyDifferentWords("s" + i);
      await(store.checkpoint());
    }
    for (int i = 0; i < segments; i++) {
      await(store.apply(List.of(changes.takedown("s" + i + "-0"))));
    }
  }

  private void putManyDifferentWords(String prefix) {
    await(
        store.apply(
            IntStream.range(0, 50).mapToObj(i -> changes.put(prefix + "-" + i, words())).toList()));
  }

  private String words() {
    return random.ints(600).mapToObj(Integer::toHexString).collect(Collectors.joining(" "));
  }

  private long usedBytes() {
    return Arrays.stream(folder.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private long largestBytes() {
    return Arrays.stream(folder.toFile().listFiles()).mapToLong(File::length).max().orElseThrow();
  }
}
