package quillstone.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaClassesTest {
  private static final String TEXT = "Docket 21-cv_88; [é&Ж] ٣ 東京/😀 αβγδ ^z";
  private static final String[] MEMBERS =
      "\\w \\W \\s \\d \\p{L} \\P{Lu} a-k β-γ \\u4eac \\x{1F600} \\] \\[ ; \\Q&^\\E".split(" ", -1);

  @Test
  void aUnionOrAnIntersectionMatchesWhatItDoesInJava() {
    var random = new Random(55);
    for (int i = 0; i < 500; i++) {
      String mode = i < 300 ? "" : i < 400 ? "(?U)" : "(?i)";
      matchesAsInJava(mode + "[" + anyClass(random, 2) + "]+");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(?U)\\W+", "((?U)\\w)\\w", "(?U:\\w+)\\W", "(?U)\\w(?-U)\\W", "(?iU)[ж]"})
  void theFlagOfUnicodeHoldsInItsGroup(String regex) {
    matchesAsInJava(regex);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[[:alpha:]]+", "[[\\]]", "\\[[a]&&", "[\\[a]", "(?U)a+", "\\Q[[a]]\\E"})
  void anyOtherPatternStays(String regex) {
    assertThat(JavaClasses.spelledOut(regex, false)).isEqualTo(regex);
  }

  private static void matchesAsInJava(String regex) {
    var linear = com.google.re2j.Pattern.compile(JavaClasses.spelledOut(regex, false));
    assertThat(linear.matcher(TEXT).replaceAll("#"))
        .as(regex)
        .isEqualTo(Pattern.compile(regex).matcher(TEXT).replaceAll("#"));
  }

  private static String anyClass(Random random, int depth) {
    var text = new StringBuilder(random.nextBoolean() ? "[" : "[^");
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      boolean nests = depth > 0 && random.nextBoolean();
      text.append(nests ? anyClass(random, depth - 1) : MEMBERS[random.nextInt(MEMBERS.length)]);
    }
    if (depth > 0 && random.nextBoolean()) {
      text.append("&&").append(anyClass(random, depth - 1));
    }
    return text + "]";
  }
}
