package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.search.Query;
import quillstone.model.search.Task;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.store.disk.DecodedFiles;

class CopyTest {
  private static final Query.Term SEALED = new Query.Term("body", "sealed");
  private static final ShardExport.Limits SMALL_PIECES =
      new ShardExport.Limits(100, Long.MAX_VALUE);

  @TempDir Path folder;
  private final Changes changes = new Changes(1);
  private TestIndex from;
  private TestIndex to;

  @BeforeEach
  void open() throws IOException {
    from = new TestIndex(folder.resolve("from"), changes.collection, ROOMY);
    to = new TestIndex(folder.resolve("to"), changes.collection, ROOMY);
    from.apply(changes.puts(5, "sealed"));
    from.checkpoint();
    from.apply(List.of(changes.takedown("d1"), changes.put("d2", "public")));
    to.apply(List.of(changes.put("folded", "sealed")));
    to.checkpoint();
    to.apply(List.of(changes.put("recent", "sealed")));
  }

  @AfterEach
  void close() throws IOException {
    from.close();
    to.close();
  }

  @Test
  void anImportDurablyReplacesTheShardWithItsStateAtTheExport() throws IOException {
    List<Head> heads = from.scan(0, 100);
    var measure = new Task.Measure(List.of(SEALED));
    var statistics = from.run(measure, from.all);
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      from.apply(changes.puts(5, "later"));
      from.checkpoint();
      await(from.node.tidy());
      await(Copies.deliver(export, to).finish());
    }

    assertThat(to.ids(SEALED)).containsExactly("d0", "d3", "d4");
    assertThat(to.run(measure, to.all)).isEqualTo(statistics);
    to.restart();
    assertThat(to.scan(0, 100)).isEqualTo(heads);
    assertThat(to.ids(SEALED)).containsExactly("d0", "d3", "d4");
  }

  @Test
  void aDamagedCopyIsRefusedAndLeavesNothingBehind() throws IOException {
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      List<byte[]> pieces = Copies.pieces(export);
      for (byte[] piece : List.of(pieces.getFirst(), pieces.get(3), pieces.getLast())) {
        piece[0] ^= 1;
        ShardImport damaged = Copies.deliver(to.all, pieces, to);
        assertThatThrownBy(() -> await(damaged.finish())).hasMessageContaining("damaged");
        piece[0] ^= 1;
      }
    }

    assertThat(to.ids(SEALED)).containsExactly("folded", "recent");
    assertThat(to.segmentFiles()).hasSize(1);
  }

  @Test
  void anImportThatCannotBeCommittedIsNotShown() throws IOException {
    var lost = new CompletableFuture<ShardSet>();
    to.store().onLoss(lost::complete);
    Files.createDirectories(folder.resolve("to/manifest.new/in-the-way"));
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      ShardImport incoming = Copies.deliver(export, to);
      assertThatThrownBy(() -> await(incoming.finish())).hasCauseInstanceOf(IOException.class);
    }

    assertThat(to.store().shards()).isEqualTo(ShardSet.EMPTY);
    assertThat(lost).isCompletedWithValue(to.all);
  }

  @Test
  void anAbortedImportLeavesNothingBehind() throws IOException {
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      List<byte[]> pieces = Copies.pieces(export);
      for (int count : List.of(pieces.size() / 2, pieces.size())) {
        ShardImport incoming = Copies.deliver(to.all, pieces.subList(0, count), to);
        incoming.abort();
        assertThatThrownBy(() -> await(incoming.finish())).hasMessageContaining("is over");
      }
    }

    assertThat(to.segmentFiles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "middle", "last"})
  void aCopyThatLacksAPieceIsRefused(String missing) {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 8; i++) {
      String noise = random.longs(25_000).mapToObj(Long::toHexString).collect(Collectors.joining());
      from.apply(List.of(changes.putJson("long" + i, "{\"unmapped\":\"" + noise + "\"}")));
    }
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      List<byte[]> pieces = Copies.pieces(export);
      assertThat(pieces).hasSizeGreaterThan(2);
      pieces.remove(missing.equals("first") ? 0 : pieces.size() - (missing.equals("last") ? 1 : 3));
      ShardImport incoming = Copies.deliver(to.all, pieces, to);
      assertThatThrownBy(() -> await(incoming.finish())).hasCauseInstanceOf(IOException.class);
    }
    assertThat(to.ids(SEALED)).containsExactly("folded", "recent");
  }

  @Test
  void aShardCanBeCopiedOffAFullDisk() {
    from.space = new Space(0, 1L << 30);
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      await(Copies.deliver(export, to).finish());
    }
    assertThat(to.scan(0, 100)).isEqualTo(from.scan(0, 100));
  }

  @Test
  void aCopyHasNothingOfOtherShardsNorAnyMaskedText() throws IOException {
    var sharded = new Changes(4);
    List<Change> puts =
        IntStream.range(0, 400)
            .mapToObj(i -> sharded.put("d" + i, "sealed word" + i + "x"))
            .toList();
    ShardSet moved = ShardSet.of(1, 3);
    try (var sender = new TestIndex(folder.resolve("sender"), sharded.collection, ROOMY);
        var receiver = new TestIndex(folder.resolve("receiver"), sharded.collection, ROOMY)) {
      sender.apply(puts);
      sender.checkpoint();
      sender.apply(IntStream.range(0, 40).mapToObj(i -> sharded.takedown("d" + i)).toList());
      sender.apply(IntStream.range(40, 80).mapToObj(i -> sharded.put("d" + i, "later")).toList());

      try (ShardExport export = Copies.export(sender, 1, 3)) {
        assertThat(export.contents().shards()).isEqualTo(moved);
        assertThat(export.contents().erasureBytes()).as("a segment is cut").isPositive();
        await(Copies.deliver(export, receiver).finish());
      }

      String text = DecodedFiles.text(folder.resolve("receiver"));
      for (int i = 0; i < puts.size(); i++) {
        assertThat(text.contains("word" + i + "x"))
            .as("the text of d%d", i)
            .isEqualTo(i >= 80 && moved.contains(puts.get(i).key().shard()));
      }
      for (int shard : moved) {
        assertThat(receiver.scan(shard, 1000)).isEqualTo(sender.scan(shard, 1000));
      }
    }
  }

  @Test
  void aSegmentThatTheReceiverHasNoHeapToEraseGoesAsDocuments() {
    try (ShardExport export =
        await(from.store().export(from.all, new ShardExport.Limits(100, 8)))) {
      assertThat(export.contents().erasureBytes()).isZero();
      await(Copies.deliver(export, to).finish());
    }

    assertThat(to.ids(SEALED)).containsExactly("d0", "d3", "d4");
  }

  @Test
  void anExportThatIsLeftHalfwayLetsGoOfItsFiles() throws IOException {
    try (ShardExport export = await(from.store().export(from.all, SMALL_PIECES))) {
      assertThat(await(export.next()).last()).isFalse();
    }
    from.apply(IntStream.range(0, 5).mapToObj(i -> changes.takedown("d" + i)).toList());

    await(from.store().erase(from.all, 0));

    assertThat(DecodedFiles.text(folder.resolve("from"))).doesNotContain("sealed");
  }
}
