package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.NodeId;

class RetiredDataTest {
  @TempDir Path root;

  @Test
  void anyFileOfAnIndexOrALogIsALeftover() throws IOException {
    try (var folder = new DataFolder(root, new NodeId("n1"))) {
      assertThat(RetiredData.mayExistIn(folder)).isFalse();

      for (Path part : new Path[] {folder.index(), folder.log()}) {
        Files.createDirectories(part);
        assertThat(RetiredData.mayExistIn(folder)).isFalse();
        Path file = Files.createFile(part.resolve("file"));
        assertThat(RetiredData.mayExistIn(folder)).isTrue();
        Files.delete(file);
      }
    }
  }
}
