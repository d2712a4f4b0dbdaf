package quillstone.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class GlobTest {
  private final Random random = new Random(1);

  @Test
  void fitsWhatTheSameRegularExpressionFits() {
    int fitted = 0;
    for (int i = 0; i < 200_000; i++) {
      String pattern = text("aaab*", 9);
      String name = text(i % 10 == 0 ? "ab*" : "aab", 12);
      boolean expected = name.matches(pattern.replace("*", ".*"));

      assertThat(Glob.matches(pattern, name)).as("%s for %s", pattern, name).isEqualTo(expected);
      fitted += expected ? 1 : 0;
    }
    assertThat(fitted).isGreaterThan(5000);
  }

  private String text(String letters, int longest) {
    var text = new StringBuilder();
    random
        .ints(random.nextInt(longest), 0, letters.length())
        .forEach(i -> text.append(letters.charAt(i)));
    return text.toString();
  }
}
