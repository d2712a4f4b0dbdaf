package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskGroupsTest {
  @TempDir Path root;

  @Test
  void theTightestOfAProcessesGroupsCounts() throws IOException {
    describe("0::/pod/node");
    limit("pod", "1024", 900);
    limit("pod/node", "max", 80);

    assertThat(new TaskGroups(root).spareThreads()).isEqualTo(124);
  }

  @Test
  void soItDoesInVersionOne() throws IOException {
    describe("4:pids:/node\n0::/");
    limit("pids/node", "200", 80);

    assertThat(new TaskGroups(root).spareThreads()).isEqualTo(120);
  }

  @Test
  void aSystemWithNoGroupsHasNoLimit() {
    assertThat(new TaskGroups(root).spareThreads()).isEqualTo(Long.MAX_VALUE);
  }

  private void describe(String lines) throws IOException {
    Files.writeString(Files.createDirectories(root.resolve("proc/self")).resolve("cgroup"), lines);
  }

  private void limit(String group, String most, int current) throws IOException {
    Path folder = Files.createDirectories(root.resolve("sys/fs/cgroup").resolve(group));
    Files.writeString(folder.resolve("pids.max"), most + "\n");
    Files.writeString(folder.resolve("pids.current"), current + "\n");
  }
}
