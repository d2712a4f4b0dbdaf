package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These hold whether or not the process may raise a thread's priority. */
@EnabledOnOs(OS.LINUX)
class PrioritiesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"apply", "flush", "commit", "merge", "merge-erase", "remove", "scrub", "export"})
  void whatALateErasureWaitsForYieldsToNoSearchUntilItIsDone(String job) throws Exception {
    var factory = Thread.ofPlatform().name("index-" + job + "-", 1).factory();
    try (var upkeep = Executors.newSingleThreadExecutor(factory)) {
      int ofSearches = upkeep.submit(PrioritiesTest::ownNiceness).get();
      var priorities = new Priorities();
      priorities.sweep();
      int calm = upkeep.submit(PrioritiesTest::ownNiceness).get();

      priorities.hurryWith(() -> 1);
      priorities.sweep();
      assertThat(upkeep.submit(PrioritiesTest::ownNiceness).get()).isLessThanOrEqualTo(ofSearches);

      priorities.hurryWith(() -> 0);
      priorities.sweep();
      assertThat(upkeep.submit(PrioritiesTest::ownNiceness).get()).isEqualTo(calm);
    }
  }

  private static int ownNiceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
