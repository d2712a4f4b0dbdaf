package quillstone.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A mutant that no longer applies shows nothing about the rule that it removes. */
class MutantsTest {
  private static final File HOME = new File(System.getProperty("quillstone.home"));

  static Stream<File> patches() {
    return Stream.of("verify/simulation/mutants", "verify/checker/patches")
        .flatMap(folder -> Stream.of(new File(HOME, folder).listFiles()))
        .sorted();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("patches")
  void everyPatchStillApplies(File patch) throws IOException, InterruptedException {
    Process trial =
        new ProcessBuilder("patch", "--force", "--strip=1", "--dry-run")
            .directory(HOME)
            .redirectInput(patch)
            .redirectErrorStream(true)
            .start();
    String output = new String(trial.getInputStream().readAllBytes(), UTF_8);

    assertThat(trial.waitFor()).as("Make %s again:%n%s", patch.getName(), output).isZero();
  }
}
