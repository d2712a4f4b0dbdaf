package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.schema.CollectionSpec;

/** The log is replayed only into shards that are whole or incomplete. */
class LostManifestTest {
  @Test
  void shardsWithNoSegmentYetStillTakeTheirLog(@TempDir Path folder) throws IOException {
    CollectionSpec collection = new Changes(2).collection;
    try (var node = new LoneNode(folder, collection)) {
      node.create();
    }
    Files.delete(folder.resolve("manifest"));

    try (var store = LoneNode.open(folder, collection)) {
      assertThat(store.incomplete()).isEqualTo(collection.shards());
    }
  }
}
