package quillstone.analysis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ibm.icu.text.Transliterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.pattern.PatternCaptureGroupTokenFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaterPartsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'tokenizer':{'type':'icu_tokenizer'} | 北京大学 ภาษาไทย | 0:北京 1:大学 2:ภาษา 3:ไทย
          'tokenizer':{'type':'path_hierarchy','skip':1} | /a/b | 0:/b
          'tokenizer':{'type':'letter'},'filter':{'type':'unique'} | a b a c | 0:a 1:b 2:c
          'tokenizer':{'type':'letter'},'filter':{'type':'icu_transform','id':'Any-Latin; Latin-ASCII'} | Чехов | 0:Cehov
          'tokenizer':{'type':'letter'},'char_filter':{'type':'icu_normalizer'} | Ⅻ ﬁn | 0:xii 1:fin
          """)
  void eachGivesItsTerms(String parts, String text, String terms) throws IOException {
    assertThat(spec(parts).hasLaterParts()).isTrue();
    assertThat(termsOf(spec(parts).analyzer(), text)).containsExactly(terms.split(" "));
  }

  @Test
  void capturesWhatLucenesFilterDoes() throws IOException {
    var random = new Random(1);
    List<String> patterns = List.of("(a+)", "((a)(b*))", "(b)?(c)", "([^@]+)@(.*)", "a", "(c*)");
    for (int round = 0; round < 300; round++) {
      List<String> chosen =
          random.ints(1 + random.nextInt(3), 0, patterns.size()).mapToObj(patterns::get).toList();
      boolean whole = random.nextBoolean();
      String text =
          random.ints(30, 0, 5).mapToObj(it -> "abc@ ".substring(it, it + 1)).collect(joining());
      AnalyzerSpec ours =
          spec(
              "'tokenizer':{'type':'whitespace'},'filter':{'type':'pattern_capture','preserve_original':%s,'patterns':['%s']}"
                  .formatted(whole, String.join("','", chosen)));
      try (var lucene =
          new Analyzer() {
            @Override
            protected TokenStreamComponents createComponents(String field) {
              Tokenizer words = new WhitespaceTokenizer();
              Pattern[] compiled = chosen.stream().map(Pattern::compile).toArray(Pattern[]::new);
              return new TokenStreamComponents(
                  words,
                  new RemoveDuplicatesTokenFilter(
                      new PatternCaptureGroupTokenFilter(words, whole, compiled)));
            }
          }) {
        assertThat(termsOf(ours.analyzer(), text))
            .as("%s %s in %s", whole, chosen, text)
            .isEqualTo(termsOf(lucene, text));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'tokenizer':{'type':'path_hierarchy'} | /a
          'tokenizer':{'type':'keyword'},'filter':{'type':'icu_transform','id':'Any-Latin'} | щ
          'tokenizer':{'type':'keyword'},'char_filter':{'type':'icu_normalizer'} | \u0316\u0301
          """)
  void noneTakesQuadraticTime(String parts, String piece) {
    assertThatThrownBy(() -> termsOf(spec(parts).analyzer(), piece.repeat(50_000)))
        .isInstanceOf(InvalidValueException.class);
  }

  @Test
  void transformsThatMultiplyATermAreStopped() {
    // The last leaves nothing, so the term is too long only between them.
    String id = "Any-Name;".repeat(4) + "Any-Remove";
    String parts =
        "'tokenizer':{'type':'letter'},'filter':{'type':'icu_transform','id':'%s'}".formatted(id);

    assertThatThrownBy(() -> termsOf(spec(parts).analyzer(), "lease"))
        .isInstanceOf(InvalidValueException.class);
  }

  @Test
  void aChainOfTransformsGivesWhatIcuDoes() throws IOException {
    var random = new Random(1);
    String letters = "aÉßщЧάΩ北한カ\u0301ﬁ";
    for (String id :
        List.of(
            "Any-Latin; NFD; [:Mn:] Remove; NFC",
            "[:Cyrillic:]; Any-Latin; Upper",
            "Greek-Latin")) {
      AnalyzerSpec ours =
          spec(
              "'tokenizer':{'type':'keyword'},'filter':{'type':'icu_transform','id':'%s'}"
                  .formatted(id));
      for (int round = 0; round < 100; round++) {
        String text =
            random
                .ints(12, 0, letters.length())
                .mapToObj(it -> letters.substring(it, it + 1))
                .collect(joining());
        assertThat(termsOf(ours.analyzer(), text))
            .containsExactly("0:" + Transliterator.getInstance(id).transliterate(text));
      }
    }
  }

  private static AnalyzerSpec spec(String parts) {
    return new AnalyzerSpec("a", ("{'type':'custom'," + parts + "}").replace('\'', '"'));
  }

  private static List<String> termsOf(Analyzer analyzer, String text) throws IOException {
    var terms = new ArrayList<String>();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      for (int position = -1; stream.incrementToken(); ) {
        position += step.getPositionIncrement();
        terms.add(position + ":" + term);
      }
      stream.end();
    }
    return terms;
  }
}
