package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.consensus.LiveCluster.eventually;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log is bounded by bytes, however few its entries are. */
class LargeEntriesTest {
  private static final int ENTRIES = 120;
  private static final int ENTRY_BYTES = 256 << 10;
  private static final int MOST_BYTES =
      LogBudget.BYTES_PER_SNAPSHOT + LogBudget.KEPT_BYTES + 2 * ENTRY_BYTES;

  @Test
  void largeEntriesArePurged(@TempDir Path folder) throws IOException {
    try (var log = new LoneLog(folder)) {
      fill(log);
      eventually("the log is purged", () -> logBytes(folder) < MOST_BYTES);
    }

    try (var log = new LoneLog(folder)) {
      assertThat(log.numbers().cardinality()).isEqualTo(ENTRIES);
    }
  }

  /** Ratis holds in its heap all that it has replayed and not purged. */
  @Test
  void aLongLogIsPurgedWhileItIsReplayed(@TempDir Path folder) throws IOException {
    try (var _ =
            new FailingFiles(folder, FailingFiles.Call.WRITE, path -> path.contains("snapshot."));
        var log = new LoneLog(folder)) {
      fill(log);
    }
    assertThat(logBytes(folder)).isGreaterThan((long) ENTRIES * ENTRY_BYTES);

    try (var log = new LoneLog(folder)) {
      assertThat(log.numbers().cardinality()).isEqualTo(ENTRIES);
      eventually("the log is purged", () -> logBytes(folder) < MOST_BYTES);
    }
    assertThat(filesIn(folder, "sm"))
        .as("one at the end alone would come too late")
        .filteredOn(file -> file.getName().matches("snapshot\\.\\d+_\\d+"))
        .hasSize(2);
  }

  private static void fill(LoneLog log) {
    for (int i = 0; i < ENTRIES; i++) {
      log.add(i, ENTRY_BYTES);
    }
  }

  private static long logBytes(Path folder) {
    return Arrays.stream(filesIn(folder, "current")).mapToLong(File::length).sum();
  }

  private static File[] filesIn(Path folder, String name) {
    return folder.resolve("log", LogFolder.GROUP.toString(), name).toFile().listFiles();
  }
}
