package quillstone.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.runtime.DiskGate;

/** What a merge does to the page cache when memory is short. */
@EnabledOnOs(OS.LINUX)
class PageAdviceTest {
  private static final int STEP_BYTES = 1 << 20;

  @Test
  void aSparingWriteLeavesTheCacheUntilItIsLoaded(@TempDir Path path) throws IOException {
    assumeFalse(Files.getFileStore(path).type().equals("tmpfs"), "its pages cannot be evicted");
    var folder = new IndexFolder(path, DiskGate.OPEN, IndexFolder.deviceOf(path));
    byte[] bytes = new byte[20 * STEP_BYTES];
    new Random(1).nextBytes(bytes);

    write(folder, "plain", bytes);
    var _ = IndexFolder.sparingCache(() -> write(folder, "sparing", bytes));

    try (var arena = Arena.ofShared()) {
      assertThat(folder.map("plain", arena).isLoaded()).isTrue();
      MemorySegment file = folder.map("sparing", arena);
      assertThat(file.asSlice(0, STEP_BYTES).isLoaded()).isFalse();
      PageAdvice.load(file.asSlice(1));
      assertThat(file.isLoaded()).isTrue();
      PageAdvice.evict(file);
      assertThat(file.isLoaded()).isFalse();
      assertThat(file.toArray(JAVA_BYTE)).isEqualTo(bytes);
    }
  }

  private static String write(IndexFolder folder, String name, byte[] bytes) throws IOException {
    try (OutputStream out = folder.create(name)) {
      for (int at = 0; at < bytes.length; at += STEP_BYTES) {
        out.write(bytes, at, STEP_BYTES);
      }
    }
    return name;
  }
}
