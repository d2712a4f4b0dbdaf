package quillstone.model.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

  /** Looking at each parent of each key anew would take hours. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deepKeysOfDotsAreReadOnce() {
    String level = "{\"" + ".".repeat(1000) + "\":";
    String keys = IntStream.range(0, 10_000).mapToObj("\"k%d\":0"::formatted).collect(joining(","));
    byte[] source = (level.repeat(90) + "{" + keys + "}" + "}".repeat(90)).getBytes(UTF_8);

    byte[] kept = new SourceFilter(paths("title *..k7"), paths("*...x...")).apply(source);

    assertThat(new String(kept, UTF_8)).isEqualTo(level.repeat(90) + "{\"k7\":0}" + "}".repeat(90));
  }

  /** That would take a set of all of an object's keys. */
  @Test
  void aStoredSourceIsNotCheckedForRepeatedKeysAgain() {
    byte[] source = "{\"a\":{\"k\":1,\"k\":2},\"b\":-0.50e1,\"c\":false}".getBytes(UTF_8);

    assertThat(new String(new SourceFilter(paths("b c"), paths("")).apply(source), UTF_8))
        .isEqualTo("{\"b\":-0.50e1,\"c\":false}");
  }

  @Test
  void aPollStopsIt() {
    var filter = new SourceFilter(paths("title"), paths(""));

    assertThatThrownBy(
            () ->
                filter.apply(
                    SOURCE.getBytes(UTF_8),
                    _ -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
  }

  private static List<String> paths(String spaced) {
    return spaced.isEmpty() ? List.of() : List.of(spaced.split(" "));
  }
}
