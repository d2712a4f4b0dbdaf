package quillstone.index.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

class AsciiWordsTest {
  /** Among them are an accent, a joiner, a keycap, an emoji, Hebrew, Thai and a lone surrogate. */
  private static final List<String> PIECES =
      List.of(
          "a",
          "Z",
          "1",
          "0",
          " ",
          " ",
          "\n",
          ".",
          "'",
          ":",
          ",",
          ";",
          "_",
          "\"",
          "-",
          "#",
          "*",
          "é",
          "İ",
          "\u0301",
          "\u200D",
          "\uFE0F\u20E3",
          "\uD83D\uDE00",
          "\u05D0",
          "\u0E01",
          "中",
          "\u2019",
          "`",
          "\u00AD",
          "\u00AD\r\n",
          "\r",
          "\u02BB",
          "\u2028",
          "\u200B",
          "\u202F",
          "ー",
          "\uD800",
          "x".repeat(127),
          "9".repeat(128));

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void theTermsAreThoseOfLucenesAnalyzer(int seed) {
    var random = new SplittableRandom(seed);
    for (int i = 0; i < 30_000; i++) {
      int variety = 1 + random.nextInt(PIECES.size());
      var text = new StringBuilder();
      for (int left = random.nextInt(24); left > 0; left--) {
        text.append(
            random.nextInt(8) == 0
                ? Character.toString(random.nextInt(128))
                : PIECES.get(random.nextInt(variety)));
      }
      expectSameTerms(text.toString());
    }
  }

  @Test
  void aLongTextIsCutAlikeWhereverItsPiecesEnd() {
    for (int shift = 0; shift < 70; shift++) {
      String text =
          "x".repeat(shift) + " It's 1,000 U.S. a".repeat(500) + "-b".repeat(3000) + " é z";
      expectSameTerms(text);
    }
  }

  private static void expectSameTerms(String text) {
    for (var analysis :
        List.of(
            Mapping.Analysis.STANDARD, Mapping.Analysis.FOLDED, Mapping.Analysis.EARLIER_FOLDED)) {
      assertThat(cut(analysis, text))
          .as(() -> analysis + " of " + text.chars().boxed().toList())
          .isEqualTo(byLucene(analysis, text));
    }
  }

  private static List<String> cut(Mapping.Analysis analysis, String text) {
    var analyzer =
        new FieldAnalyzer(
            new Mapping.Field("a", "a", Mapping.Type.TEXT, analysis), AnalysisMeter.unlimited());
    analyzer.add(text);
    TokenList tokens = analyzer.tokens();
    return IntStream.range(0, tokens.length())
        .mapToObj(token -> tokens.textOf(token, new BytesRef()).utf8ToString())
        .toList();
  }

  private static List<String> byLucene(Mapping.Analysis analysis, String text) {
    List<Analyzers.Token> tokens = Analyzers.tokens(analysis, text, 10_000);
    long words = tokens.stream().map(Analyzers.Token::offset).distinct().count();
    assertThat(tokens.isEmpty() ? -1 : tokens.getLast().position()).isEqualTo(words - 1);
    return tokens.stream().map(Analyzers.Token::term).toList();
  }
}
