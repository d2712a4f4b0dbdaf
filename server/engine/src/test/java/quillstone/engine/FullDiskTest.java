package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.search.Query;

/** What the index does with the reserve. */
class FullDiskTest {
  private static final Query SEALED = new Query.Term("body", "sealed");
  private static final Space EMPTY = new Space(1L << 30, 1L << 30);

  private final Changes changes = new Changes(1);
  private TestIndex index;

  @BeforeEach
  void loadUpToTheReserve(@TempDir Path folder) throws IOException {
    index = new TestIndex(folder, changes.collection, TestIndex.ROOMY);
    leave(EMPTY.reserveBytes());
    index.apply(changes.puts(60, "sealed"));
    index.checkpoint();
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void aFlushLeavesTheLastOfTheDiskToTheLogAndGoesOnOnceThereIsRoom() throws IOException {
    leave(EMPTY.floorBytes());
    index.apply(List.of(changes.takedown("d0")));

    assertThatThrownBy(index::checkpoint).hasMessageContaining("kept for takedowns");
    assertThat(index.ids(SEALED)).hasSize(59);

    leave(EMPTY.reserveBytes());
    index.checkpoint();
    index.restart();
    assertThat(index.ids(SEALED)).hasSize(59);
  }

  @Test
  void aShardCanBeDroppedFromAFullDisk() throws IOException {
    leave(0);

    await(index.store().drop(index.all));

    index.restart();
    assertThat(index.segmentFiles()).isEmpty();
  }

  @Test
  void aMergeThatOnlyTidiesWaitsForRoomAboveTheReserve() {
    index.apply(List.of(changes.put("d0", "public")));
    index.checkpoint();

    await(index.node.tidy());
    assertThat(index.mergedVersions()).isZero();

    index.space = EMPTY;
    await(index.node.tidy());
    assertThat(index.mergedVersions()).isEqualTo(60);
  }

  @Test
  void aMergeThatWinsRoomBackBorrowsFromTheReserve() {
    takeDown(40);

    await(index.node.tidy());

    assertThat(index.mergedVersions()).isEqualTo(20);
  }

  @Test
  void anErasureBorrowsFromTheReserveAndSaysWhenThatIsTooLittle() {
    takeDown(1);
    leave(EMPTY.floorBytes() + 100);

    assertThat(await(index.store().erase(index.all, 0))).isEqualTo(index.all);

    leave(EMPTY.reserveBytes());
    assertThat(await(index.store().erase(index.all, 0)).size()).isZero();
    assertThat(index.mergedVersions()).isEqualTo(59);
  }

  @Test
  void theSourcesOfAMergeLeaveADiskThatFillsBeforeItsCommit() throws IOException {
    takeDown(40);
    Path source = index.segmentFiles().getFirst();
    await(index.node.tidy());
    leave(EMPTY.floorBytes());
    index.apply(List.of(changes.takedown("d59")));

    assertThat(await(index.store().erase(ShardSet.EMPTY, 0)).size()).isZero();

    // A pass waits only for its own shards' removals. A longer wait would let a sweep commit.
    Awaitility.await()
        .atMost(Duration.ofSeconds(4))
        .untilAsserted(() -> assertThat(index.segmentFiles()).doesNotContain(source));
  }

  private void leave(long freeBytes) {
    index.space = new Space(freeBytes, EMPTY.totalBytes());
  }

  private void takeDown(int count) {
    index.apply(IntStream.range(0, count).mapToObj(i -> changes.takedown("d" + i)).toList());
    index.checkpoint();
  }
}
