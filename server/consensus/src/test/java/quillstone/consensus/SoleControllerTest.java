package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.control.log.Position;

/** A controller with no peers, whose folder is older than the nodes remember. */
class SoleControllerTest {
  @Test
  void itLeadsInANewEraOnceTheLossIsAccepted(@TempDir Path folder) throws IOException {
    try (var log = new LoneLog(folder)) {
      log.add(1, Integer.BYTES);
    }
    try (var log = new LoneLog(folder)) {
      log.acceptLossOf(new Position(9, 100));

      log.add(2, Integer.BYTES);

      assertThat(log.numbers().stream()).containsExactly(1, 2);
      assertThat(log.era()).isPositive();
    }
  }
}
