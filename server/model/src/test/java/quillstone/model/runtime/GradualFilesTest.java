package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GradualFilesTest {
  private final byte[] content = new byte[3 * GradualFiles.STEP_BYTES + 17];
  @TempDir Path folder;

  @BeforeEach
  void writeAFileOfSeveralSteps() throws IOException {
    new Random(1).nextBytes(content);
    try (var out = GradualFiles.create(file())) {
      out.write(content[0]);
      out.write(content, 1, content.length - 1);
    }
  }

  @Test
  void theFileHoldsWhatWasWritten() throws IOException {
    assertThat(Files.readAllBytes(file())).isEqualTo(content);
  }

  @Test
  void theNameGoesAtOnceAndAllButTheLastStepBeforeTheFileIsClosed() throws IOException {
    try (var watcher = FileChannel.open(file())) {
      GradualFiles.Unlinked unlinked = GradualFiles.unlink(file());
      assertThat(file()).doesNotExist();
      assertThat(watcher.size()).isEqualTo(content.length);

      unlinked.free();

      assertThat(watcher.size()).isLessThanOrEqualTo(GradualFiles.STEP_BYTES);
    }
  }

  @Test
  void aFileWithASecondNameStaysWhole() throws IOException {
    Path snapshot = Files.createLink(folder.resolve("snapshot"), file());

    GradualFiles.unlink(file()).free();

    assertThat(file()).doesNotExist();
    assertThat(Files.readAllBytes(snapshot)).isEqualTo(content);
  }

  @Test
  void theTargetOfASymbolicLinkStaysWhole() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), file());

    GradualFiles.unlink(link).free();

    assertThat(folder.toFile().list()).containsExactly("file");
    assertThat(Files.readAllBytes(file())).isEqualTo(content);
  }

  @Test
  void aMissingFileIsNoError() throws IOException {
    GradualFiles.unlink(folder.resolve("missing")).free();

    assertThat(folder.toFile().list()).containsExactly("file");
  }

  private Path file() {
    return folder.resolve("file");
  }
}
