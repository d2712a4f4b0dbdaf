package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
  void aFolderKeepsItsNumberThroughABadBitInEitherCopy() throws IOException {
    long number = numberAtAStart();

    for (String name : List.of("number", "number-spare", "number")) {
      byte[] bytes = Files.readAllBytes(folder.resolve(name));
      bytes[bytes.length - 1] ^= 1;
      Files.write(folder.resolve(name), bytes);

      assertThat(numberAtAStart()).isEqualTo(number);
    }
  }

  /** A copy's files have earlier times than their folder, or those of the copying. */
  @ParameterizedTest
  @CsvSource({"-60000, true", "100, true", "60000, false"})
  void aLogOfRelease06IsACopyUnlessItWasWrittenHere(long millisAfterBirth, boolean copied)
      throws IOException {
    Path raft = Files.createDirectory(folder.resolve("raft"));
    Path log = Files.createFile(raft.resolve("entries"));
    var birth = (FileTime) Files.getAttribute(raft, "creationTime");
    Files.setLastModifiedTime(log, FileTime.fromMillis(birth.toMillis() + millisAfterBirth));
    assumeFalse(Files.getAttribute(log, "creationTime").equals(Files.getLastModifiedTime(log)));

    for (int start = 0; start < 2; start++) {
      try (var opened = new DataFolder(folder, new NodeId("n2"))) {
        assertThat(opened.isCopyOfOlder()).isEqualTo(copied);
      }
      Files.setLastModifiedTime(log, FileTime.fromMillis(birth.toMillis() + 90_000));
    }
  }

  private long numberAtAStart() throws IOException {
    try (var opened = new DataFolder(folder, new NodeId("n2"))) {
      return opened.number();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFolderOfAnEarlierReleaseOpensAndThenKeepsThatReleaseOut(int version) throws IOException {
    var earlier = new StoredFormat<>("the owner file", version, Codec.of(NodeId.class));
    Path label = Files.write(folder.resolve("owner"), earlier.encode(new NodeId("n2")));
    assertThatThrownBy(() -> new DataFolder(folder, new NodeId("n3")))
        .hasMessageContaining("the data of n2, not of n3");

    new DataFolder(folder, new NodeId("n2")).close();

    assertThatThrownBy(() -> earlier.decode(Files.readAllBytes(label)))
        .hasMessageContaining("has format version 3");
  }
}
