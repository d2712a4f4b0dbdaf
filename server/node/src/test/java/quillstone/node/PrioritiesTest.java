package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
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
      var priorities = new Priorities(new CoreShares(1, 2));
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

  @Test
  void searchThreadsGetCoresOfTheirOwnAndWhatTheyStartRunsAnywhere() throws Exception {
    String all = ownCores();
    assumeTrue(all.matches(".*[-,].*"), "it needs two cores");
    var factory = Thread.ofPlatform().name("index-search-", 1).factory();
    try (var first = Executors.newSingleThreadExecutor(factory);
        var second = Executors.newSingleThreadExecutor(factory);
        var spare = Executors.newSingleThreadExecutor(factory)) {
      first.submit(PrioritiesTest::ownCores).get();
      second.submit(PrioritiesTest::ownCores).get();
      var priorities = new Priorities(new CoreShares(Integer.MAX_VALUE, 2));
      priorities.sweep();
      String inherited = first.submit(() -> spare.submit(PrioritiesTest::ownCores).get()).get();
      priorities.sweep();

      assertThat(List.of(all, inherited, second.submit(PrioritiesTest::ownCores).get()))
          .doesNotHaveDuplicates();
      assertThat(spare.submit(PrioritiesTest::ownCores).get()).isEqualTo(all);
    }
  }

  private static String ownCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list"))
        .findFirst()
        .orElseThrow();
  }

  private static int ownNiceness() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
