package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.search.Query;
import quillstone.model.search.Task;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;

class CopyTest {
  private static final Query.Term SEALED = new Query.Term("body", "sealed");
  private static final int CHUNK = 100;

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
    try (ShardExport export = await(from.store().export(0))) {
      from.apply(changes.puts(5, "later"));
      from.checkpoint();
      await(from.node.tidy());
      await(copy(export, UnaryOperator.identity()).finish());
    }

    assertThat(to.ids(SEALED)).containsExactly("d0", "d3", "d4");
    assertThat(to.run(measure, to.all)).isEqualTo(statistics);
    to.restart();
    assertThat(to.scan(0, 100)).isEqualTo(heads);
    assertThat(to.ids(SEALED)).containsExactly("d0", "d3", "d4");
  }

  @Test
  void aDamagedCopyIsRefusedAndLeavesNothingBehind() throws IOException {
    try (ShardExport export = await(from.store().export(0))) {
      ShardImport damaged =
          copy(
              export,
              chunk -> {
                chunk[0] ^= (byte) (chunk.length == CHUNK ? 1 : 0);
                return chunk;
              });
      assertThatThrownBy(() -> await(damaged.finish())).hasMessageContaining("damaged");
    }

    assertThat(to.ids(SEALED)).containsExactly("folded", "recent");
    assertThat(to.segmentFiles()).hasSize(1);
  }

  @Test
  void anImportThatCannotBeCommittedIsNotShown() throws IOException {
    var lost = new CompletableFuture<ShardSet>();
    to.store().onLoss(lost::complete);
    Files.createDirectories(folder.resolve("to/manifest.new/in-the-way"));
    try (ShardExport export = await(from.store().export(0))) {
      ShardImport incoming = copy(export, UnaryOperator.identity());
      assertThatThrownBy(() -> await(incoming.finish())).hasCauseInstanceOf(IOException.class);
    }

    assertThat(to.store().shards()).isEqualTo(ShardSet.EMPTY);
    assertThat(lost).isCompletedWithValue(to.all);
  }

  @Test
  void anAbortedImportWritesNothingWhateverItsFilesAreCalled() throws IOException {
    ShardImport incoming = to.store().receive(0);
    await(incoming.write("../outside", new byte[] {1}));
    incoming.abort();

    assertThatThrownBy(() -> await(incoming.finish())).hasMessageContaining("is over");
    assertThat(folder.resolve("outside")).doesNotExist();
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
    try (ShardExport export = await(from.store().export(0))) {
      var files = new ArrayList<>(export.files());
      assertThat(files).hasSizeGreaterThan(2);
      files.remove(missing.equals("first") ? 0 : missing.equals("last") ? files.size() - 1 : 1);
      ShardImport incoming = to.store().receive(0);
      for (FileInfo file : files) {
        await(incoming.write(file.name(), await(export.read(file.name(), 0, Integer.MAX_VALUE))));
      }
      assertThatThrownBy(() -> await(incoming.finish())).hasCauseInstanceOf(IOException.class);
    }
    assertThat(to.ids(SEALED)).containsExactly("folded", "recent");
  }

  @Test
  void aShardCanBeCopiedOffAFullDisk() {
    from.space = new Space(0, 1L << 30);
    try (ShardExport export = await(from.store().export(0))) {
      await(copy(export, UnaryOperator.identity()).finish());
    }
    assertThat(to.scan(0, 100)).isEqualTo(from.scan(0, 100));
  }

  private ShardImport copy(ShardExport export, UnaryOperator<byte[]> network) {
    ShardImport incoming = to.store().receive(0);
    for (FileInfo file : export.files()) {
      for (long offset = 0; offset < file.bytes(); offset += CHUNK) {
        byte[] chunk = await(export.read(file.name(), offset, CHUNK));
        await(incoming.write(file.name(), network.apply(chunk)));
      }
    }
    return incoming;
  }
}
