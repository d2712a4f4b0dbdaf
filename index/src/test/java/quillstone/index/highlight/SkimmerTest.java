package quillstone.index.highlight;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Analyzers.Token;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;

class SkimmerTest {
  private static final List<String> WORDS =
      List.of(
          "seal",
          "Sealed",
          "unsealed",
          "the",
          "of",
          "court's",
          "POSSIBILITY",
          "possible",
          "happy",
          "ties",
          "İstanbul",
          "ÉTÉ",
          "法",
          "院",
          "u.s.",
          "1,000",
          "a",
          "\uD801\uDC00x",
          "order",
          "filing");
  private static final List<String> GAPS = List.of(" ", " ", " ", ". ", "-", "", "\n", "\0", " — ");

  @ParameterizedTest
  @EnumSource
  void skimmingMarksWhatAnalyzingAllOfTheTextWould(Mapping.Analysis analysis) throws IOException {
    var random = new SplittableRandom(1);
    var field = new Mapping.Field("body", "body", Mapping.Type.TEXT, analysis, Integer.MAX_VALUE);
    Analyzer whole = Analyzers.of(new Mapping(List.of(field), 1, 1));
    int marked = 0;
    for (int i = 0; i < 3000; i++) {
      String text = text(random, 1 + random.nextInt(80));
      List<Token> tokens = Analyzers.tokens(analysis, text(random, 1 + random.nextInt(2)), 3);
      if (!tokens.isEmpty()) {
        var sought = new Sought(field, query(tokens, random));
        int chars = 1 + random.nextInt(120);
        String[] expected = snippets(whole, sought, text, chars);

        assertThat(snippets(sought.analyzer(), sought, text, chars))
            .as("%s in %s", sought.query(), text)
            .isEqualTo(expected);
        marked += expected == null ? 0 : 1;
      }
    }
    assertThat(marked).isGreaterThan(500);
  }

  private static Query query(List<Token> tokens, SplittableRandom random) {
    String first = tokens.getFirst().term();
    if (tokens.size() > 1) {
      List<String> terms = tokens.stream().map(Token::term).toList();
      List<Integer> positions = tokens.stream().map(Token::position).toList();
      return new Query.Phrase("body", terms, positions, random.nextInt(6));
    }
    return switch (random.nextInt(4)) {
      case 0 -> new Query.Wildcard("body", first + "*");
      case 1 -> new Query.Wildcard("body", "*" + first);
      default -> new Query.Term("body", first);
    };
  }

  private static String text(SplittableRandom random, int words) {
    return String.join(
        "",
        IntStream.range(0, words)
            .mapToObj(
                _ ->
                    WORDS.get(random.nextInt(WORDS.size())) + GAPS.get(random.nextInt(GAPS.size())))
            .toList());
  }

  private static String[] snippets(Analyzer analyzer, Sought sought, String text, int chars)
      throws IOException {
    var highlight = new Fetch.Highlight("body", chars, 1000, "[", "]", false);
    return (String[])
        Highlighter.lucene(highlight, analyzer, _ -> {})
            .highlightWithoutSearcher("body", sought.query(), text, 1000);
  }
}
