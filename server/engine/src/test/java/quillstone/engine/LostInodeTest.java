package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.testkit.KnownBug;

/** A bad sector may be in a segment's inode, and then the file cannot even be opened. */
class LostInodeTest {
  @Test
  void theNodeStartsWithoutTheSegmentAndClaimsNoErasure(@TempDir Path real) throws IOException {
    var changes = new Changes(2);
    ShardSet all = changes.collection.shards();
    var disk = new FaultyDisk();
    List<Change> removals = List.of(changes.takedown("other"));
    try (var node = new LoneNode(disk.mount(real), changes.collection)) {
      node.create();
      node.write(changes.puts(20, "sealed"));
      node.write(removals);
      node.checkpoint();
    }
    disk.loseInodeOf("1.segment");

    try (var store = LoneNode.open(disk.mount(real), changes.collection)) {
      assertThat(store.incomplete()).isEqualTo(all);
      await(store.create(all));

      LoneNode.assertHolds(store, removals);
      assertThat(await(store.erase(all, 0))).isEqualTo(all);
    }
  }

  @Test
  @KnownBug("a-segment-whose-inode-is-unreadable-stops-every-start")
  void itStartsWithoutItsManifestToo(@TempDir Path real) throws IOException {
    var changes = new Changes(2);
    var disk = new FaultyDisk();
    try (var node = new LoneNode(disk.mount(real), changes.collection)) {
      node.create();
      node.checkpoint();
    }
    disk.loseInodeOf("manifest");

    assertThatNoException()
        .isThrownBy(() -> LoneNode.open(disk.mount(real), changes.collection).close());
  }
}
