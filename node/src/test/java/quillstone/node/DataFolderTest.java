package quillstone.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.cluster.NodeId;

class DataFolderTest {
  @TempDir Path folder;

  @Test
  void aDamagedLabelIsWrittenAgainAndStillKeepsOtherNodesOut() throws IOException {
    new DataFolder(folder, new NodeId("n2")).close();
    byte[] label = Files.readAllBytes(folder.resolve("owner"));
    label[label.length - 1] ^= 1;
    Files.write(folder.resolve("owner"), label);

    new DataFolder(folder, new NodeId("n2")).close();

    assertThatThrownBy(() -> new DataFolder(folder, new NodeId("n3")))
        .hasMessageContaining("the data of n2, not of n3");
  }
}
