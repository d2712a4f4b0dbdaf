package quillstone.analysis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.miscellaneous.KeywordRepeatFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.junit.jupiter.api.Test;

/** What bounds the work on new text leaves the terms of stored text as they were. */
class LongValuesTest {
  private static final String TRANSFORM = "{'type':'icu_transform','id':'Any-Latin; Lower'}";

  @Test
  void aTermIsSplitAsByLucenesFilterAlone() {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      int flags = random.nextInt(1024);
      boolean repeats = random.nextBoolean();
      String text =
          random
              .ints(30, 0, 9)
              .mapToObj(it -> "abS1-.'s ".substring(it, it + 1))
              .collect(joining());
      UnaryOperator<TokenStream> lucene = in -> new WordDelimiterGraphFilter(in, flags, null);
      try (Analyzer plain = splitting(repeats, lucene);
          Analyzer ours = splitting(repeats, in -> new LongTermParts(in, lucene))) {
        assertThat(statesOf(ours, text)).as(text).isEqualTo(statesOf(plain, text));
        assertThat(statesOf(ours, text)).as("again").isEqualTo(statesOf(plain, text));
      }
    }
  }

  @Test
  void aTermThatIsTooLongToNormalizeIsRefusedOnlyIfItIsNew() {
    Analyzer analyzer = analyzer("keyword", "{'type':'arabic_normalization'}");
    String text = "ح" + "\u064e".repeat(70_000);

    assertThatThrownBy(() -> Rescans.charged(() -> statesOf(analyzer, text)))
        .hasMessageContaining("at most 65536 characters");
    assertThat(statesOf(analyzer, text).getFirst()).contains("term=ح,");
  }

  @Test
  void aNewTermThatWouldOverflowTheStemmersStackIsRefused() {
    for (String filter : List.of("{'type':'porter_stem'}", "{'type':'stemmer'}")) {
      Analyzer analyzer = analyzer("keyword", filter);

      assertThat(Rescans.charged(() -> statesOf(analyzer, "y".repeat(999) + "ing"))).isNotEmpty();
      assertThatThrownBy(
              () -> Rescans.charged(() -> statesOf(analyzer, "y".repeat(30_001) + "ing")))
          .hasMessageContaining("y's in a row");
    }
  }

  @Test
  void aDocumentsValuesShareOneLimit() {
    Analyzer analyzer = analyzer("keyword", "{'type':'german_normalization'}");
    String text = "b".repeat(60_000);
    Runnable values = () -> IntStream.range(0, 40).forEach(_ -> statesOf(analyzer, text));

    assertThatThrownBy(() -> Rescans.runCharged(0, values)).hasMessageContaining("one document");
  }

  @Test
  void anIdeographIsPaidForOnceInAValue() {
    Analyzer analyzer = analyzer("whitespace", TRANSFORM);
    var checks = new ArrayList<String>();
    String repeated = "法院 ".repeat(300);
    String different =
        IntStream.range(0, 300).mapToObj(i -> (char) ('法' + i) + "院").collect(joining(" "));

    for (String text : List.of(repeated, different)) {
      var _ = AnalysisDeadline.within(() -> checks.add(text), () -> statesOf(analyzer, text));
    }

    assertThat(checks).containsOnly(different);
  }

  @Test
  void onlyWorkThatIsSurelyQuickStaysOnAHurriedThread() {
    Analyzer plain = analyzer("whitespace", "{'type':'ngram'}");

    assertThat(ifQuick(plain, "a short text")).isNotEmpty();
    assertThat(ifQuick(plain, "a long text ".repeat(10_000))).isNull();
    assertThat(ifQuick(analyzer("whitespace", TRANSFORM), "法")).isNull();
    assertThat(ifQuick(plain, "a short text")).isEqualTo(statesOf(plain, "a short text"));
  }

  private static List<String> ifQuick(Analyzer analyzer, String text) {
    return AnalysisDeadline.ifQuick(
        () -> AnalysisDeadline.within(() -> {}, () -> statesOf(analyzer, text)));
  }

  private static Analyzer analyzer(String tokenizer, String filter) {
    String definition =
        "{'type':'custom','tokenizer':{'type':'%s'},'filter':%s}".formatted(tokenizer, filter);
    return AnalyzerSpec.build(definition.replace('\'', '"'));
  }

  private static Analyzer splitting(boolean repeats, UnaryOperator<TokenStream> splitter) {
    return new Analyzer() {
      @Override
      protected TokenStreamComponents createComponents(String field) {
        var source = new WhitespaceTokenizer();
        TokenStream words = repeats ? new KeywordRepeatFilter(source) : source;
        return new TokenStreamComponents(source, new PorterStemFilter(splitter.apply(words)));
      }
    };
  }

  /** All the attributes at each term, and at the end. */
  private static List<String> statesOf(Analyzer analyzer, String text) {
    var states = new ArrayList<String>();
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      stream.reset();
      while (stream.incrementToken()) {
        states.add(stream.reflectAsString(false));
      }
      stream.end();
      states.add(stream.reflectAsString(false));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return states;
  }
}
