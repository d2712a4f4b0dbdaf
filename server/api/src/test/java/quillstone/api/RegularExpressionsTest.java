package quillstone.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.api.query.RegularExpressions;

class RegularExpressionsTest {
  private final RegularExpressions request = new RegularExpressions();

  static List<String> costly() {
    String signs =
        IntStream.range(0, 400)
            .mapToObj(i -> Character.toString(0x4E00 + 2 * i))
            .collect(joining("", "[a", "]"));
    return List.of(
        "(".repeat(1000),
        "(a?){999}",
        "(\\W?){999}",
        "@".repeat(999),
        "<1-2147483647>{0,990}",
        "<1-2147483647>*" + "&<1-2147483647>*".repeat(5),
        signs + "{990}",
        ".*a" + signs + "{20}");
  }

  /** What it allocates stands for its time, and does not depend on the machine. */
  @ParameterizedTest(name = "{index}")
  @MethodSource("costly")
  void aCostlyPatternIsRefusedBeforeItIsBuilt(String pattern) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> read(pattern)).hasMessageContaining("too complex");
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200 << 20);
  }

  @Test
  void thePatternsOfARequestShareOneLimit() {
    assertThat(IntStream.range(0, 200))
        .allMatch(_ -> Operations.run(read(".*a.{10}"), "a0123456789"));

    assertThatThrownBy(() -> IntStream.range(0, 30).forEach(i -> read(".*a.{10}" + i)))
        .hasMessageContaining("too complex");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          [0-9]{1,2}:[0-9]{2}-(cv|cr)-[0-9]{3,6}(-[A-Z]{2,4})* => 1:21-cv-00042-ABC
          \\w{1,64}\\@\\w{1,255}\\.(com|org) => clerk@court.org
          [a-z]{5,20}&.*ing => filing
          <1900-2099>-<01-12>-<01-31> => 1999-02-28
          .{0,999} => anything
          """)
  void aUsualPatternIsTaken(String pattern, String text) {
    assertThat(Operations.run(read(pattern), text)).isTrue();
  }

  @Test
  void aLongListOfWordsIsTakenAnywhereInAText() {
    String words =
        IntStream.range(0, 120)
            .mapToObj(i -> Integer.toString(i * 17_000_023, Character.MAX_RADIX))
            .collect(joining("|", ".*(sealed|", ").*"));

    assertThat(Operations.run(read(words), "unsealed order")).isTrue();
  }

  @Test
  void aPatternMayMatchNothing() {
    assertThat(List.of("#", "a&b", "(a&b){2}"))
        .noneMatch(pattern -> Operations.run(read(pattern), "a"));
  }

  private Automaton read(String pattern) {
    return request.automaton("it", pattern);
  }
}
