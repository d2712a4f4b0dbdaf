package quillstone.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobPlannerTest {
  private static final List<TestClass> CLASSES =
      Stream.concat(
              Stream.of("a.ATest", "a.BTest", "a.CTest", "a.LongTest", "a.LoadStudy")
                  .map(name -> new TestClass("server/store", name)),
              Stream.of("b.DTest", "b.ETest")
                  .map(name -> new TestClass("verify/system-tests", name)))
          .toList();
  private static final NeedsTable NEEDS =
      new NeedsTable(List.of("store 2 2 quick", "store/LongTest 4 1"));

  @TempDir Path home;

  @Test
  void eachClassRunsOnceAndOnlyThoseWithNoNeedsOfTheirOwnShare() throws IOException {
    assertThat(plan("store", "system-tests"))
        .extracting(job -> job.name() + " " + job.command().reversed().get(3))
        .containsExactlyInAnyOrder(
            "store/shared-1 a.BTest",
            "store/shared-2 a.ATest,a.CTest",
            "store/LongTest a.LongTest",
            "system-tests/DTest b.DTest",
            "system-tests/ETest b.ETest");
  }

  @Test
  void classesThatAreNamedHaveJobsOfTheirOwn() throws IOException {
    assertThat(plan("ATest", "CTest"))
        .extracting(Job::name)
        .containsExactly("store/ATest", "store/CTest");
  }

  @Test
  void aStudyKeepsTheCompilerAndTheCollector() throws IOException {
    assertThat(plan("ATest").getFirst().command().toString()).contains("Tiered", "thrifty");
    assertThat(plan("LoadStudy").getFirst().command().toString())
        .doesNotContain("Tiered", "thrifty");
  }

  private List<Job> plan(String... names) throws IOException {
    for (TestClass source : CLASSES) {
      Files.createDirectories(home.resolve(source.module(), "target"));
      Files.writeString(home.resolve(source.module(), Build.LIBRARIES), "");
    }
    Selection selection = Selection.parse(List.of(names), CLASSES);
    return new JobPlanner(home, selection, NEEDS, new CostTable(List.of())).jobs();
  }
}
