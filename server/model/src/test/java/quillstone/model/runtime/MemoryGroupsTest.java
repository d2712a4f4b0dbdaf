package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.runtime.MemoryGroups.Room;

class MemoryGroupsTest {
  @Test
  void theTightestOfNestedGroupsCountsAndTheCacheDoesNot(@TempDir Path root) throws IOException {
    write(root.resolve("proc/self"), "cgroup", "0::/pod/node");
    Path pod = root.resolve("sys/fs/cgroup/pod");
    write(pod, "memory.max", "1000", "memory.high", "max", "memory.current", "990");
    write(pod, "memory.stat", "anon 900\nactive_file 30\ninactive_file 40");
    write(pod.resolve("node"), "memory.max", "max", "memory.high", "800", "memory.current", "500");
    var groups = new MemoryGroups(root);

    assertThat(groups.room()).isEqualTo(new Room(800, 80));

    write(pod.resolve("node"), "memory.max", "520");
    assertThat(groups.room()).isEqualTo(new Room(520, 20));
  }

  @Test
  void aContainerSeesItsOwnGroupAtTheTop(@TempDir Path root) throws IOException {
    write(root.resolve("proc/self"), "cgroup", "4:memory:/docker/abc\n0::/");
    Path top = root.resolve("sys/fs/cgroup/memory");
    write(top, "memory.limit_in_bytes", "1000", "memory.usage_in_bytes", "700");
    write(top, "memory.stat", "active_file 1\ntotal_active_file 100\ntotal_inactive_file 50");

    assertThat(new MemoryGroups(root).room()).isEqualTo(new Room(1000, 450));
  }

  private static void write(Path folder, String... namesAndTexts) throws IOException {
    Files.createDirectories(folder);
    for (int i = 0; i < namesAndTexts.length; i += 2) {
      Files.writeString(folder.resolve(namesAndTexts[i]), namesAndTexts[i + 1] + "\n");
    }
  }
}
