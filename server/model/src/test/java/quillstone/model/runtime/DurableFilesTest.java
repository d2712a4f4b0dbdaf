package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  private static final Path ALWAYS_FULL = Path.of("/dev/full");

  @Test
  void aFullDiskLeavesTheOldContentAndNothingElse(@TempDir Path folder) throws IOException {
    assumeTrue(Files.exists(ALWAYS_FULL), "there is no " + ALWAYS_FULL);
    Path file = folder.resolve("state");
    DurableFiles.replace(file, new byte[] {1});
    Files.createSymbolicLink(folder.resolve("state.new"), ALWAYS_FULL);

    assertThatThrownBy(() -> DurableFiles.replace(file, new byte[] {2}))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(file.toString());
    assertThat(file).hasBinaryContent(new byte[] {1});
    assertThat(folder.toFile().list()).containsExactly("state");
  }

  @Test
  void aFolderThatAnEarlierTryLeftIsMadeDurable(@TempDir Path parent) throws IOException {
    Path left = Files.createDirectory(parent.resolve("left"));
    Path events = parent.resolve("events.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DurableFiles.createFolders(left.resolve("inner"));
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .containsExactlyInAnyOrder(parent.toString(), left.toString());
  }

  @Test
  void aLinkStaysAndTheFileThatItLeadsToIsReplaced(@TempDir Path folder) throws IOException {
    Path far =
        Files.write(Files.createDirectory(folder.resolve("far")).resolve("list"), new byte[] {1});
    Path link = Files.createSymbolicLink(folder.resolve("list"), far);

    DurableFiles.replace(link, new byte[] {2});

    assertThat(link).isSymbolicLink();
    assertThat(far).hasBinaryContent(new byte[] {2});
  }
}
