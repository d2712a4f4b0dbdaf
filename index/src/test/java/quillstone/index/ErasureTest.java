package quillstone.index;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.index.TestIndex.ROOMY;
import static quillstone.index.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.disk.DecodedFiles;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.search.Query;
import quillstone.model.store.ShardExport;

class ErasureTest {
  @TempDir Path folder;
  private final Changes changes = new Changes(3);

  @Test
  void noVersionOfATakenDownDocumentIsLeftInAnyFile() throws IOException {
    try (var index = new TestIndex(folder, changes.archive, ROOMY)) {
      index.apply(changes.puts(600, "public"));
      for (String version : List.of("first", "second", "third")) {
        index.checkpoint();
        index.apply(List.of(secret("sealed", version), secret("redacted", version)));
      }
      index.apply(List.of(changes.takedown("sealed"), changes.takedown("redacted")));
      assertThat(DecodedFiles.text(folder)).contains("secretsecondtitle", "secretsecondbody");

      await(index.store().erase(index.all, 0));

      assertThat(DecodedFiles.text(folder)).contains("public").doesNotContain("secret");
      assertThat(index.ids(new Query.Term("body", "public"))).hasSize(600);
    }
  }

  @Test
  void erasureIsNotOverWhileAnExportHoldsTheOldFiles() throws IOException {
    try (var index = new TestIndex(folder, changes.archive, ROOMY)) {
      Change secret = secret("sealed", "only");
      index.apply(List.of(secret));
      CompletableFuture<?> erased;
      try (ShardExport _ = await(index.store().export(secret.key().shard()))) {
        index.apply(List.of(changes.takedown("sealed")));
        erased = index.store().erase(index.all, 0);
        index.checkpoint();
        index.checkpoint();
        assertThat(DecodedFiles.text(folder)).contains("secret");
        assertThat(erased).isNotDone();
      }

      await(erased);
      assertThat(DecodedFiles.text(folder)).doesNotContain("secret");
    }
  }

  @Test
  void aShardThatHasNoRoomToBeErasedHoldsUpNoOther() throws IOException {
    try (var index = new TestIndex(folder, changes.archive, ROOMY)) {
      List<Change> filler = changes.puts(6000, "public");
      List<Change> inFirst = filler.stream().filter(put -> put.key().shard() == 0).toList();
      Change large = secret(inFirst.getFirst().key().id(), "large");
      Change small =
          secret(
              filler.stream()
                  .filter(put -> put.key().shard() == 2)
                  .findAny()
                  .orElseThrow()
                  .key()
                  .id(),
              "small");
      index.apply(inFirst);
      index.apply(List.of(large, small));
      index.checkpoint();
      index.apply(List.of(changes.takedown(large.key().id()), changes.takedown(small.key().id())));
      index.checkpoint();
      long needed = index.store().erasureBytes();
      long floor = new Space(0, 1L << 30).floorBytes();

      index.space = new Space(floor + needed / 4, 1L << 30);
      assertThat(await(index.store().erase(index.all, 0))).isEqualTo(ShardSet.of(0));
      assertThat(DecodedFiles.text(folder)).contains("secretlarge").doesNotContain("secretsmall");

      index.space = new Space(floor + needed, 1L << 30);
      assertThat(await(index.store().erase(index.all, 0))).isEqualTo(ShardSet.EMPTY);
      assertThat(DecodedFiles.text(folder)).doesNotContain("secret");
    }
  }

  @Test
  void aTakedownIsOpenUntilAHigherExternalVersionReplacesIt() throws IOException {
    var one = new Changes(1);
    try (var index = new TestIndex(folder, one.archive, ROOMY)) {
      Change closed = one.takedown("b");
      index.apply(List.of(one.takedown("a"), closed, one.delete("c"), one.put("d", "public")));
      index.checkpoint();
      var amended = new Version(true, 1, closed.version().stamp());
      index.apply(List.of(new Change(closed.key(), amended, closed.body()), one.takedown("e")));

      assertThat(await(index.store().openTakedowns(0, "", 2)))
          .extracting(head -> head.key().id())
          .containsExactly("a", "e");
    }
  }

  private Change secret(String id, String version) {
    return changes.putJson(
        id,
        """
        {"title": "secret%1$stitle", "kind": "secret%1$skind", "body": "%2$s secret%1$sbody"}"""
            .formatted(version, "filler ".repeat(200)));
  }
}
