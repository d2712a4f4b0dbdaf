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
import quillstone.model.document.Change;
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
      CompletableFuture<Void> erased;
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

  private Change secret(String id, String version) {
    return changes.putJson(
        id,
        """
        {"title": "secret%1$stitle", "kind": "secret%1$skind", "body": "%2$s secret%1$sbody"}"""
            .formatted(version, "filler ".repeat(200)));
  }
}
