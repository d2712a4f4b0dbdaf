package quillstone.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Random;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;

class ShallowPorterTest {
  private static final List<String> PIECES =
      List.of(
          "a", "b", "l", "s", "t", "e", "y", "ed", "eed", "ing", "ies", "ational", "ization", "li",
          "alli", "ness", "ful", "ement", "ion", "iti", "ll");

  @Test
  void itsTermsAreLucenes() throws IOException {
    var random = new Random(1);
    try (var own =
        AnalyzerSpec.build(
            "{\"type\":\"custom\",\"tokenizer\":{\"type\":\"keyword\"},\"filter\":{\"type\":\"porter_stem\"}}")) {
      for (int i = 0; i < 20_000; i++) {
        var word = new StringBuilder();
        for (int pieces = random.nextInt(1, 7); pieces > 0; pieces--) {
          word.append(
              random.nextInt(3) == 0
                  ? "y".repeat(random.nextInt(14, 40))
                  : PIECES.get(random.nextInt(PIECES.size())));
        }
        var whole = new KeywordTokenizer();
        whole.setReader(new StringReader(word.toString()));

        assertThat(termOf(own.tokenStream("", word.toString())))
            .isEqualTo(termOf(new PorterStemFilter(whole)));
      }
    }
  }

  private static String termOf(TokenStream terms) throws IOException {
    try (terms) {
      terms.reset();
      assertThat(terms.incrementToken()).isTrue();
      return terms.getAttribute(CharTermAttribute.class).toString();
    }
  }
}
