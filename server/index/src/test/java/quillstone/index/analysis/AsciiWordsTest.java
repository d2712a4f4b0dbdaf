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
          "\uD800",
          "x".repeat(127),
          "9".repeat(128));

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void theTermsAreThoseOfTheStandardAnalyzer(int seed) {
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
      assertThat(cut(text.toString()))
          .as("%s", text.chars().boxed().toList())
          .isEqualTo(standard(text.toString()));
    }
  }

  @Test
  void aLongTextIsCutAlikeWhereverItsPiecesEnd() {
    for (int shift = 0; shift < 70; shift++) {
      String text =
          "x".repeat(shift) + " It's 1,000 U.S. a".repeat(500) + "-b".repeat(3000) + " é z";
      assertThat(cut(text)).isEqualTo(standard(text));
    }
  }

  private static List<String> cut(String text) {
    var tokens = new TokenList();
    AsciiWords.cut(
        text, tokens, rest -> standard(rest).forEach(term -> tokens.add(new BytesRef(term))));
    return IntStream.range(0, tokens.length())
        .mapToObj(token -> tokens.textOf(token, new BytesRef()).utf8ToString())
        .toList();
  }

  private static List<String> standard(String text) {
    List<Analyzers.Token> tokens = Analyzers.tokens(Mapping.Analysis.STANDARD, text, 10_000);
    assertThat(tokens.isEmpty() ? -1 : tokens.getLast().position()).isEqualTo(tokens.size() - 1);
    return tokens.stream().map(Analyzers.Token::term).toList();
  }
}
