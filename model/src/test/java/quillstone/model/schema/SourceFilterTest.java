package quillstone.model.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFilterTest {
  private static final String SOURCE =
      """
       { "title":"é\\"" , "n": 1.50,"a":{"b":[1,{"c":null}],"d":true}, "a.e":-2}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          title n | ''      | {"title":"é\\"","n": 1.50}
          a       | a.b     | {"a":{"d":true},"a.e":-2}
          *.c     | ''      | {"a":{"b":[{"c":null}]}}
          ''      | t*e a.* | {"n": 1.50,"a":{}}
          absent  | ''      | {}
          """)
  void keepsWhatIsIncludedAndNotExcluded(String includes, String excludes, String expected) {
    byte[] kept = new SourceFilter(paths(includes), paths(excludes)).apply(SOURCE.getBytes(UTF_8));
    assertThat(new String(kept, UTF_8)).isEqualTo(expected);
  }

  private static List<String> paths(String spaced) {
    return spaced.isEmpty() ? List.of() : List.of(spaced.split(" "));
  }
}
