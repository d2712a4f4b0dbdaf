package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.api.mapping.MappingJson;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.SegmentStore;
import quillstone.store.StoreSettings;
import quillstone.system.harness.Program;

/** An index folder of b975c48 opens whole, wherever its migration is cut off. */
class MigrationTest {
  private static final Path SAMPLE = Path.of("src/test/resources/released/b975c48.tar.xz");

  /** What the release itself reads from the folder, in the form of {@link #contents}. */
  private static final String RELEASED = "shards 0-3, 1145 versions, sum 2f607815";

  /** So little heap that the migration writes many segments, on one thread. */
  private static final StoreSettings SETTINGS =
      new StoreSettings(1, 1, 1, 1, 512 << 10, 64 << 20, Duration.ofDays(1));

  private static final Space ROOMY = new Space(1L << 40, 1L << 40);

  @TempDir Path sample;
  private Path folder;
  private CollectionSpec archive;

  @BeforeEach
  void unpack() throws IOException {
    Program.run("tar", "-xf", SAMPLE, "-C", sample).expectSuccess();
    folder = sample.resolve("cluster-with-snapshot/n2/index");
    byte[] mapping = Files.readAllBytes(sample.resolve("cluster/mapping.json"));
    archive = new CollectionSpec("archive", 4, MappingJson.parse(mapping));
  }

  @Test
  void aCrashBeforeAnyWriteOfTheMigrationLosesNothing() throws IOException {
    var images = new ArrayList<Path>();
    Thread opener = Thread.currentThread();
    DiskGate imaging =
        () -> {
          Thread thread = Thread.currentThread();
          if (thread.equals(opener) || thread.getName().startsWith("index-migrate")) {
            images.add(sample.resolve("image" + images.size()));
            Program.run("cp", "-a", folder, images.getLast()).expectSuccess();
          }
        };

    assertThat(contents(folder, imaging, ROOMY)).isEqualTo(RELEASED);

    assertThat(images).hasSizeGreaterThan(20);
    for (Path image : images) {
      assertThat(contents(image, DiskGate.OPEN, ROOMY)).as("%s", image).isEqualTo(RELEASED);
      assertThat(image.toFile().list()).allMatch(name -> name.matches("manifest|[0-9]+.segment"));
    }
  }

  @Test
  void aFullDiskStopsTheMigrationAndLeavesTheOldFolder() throws IOException {
    byte[] manifest = Files.readAllBytes(folder.resolve("manifest"));

    assertThatThrownBy(() -> contents(folder, DiskGate.OPEN, new Space(0, 1L << 40)))
        .hasMessageContaining("the disk is full");

    assertThat(folder.resolve("manifest")).hasBinaryContent(manifest);
    assertThat(contents(folder, DiskGate.OPEN, ROOMY)).isEqualTo(RELEASED);
  }

  @Test
  void aDamagedShardIsLeftOutAndTheOthersAreKept() throws IOException {
    Path file = folder.resolve("shard-1-33.segment");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    assertThat(contents(folder, DiskGate.OPEN, ROOMY)).startsWith("shards 0,2-3,");
  }

  private String contents(Path path, DiskGate gate, Space space) throws IOException {
    try (var store =
        new SegmentStore(path, () -> space, archive, gate, SETTINGS, new SimpleMeterRegistry())) {
      var sum = new CRC32();
      int count = 0;
      for (int shard : store.shards()) {
        List<Key> keys = store.scan(shard, "", 100_000).join().stream().map(Head::key).toList();
        for (Change change : store.read(keys, Long.MAX_VALUE).join()) {
          Version version = change.version();
          Stamp stamp = version.stamp();
          String head =
              "%d %s %b %d"
                  .formatted(shard, change.key().id(), version.takenDown(), version.external());
          sum.update(
              "%s %d %d %d"
                  .formatted(head, stamp.view(), stamp.clock(), stamp.unique())
                  .getBytes(UTF_8));
          sum.update(change.body());
          count++;
        }
      }
      return "shards %s, %d versions, sum %x".formatted(store.shards(), count, sum.getValue());
    }
  }
}
