package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.engine.TestIndex.ROOMY;
import static quillstone.engine.TestIndex.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.search.Query;
import quillstone.model.store.ShardExport;
import quillstone.model.wire.Codec;

/** An acknowledged put that this node cannot analyze, as if its JDK lacked a time zone. */
class UnindexedTest {
  private static final String ODD =
      "{\"body\":\"sealed\",\"published\":\"2024-03-01T09:30Mars/Gale\"}";
  private static final Query SEALED = new Query.Term("body", "sealed");

  @TempDir Path folder;
  private final Changes changes = new Changes(1);
  private final Change older = changes.put("filing", "sealed");
  private final Change odd = changes.putJson("filing", ODD);
  private final Change other = changes.put("other", "sealed");

  @Test
  void itIsKeptAndNamedThroughAReplayAndACommitUntilItIsReplaced() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(List.of(older));
      index.checkpoint();
      index.apply(List.of(odd, other));
      assertKeptAndNamed(index);

      index.restart();
      index.apply(List.of(odd, other));
      index.checkpoint();
      index.restart();
      assertKeptAndNamed(index);

      index.apply(List.of(changes.put("filing", "mended")));
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> index.node.store().problems().isEmpty());
      assertThat(index.ids(SEALED)).containsExactly("other");
    }
  }

  @ParameterizedTest(name = "with the manifest: {0}")
  @ValueSource(booleans = {false, true})
  void itIsNotForgottenWhenFilesVanish(boolean manifestToo) throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(List.of(odd, other));
      index.checkpoint();
    }
    for (File file : folder.toFile().listFiles((_, name) -> !name.endsWith(".segment"))) {
      if (manifestToo || !file.getName().equals("manifest")) {
        Files.delete(file.toPath());
      }
    }

    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      assertKeptAndNamed(index);
    }
  }

  @Test
  void theFileThatListedThemBeforeIsTakenOver() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(List.of(older));
      index.checkpoint();
      byte[] head = Codec.of(Head.class).encode(older.head());
      Path file = folder.resolve("unindexed.1");
      Files.writeString(file, "\n" + Base64.getEncoder().encodeToString(head));

      index.restart();
      Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> Files.notExists(file));
      index.restart();

      assertThat(index.start(index.measureOf(SEALED), index.all).declined()).isEqualTo(index.all);
    }
  }

  @Test
  void aTakedownOrADeleteLetsItsShardBeSearchedAgain() throws IOException {
    try (var index = new TestIndex(folder, changes.collection, ROOMY)) {
      index.apply(List.of(odd, changes.putJson("second", ODD), other));
      assertKeptAndNamed(index);

      index.apply(List.of(changes.takedown("filing")));
      index.checkpoint();
      index.restart();
      assertThat(index.start(index.measureOf(SEALED), index.all).declined()).isEqualTo(index.all);
      index.apply(List.of(changes.delete("second")));

      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> index.node.store().unsearchable().isEmpty());
      assertThat(index.ids(SEALED)).containsExactly("other");
    }
  }

  @Test
  void itIsMigratedAndMoved() throws IOException {
    FirstReleaseFolder.write(folder.resolve("from"), changes.collection, List.of(odd, other));
    try (var from = new TestIndex(folder.resolve("from"), changes.collection, ROOMY);
        var to = new TestIndex(folder.resolve("to"), changes.collection, ROOMY);
        ShardExport export = Copies.export(from, 0)) {
      await(Copies.deliver(export, to).finish());

      assertKeptAndNamed(from);
      assertKeptAndNamed(to);
    }
  }

  private void assertKeptAndNamed(TestIndex index) {
    assertThat(index.start(index.measureOf(SEALED), index.all).declined()).isEqualTo(index.all);
    assertThat(await(index.store().read(List.of(odd.key()), 1)).getFirst().body())
        .isEqualTo(odd.body());
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> index.node.store().problems().toString().contains("[filing]"));
  }
}
