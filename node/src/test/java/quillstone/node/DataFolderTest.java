package quillstone.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.control.log.StoredFormat;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.Codec;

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

  @Test
  void aFolderOfTheFirstReleaseOpensAndThenKeepsThatReleaseOut() throws IOException {
    var first = new StoredFormat<>("the owner file", 1, Codec.of(NodeId.class));
    Path label = Files.write(folder.resolve("owner"), first.encode(new NodeId("n2")));
    assertThatThrownBy(() -> new DataFolder(folder, new NodeId("n3")))
        .hasMessageContaining("the data of n2, not of n3");

    new DataFolder(folder, new NodeId("n2")).close();

    assertThatThrownBy(() -> first.decode(Files.readAllBytes(label)))
        .hasMessageContaining("has format version 2");
  }
}
