package quillstone.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/** Analyzers give their memory back, and no filter takes quadratic time on new text. */
class BoundedAnalysisTest {
  @Test
  void anAnalyzerLivesAsLongAsItsMappingHoweverManyOthersComeAndGo() {
    var analyzers = new BuiltAnalyzers(1 << 20);
    AnalyzerSpec kept = stopping("kept");
    var ofKept = new WeakReference<>(analyzers.of(kept));
    var edits =
        IntStream.range(0, 200)
            .mapToObj(i -> new WeakReference<>(analyzers.of(stopping("w" + i))))
            .toList();

    for (int i = 0; i < 5; i++) {
      System.gc();
      var _ = analyzers.of(stopping("later" + i));
    }

    assertThat(edits).filteredOn(each -> !each.refersTo(null)).hasSizeLessThanOrEqualTo(16);
    assertThat(analyzers.of(stopping("kept"))).isSameAs(ofKept.get()).isSameAs(analyzers.of(kept));
  }

  @Test
  void aThreadDoesNotKeepTheBuffersOfALongValue() throws IOException {
    Analyzer analyzer = whole("filter", "{'type':'lowercase'}").analyzer();
    assertThat(Analyzers.tokens(analyzer, "a".repeat(100_000), 9)).hasSize(1);

    try (TokenStream next = analyzer.tokenStream("", "a")) {
      assertThat(next.getAttribute(CharTermAttribute.class).buffer().length).isLessThan(1_000);
    }
  }

  @Test
  void gramsAreExactlyLucenes() throws IOException {
    var random = new Random(1);
    List<String> signs = List.of("a", "b", "é", "😀", " ");
    for (int i = 0; i < 2_000; i++) {
      String text =
          random.ints(random.nextInt(30), 0, 5).mapToObj(signs::get).collect(Collectors.joining());
      int min = random.nextInt(1, 5);
      int max = min + random.nextInt(4);
      boolean whole = random.nextBoolean();

      assertThat(states(text, in -> new GramFilter(in, min, max, whole)))
          .isEqualTo(states(text, in -> new NGramTokenFilter(in, min, max, whole)));
    }
  }

  /** Lucene's filter would take hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theGramsOfOneHugeTermTakeLinearTime() {
    Analyzer analyzer = whole("filter", "{'type':'ngram','min_gram':3,'max_gram':3}").analyzer();

    assertThat(Analyzers.tokens(analyzer, "seal".repeat(1_000_000), 9))
        .map(Analyzers.Token::term)
        .containsExactly("sea", "eal", "als", "lse");
  }

  @ParameterizedTest
  @CsvSource({
    "char_filter, html_strip, <?",
    "char_filter, html_strip, <a <!--#",
    "filter, icu_normalizer, \u0301\u0316",
    "filter, icu_folding, \u0301\u0316",
    "filter, folded, \u0301\u0316"
  })
  void textThatAFilterRescansIsRefusedUnlessItIsStored(String kind, String type, String piece) {
    AnalyzerSpec spec = whole(kind, "{'type':'" + type + "'}");
    var field = Mapping.Field.of("a", Mapping.Type.TEXT).withAnalyzer(spec);
    var parser = new SourceParser(new Mapping(List.of(field), 1, 1));
    String text = piece.repeat(6_000);

    parser.validate(source("<?a?> cafe\u0301 ".repeat(2_000)));
    assertThatThrownBy(() -> parser.validate(source(text))).hasMessageContaining("too many steps");
    var _ = Analyzers.tokens(spec.analyzer(), text, 9);
  }

  private static byte[] source(String text) {
    return ("{\"a\":\"" + text + "\"}").getBytes(UTF_8);
  }

  private static List<String> states(String text, UnaryOperator<TokenStream> filter)
      throws IOException {
    var words = new WhitespaceTokenizer();
    words.setReader(new StringReader(text));
    var states = new ArrayList<String>();
    try (TokenStream grams = filter.apply(words)) {
      grams.reset();
      while (grams.incrementToken()) {
        states.add(grams.reflectAsString(false));
      }
      grams.end();
      states.add(grams.reflectAsString(false));
    }
    return states;
  }

  private static AnalyzerSpec stopping(String word) {
    return spec("{'type':'standard','stopwords':['" + word + "']}");
  }

  private static AnalyzerSpec whole(String kind, String filter) {
    return spec(
        "{'type':'custom','tokenizer':{'type':'keyword'},'%s':[%s]}".formatted(kind, filter));
  }

  private static AnalyzerSpec spec(String json) {
    return new AnalyzerSpec("own", json.replace('\'', '"'));
  }
}
