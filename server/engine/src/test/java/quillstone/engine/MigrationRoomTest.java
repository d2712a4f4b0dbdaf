package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.SegmentStore;
import quillstone.store.StoreSettings;

/** The room that a migration takes. Its content is tested on a real folder, by MigrationTest. */
class MigrationRoomTest {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 1, Mapping.DEFAULT);
  private static final int DOCUMENTS = 3000;
  private static final String SEGMENT = "shard-0-1.segment";

  @TempDir Path folder;
  private final Random random = new Random(1);

  @Test
  void shortSourcesTakeNoMoreRoomThanTheyDidThoughTheHeapIsSmall() throws IOException {
    var changes = new Changes(1);
    // It lacks the searchable index that a real one has, so it is the smaller.
    FirstReleaseFolder.write(
        folder,
        COLLECTION,
        IntStream.range(0, DOCUMENTS)
            .mapToObj(i -> changes.putJson("d" + i, docketSheet()))
            .toList());
    long oldBytes = Files.size(folder.resolve(SEGMENT));
    var settings = new StoreSettings(1, 1, 1, 1, 2 << 20, 64 << 20, Duration.ofDays(1));
    var space = new Space(new Space(0, 1L << 30).reserveBytes(), 1L << 30);

    try (var store =
        new SegmentStore(
            folder, () -> space, COLLECTION, DiskGate.OPEN, settings, new SimpleMeterRegistry())) {
      assertThat(store.scan(0, "", 2 * DOCUMENTS).join()).hasSize(DOCUMENTS);
    }

    assertThat(Arrays.stream(folder.toFile().listFiles()).mapToLong(File::length).sum())
        .isLessThan(oldBytes);
  }

  private String docketSheet() {
    return random
        .ints(10, 0, 40)
        .mapToObj(
            "{\"by\":\"Clerk of the Court\",\"status\":\"entered on the docket\",\"pages\":%d}"
                ::formatted)
        .collect(Collectors.joining(",", "{\"body\":\"Notice of filing\",\"entries\":[", "]}"));
  }
}
