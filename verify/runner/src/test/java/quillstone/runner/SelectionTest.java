package quillstone.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import quillstone.runner.Selection.Tests;

class SelectionTest {
  private static final TestClass LOG = new TestClass("server/store", "a.LogTest");
  private static final TestClass STUDY = new TestClass("server/store", "a.LoadStudy");
  private static final TestClass SYSTEM = new TestClass("verify/system-tests", "b.LogTest");

  @Test
  void noNamesMeanEveryTestAndCheckButNoStudy() {
    Selection all = parse("-Dseeds=3");

    assertThat(all.tests()).extracting(Tests::source).containsExactly(LOG, SYSTEM);
    assertThat(all.checks()).isEqualTo(Check.ALL);
    assertThat(all.jvmOptions()).containsExactly("-Dseeds=3");
  }

  @Test
  void aModuleOrAClassHasSeveralNamesAndRunsOnce() {
    Selection some = parse("store", "server/store/", "store/LogTest", "a.LogTest");

    assertThat(some.tests()).containsExactly(new Tests(LOG, Tests.ALL));
    assertThat(some.checks()).isEmpty();
    assertThat(some.needsPackagedProgram()).isFalse();
    assertThat(parse("LogTest").needsPackagedProgram()).isTrue();
    assertThat(parse("LoadStudy#fau*").tests()).containsExactly(new Tests(STUDY, "fau*"));
  }

  /** Two jobs of one class would share a name, and so a log. */
  @Test
  void theMethodsOfAClassAreOneJob() {
    assertThat(parse("a.LogTest#x", "LoadStudy#z", "a.LogTest#y*").tests())
        .containsExactly(new Tests(LOG, "x,y*"), new Tests(STUDY, "z"));
    assertThat(parse("a.LogTest#x", "store").tests()).containsExactly(new Tests(LOG, Tests.ALL));
  }

  @Test
  void aNameOfNothingIsRefused() {
    assertThatThrownBy(() -> parse("store", "LgoTest")).hasMessageStartingWith("LgoTest is not");
  }

  @Test
  void noTestOfThisCheckoutIsLeftOutByItsClassName() throws IOException {
    Path home = Path.of(System.getProperty("quillstone.home"));
    var annotation = Pattern.compile("(?m)^ +@(\\w*Test|TestFactory|TestTemplate)\\b");
    List<TestClass> classes = TestClass.allIn(home);

    assertThat(classes).extracting(TestClass::label).contains("runner/SelectionTest");
    assertThat(classes.stream().filter(TestClass::runsByDefault).map(TestClass::label))
        .doesNotHaveDuplicates();
    for (TestClass source : classes) {
      Path file =
          home.resolve(source.module(), "src/test/java", source.name().replace('.', '/') + ".java");
      if (annotation.matcher(Files.readString(file)).find()) {
        assertThat(source.name()).matches(".*(Test|Benchmark|Study)");
      }
    }
  }

  private static Selection parse(String... arguments) {
    return Selection.parse(List.of(arguments), List.of(LOG, STUDY, SYSTEM));
  }
}
