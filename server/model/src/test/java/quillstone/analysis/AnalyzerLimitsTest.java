package quillstone.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/** No definition hangs a node, or lets it take a document that its replicas cannot index. */
class AnalyzerLimitsTest {
  @Test
  void aPatternThatBacktracksForEverElsewhereIsLinear() {
    String text = "a".repeat(20_000) + "!";

    assertThat(Analyzers.tokens(splitAt("(a+)+$").analyzer(), text, 9)).hasSize(1);
    assertThat(Analyzers.tokens(splitAt("(a|b)*!").analyzer(), text, 9)).isEmpty();
  }

  @Test
  void aPatternThatReadsToTheEndForEachMatchIsStopped() {
    expectRefusal(splitAt("a*b|a"), "a".repeat(100_000), "too many steps");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      textBlock =
          """
          ((a{1000}){1000}){1000} -> too large
          a{900} -> too large
          (?<=a)b -> no look-around
          (a -> syntax of RE2
          """)
  void aPatternThatCannotBeRunIsRefused(String pattern, String cause) {
    assertThatThrownBy(() -> splitAt(pattern).analyzer())
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void filtersThatMultiplyAreStopped() {
    String grow = "{'type':'mapping','mappings':['- => ----------']}";
    String equals = "{'type':'synonym_graph','synonyms':['a => a a a a a a a a a a']}";
    String repeat = "{'type':'pattern_replace','pattern':'(.+)','replacement':'$1$1$1$1$1'}";
    String dropAll = "{'type':'length','min':99999}";

    expectRefusal(chain("standard", "char_filter", times(20, grow)), "-", "times as long");
    expectRefusal(chain("standard", "filter", times(20, equals) + "," + dropAll), "a", "steps");
    expectRefusal(chain("standard", "filter", times(20, repeat)), "a", "times as long");
  }

  @Test
  void tooManySynonymsAreRefused() {
    String all = IntStream.range(0, 1000).mapToObj(i -> "w" + i).collect(Collectors.joining(","));

    assertThatThrownBy(
            () ->
                chain("standard", "filter", "{'type':'synonym','synonyms':['" + all + "']}")
                    .analyzer())
        .hasMessageContaining("pairs of synonyms");
  }

  @Test
  void aTermThatCannotBeIndexedIsRefused() {
    expectRefusal(chain("keyword", "filter", ""), "a".repeat(32_767), "32766 bytes");
  }

  @Test
  void anAnalyzerGoesOnAfterARefusal() {
    AnalyzerSpec spec = splitAt("a*b|a");
    expectRefusal(spec, "a".repeat(100_000), "too many steps");

    assertThat(Analyzers.tokens(spec.analyzer(), "xay", 9))
        .map(Analyzers.Token::term)
        .containsExactly("x", "y");
  }

  private static void expectRefusal(AnalyzerSpec spec, String text, String cause) {
    var field = Mapping.Field.of("a", Mapping.Type.TEXT).withAnalyzer(spec);
    byte[] source = ("{\"a\":\"" + text + "\"}").getBytes(UTF_8);

    assertThatThrownBy(() -> new SourceParser(new Mapping(List.of(field), 1, 1)).validate(source))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("field [a]", cause);
  }

  private static String times(int count, String part) {
    return String.join(",", Collections.nCopies(count, part));
  }

  private static AnalyzerSpec splitAt(String pattern) {
    return spec("{'type':'pattern','pattern':'" + pattern + "'}");
  }

  private static AnalyzerSpec chain(String tokenizer, String kind, String parts) {
    return spec(
        "{'type':'custom','tokenizer':{'type':'%s'},'%s':[%s]}".formatted(tokenizer, kind, parts));
  }

  private static AnalyzerSpec spec(String json) {
    return new AnalyzerSpec("test", json.replace('\'', '"'));
  }
}
