package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.schema.Archive;

/** The log is replayed only into shards that are whole or incomplete. */
class LostManifestTest {
  @Test
  void shardsWithNoSegmentYetStillTakeTheirLog(@TempDir Path folder) throws IOException {
    Archive archive = new Changes(2).archive;
    try (var node = new LoneNode(folder, archive)) {
      node.create();
    }
    Files.delete(folder.resolve("manifest"));

    try (var store = LoneNode.open(folder, archive)) {
      assertThat(store.incomplete()).isEqualTo(archive.shards());
    }
  }
}
