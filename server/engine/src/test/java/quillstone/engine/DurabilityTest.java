package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.search.Query;
import quillstone.store.state.NotHeldException;

class DurabilityTest {
  private static final Query SEALED = new Query.Term("body", "sealed");

  @TempDir Path folder;
  private final Changes changes = new Changes(2);
  private TestIndex index;

  @BeforeEach
  void open() throws IOException {
    index = new TestIndex(folder, changes.collection, ROOMY);
  }

  @AfterEach
  void close() throws IOException {
    index.close();
  }

  @Test
  void aFlushIsCommittedUnaskedAndAReplayOfItsChangesAddsNothing(@TempDir Path own)
      throws IOException {
    try (var small = new TestIndex(own, changes.collection, 1 << 20)) {
      byte[] manifest = Files.readAllBytes(own.resolve("manifest"));
      List<Change> folded = changes.puts(10, "sealed");
      small.apply(folded);
      // Several times what the recent changes hold, so that the first are folded.
      for (int i = 0; i < 40; i++) {
        small.apply(List.of(changes.put("long" + i, "filler ".repeat(50_000))));
      }
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !Arrays.equals(manifest, Files.readAllBytes(own.resolve("manifest"))));

      small.restart();
      assertThat(small.ids(SEALED)).hasSize(10);
      double before = small.meters.get("quillstone.index.recent.bytes").gauge().value();
      small.apply(folded);
      assertThat(small.meters.get("quillstone.index.recent.bytes").gauge().value())
          .isEqualTo(before);
      small.apply(List.of(folded.getLast(), changes.takedown("d0")));
      assertThat(small.ids(SEALED)).hasSize(9);
    }
  }

  @Test
  void aCrashNeverLeavesAnIdWithNeitherItsOldVersionNorItsNewOne() throws IOException {
    index.apply(changes.puts(50, "sealed"));
    index.checkpoint();
    index.apply(List.of(changes.put("other", "sealed")));
    index.checkpoint();

    index.apply(changes.puts(50, "public"));
    await(index.node.tidy());
    await(index.store().create(index.all));
    index.restart();

    assertThat(index.ids(SEALED)).hasSize(51);
  }

  @Test
  void aTakedownOutlastsMergesErasureAndRestarts() throws IOException {
    Change takedown = changes.takedown("d1");
    Change delete = changes.delete("never written");
    index.apply(List.of(takedown, delete));
    for (int round = 0; round < 4; round++) {
      index.apply(changes.puts(3, "sealed"));
      await(index.store().erase(index.all, 0));
      await(index.node.tidy());
      index.restart();
    }

    assertThat(index.ids(SEALED)).containsExactly("d0", "d2");
    assertThat(await(index.store().heads(List.of(takedown.key(), delete.key()))))
        .containsExactly(takedown.head(), delete.head());
  }

  @Test
  void aShardThatIsDroppedAndCreatedAgainIsEmpty() throws IOException {
    index.apply(changes.puts(20, "sealed"));
    index.checkpoint();
    List<Change> recent = changes.puts(10, "sealed");
    index.apply(recent);

    await(index.store().drop(index.all));
    assertThatThrownBy(() -> index.apply(recent)).hasMessageContaining("is not held");
    await(index.store().create(index.all));

    assertThat(index.ids(SEALED)).isEmpty();
    assertThat(await(index.store().heads(List.of(recent.getFirst().key()))))
        .containsExactly(Head.absent(recent.getFirst().key()));
    await(index.store().erase(index.all, 0));
    assertThat(index.segmentFiles()).isEmpty();
    index.restart();
    assertThat(index.store().shards()).isEqualTo(index.all);
    assertThat(index.ids(SEALED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "cut short", "missing", "swapped"})
  void aShardWithADamagedFileIsNotHeldAfterARestart(String damage) throws IOException {
    checkpointApart(changes.puts(20, "sealed"));
    index.close();
    Path file = index.segmentFiles().getFirst();
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case "flipped" -> flipAByte(file);
      case "cut short" -> Files.write(file, Arrays.copyOf(bytes, 7));
      case "missing" -> Files.delete(file);
      default -> Files.write(file, Files.readAllBytes(index.segmentFiles().getLast()));
    }
    index.open();

    assertThat(index.store().shards()).isEqualTo(ShardSet.of(1));
    assertThat(index.segmentFiles()).hasSize(damage.equals("missing") ? 1 : 2);
    await(index.store().drop(ShardSet.of(0)));
    assertThat(index.segmentFiles()).hasSize(1);
  }

  @Test
  void damageWhileRunningIsReportedOnceTheShardIsNoLongerHeld() throws IOException {
    checkpointApart(changes.puts(20, "sealed"));
    var heldAtLoss = new CompletableFuture<List<ShardSet>>();
    index.store().onLoss(lost -> heldAtLoss.complete(List.of(lost, index.store().shards())));

    flipAByte(index.segmentFiles().getFirst());

    assertThat(await(heldAtLoss)).containsExactly(ShardSet.of(0), ShardSet.of(1));
  }

  /** The last rows of a file share their block with its directory, and never leave memory. */
  @ParameterizedTest(name = "unreadable: {0}")
  @ValueSource(booleans = {true, false})
  void aTakedownFailsWhereItsRowsAreUnreadableOrZerosAndTheShardIsGivenUp(boolean unreadable)
      throws IOException {
    List<Change> puts = changes.puts(5000, "sealed");
    checkpointApart(puts);
    while (!ChurningPool.SHARED.shrink()) {}
    var lost = new CompletableFuture<ShardSet>();
    index.store().onLoss(lost::complete);
    Key key = puts.stream().map(Change::key).filter(k -> k.shard() == 0).findAny().orElseThrow();
    Path file = index.segmentFiles().getFirst();

    Files.write(file, new byte[unreadable ? 0 : (int) Files.size(file)]);

    assertThatThrownBy(() -> index.apply(List.of(changes.takedown(key.id()))))
        .cause()
        .isInstanceOfAny(CorruptSectionException.class, NotHeldException.class);
    assertThat(await(lost)).isEqualTo(ShardSet.of(0));
  }

  @Test
  void aDamagedManifestLosesEveryShardAndLeavesAUsableStore() throws IOException {
    index.close();
    flipAByte(folder.resolve("manifest"));
    index.open();

    assertThat(index.store().shards()).isEqualTo(ShardSet.EMPTY);
    await(index.store().create(index.all));
    index.restart();
    assertThat(index.store().shards()).isEqualTo(index.all);
  }

  @Test
  void aLaterFormatIsRefusedAndLeftAlone() throws IOException {
    index.apply(changes.puts(20, "sealed"));
    index.checkpoint();
    index.close();
    var manifest = ByteBuffer.wrap(Files.readAllBytes(folder.resolve("manifest")));
    manifest.putInt(Integer.BYTES + 1 + "QuillstoneManifest".length(), 99);
    var crc = new CRC32();
    crc.update(manifest.array(), 0, manifest.capacity() - Long.BYTES);
    manifest.putLong(manifest.capacity() - Long.BYTES, crc.getValue());
    Files.write(folder.resolve("manifest"), manifest.array());

    assertThatThrownBy(index::open).hasMessageContaining("has format version 99");
    assertThat(index.segmentFiles()).hasSize(1);
  }

  @Test
  void theFolderOfAnotherArchiveIsRefused() throws IOException {
    index.close();

    assertThatThrownBy(() -> new TestIndex(folder, new Changes(3).collection, ROOMY))
        .hasMessageContaining("cannot serve");
  }

  @Test
  void aCommitOfOtherShardsMasksNothingThatOnlyABufferSupersedes() throws IOException {
    List<Change> puts = changes.puts(50, "sealed");
    index.apply(puts);
    index.checkpoint();
    index.apply(changes.puts(50, "public"));
    index.space = new Space(0, 1L << 30);

    await(index.store().drop(ShardSet.of(1)));
    index.restart();

    assertThat(index.store().shards()).isEqualTo(ShardSet.of(0));
    assertThat(index.scan(0, 100))
        .containsExactlyInAnyOrderElementsOf(
            puts.stream().filter(put -> put.key().shard() == 0).map(Change::head).toList());
  }

  /** A disk at its reserve runs no merge that would join the two shards' segments. */
  private void checkpointApart(List<Change> puts) {
    index.space = new Space(new Space(0, 1L << 30).reserveBytes(), 1L << 30);
    index.checkpointApart(puts);
  }

  private static void flipAByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes, StandardOpenOption.WRITE);
  }
}
