package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quillstone.testkit.search.RealPassages.escaped;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.testkit.search.RealPassages;
import quillstone.testkit.search.RealText;

/** A passage of real text, however it is typeset, is found by its words and by any run of them. */
class OwnPassageTest {
  private static final int PASSAGES = Integer.getInteger("passages", 80);
  private static final int WORDS = 10;
  private static final String FOLDING = "'char_filter':['folded'],'tokenizer':'standard'";
  private static final String SYNONYMS = "'synonyms':['us, united states','sec, section']";
  private static final String ZEROS = "{'type':'pattern_replace','pattern':'^0*','replacement':''}";

  /** A text in which the analyzer finds no term matches all. */
  private static final List<String> FORMS =
      List.of(
          "{'match':{'f':{'query':'@','operator':'and','zero_terms_query':'all'}}}",
          "{'match_phrase':{'f':{'query':'@','zero_terms_query':'all'}}}");

  private static RealPassages passages;

  @BeforeAll
  static void read() throws IOException {
    assumeTrue(RealText.isPresent());
    passages = new RealPassages();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'standard'",
        "'type':'english'",
        "'type':'french'",
        "'type':'simple'",
        "'type':'whitespace'",
        "'type':'stop'",
        "'type':'pattern'",
        "'type':'snowball'",
        "'tokenizer':'whitespace','filter':['word_delimiter_graph','lowercase']",
        "'tokenizer':'standard','filter':['lowercase',{'type':'synonym'," + SYNONYMS + "}]",
        "'tokenizer':'whitespace','filter':['icu_folding','elision','apostrophe','trim']",
        "'tokenizer':'whitespace','filter':[{'type':'word_delimiter'}," + ZEROS + ",'folded']",
        "'tokenizer':'whitespace','filter':[{'type':'word_delimiter','preserve_original':true},"
            + ZEROS
            + "]",
        "'tokenizer':'standard','filter':['lowercase','keyword_repeat','kstem']"
      })
  void byItsOwnSpelling(String analyzer) throws IOException {
    check("'analyzer':{'default':{" + analyzer + "}}", "'type':'text'", false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'default':{'type':'folded'}",
        "'default':{" + FOLDING + ",'filter':['folded','stop','porter_stem']}",
        "'default':{'type':'folded'},'default_search':{"
            + FOLDING
            + ",'filter':['folded',{'type':'synonym_graph',"
            + SYNONYMS
            + "}]}",
        "'default':{'type':'folded'},'default_search':{"
            + FOLDING
            + ",'filter':['folded',{'type':'synonym',"
            + SYNONYMS
            + "}]}"
      })
  void byAnySpellingIfItIsFolded(String analyzers) throws IOException {
    check("'analyzer':{" + analyzers + "}", "'type':'text'", true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inTheShippedMappings(boolean legal) throws IOException {
    if (legal) {
      check(MappedIndex.legalAnalysis(), "'type':'text'", true);
    } else {
      check("", "'type':'text','analyzer':'folded'", true);
    }
  }

  private static void check(String analysis, String field, boolean folds) throws IOException {
    var random = new SplittableRandom(Long.getLong("seed", 1));
    List<List<String>> plain =
        Stream.generate(() -> passages.words(random, WORDS)).limit(PASSAGES).toList();
    List<List<String>> shown = plain.stream().map(it -> RealPassages.typeset(random, it)).toList();
    var missed = new ArrayList<String>();
    try (var index =
        new MappedIndex(
            analysis, field, shown.stream().map(OwnPassageTest::text).toArray(String[]::new))) {
      for (int id = 0; id < PASSAGES; id++) {
        List<String> typed = folds ? plain.get(id) : shown.get(id);
        List<String> retyped = folds ? RealPassages.typeset(random, typed) : typed;
        var texts = new ArrayList<>(List.of(text(typed), text(retyped)));
        for (int from = 0; from < WORDS; from++) {
          List<String> words = random.nextBoolean() ? typed : retyped;
          texts.add(text(words.subList(from, Math.min(WORDS, from + random.nextInt(1, 5)))));
        }
        for (String text : texts) {
          for (String form : FORMS) {
            String query = form.replace("@", text);
            String only =
                "{'bool':{'must':%s,'filter':{'ids':{'values':['%d']}}}}".formatted(query, id);
            if (index.hits(only).isEmpty()) {
              missed.add(query + " misses " + text(shown.get(id)));
            }
          }
        }
      }
    }
    assertThat(missed.stream().limit(5)).as("%d under %s", missed.size(), analysis).isEmpty();
  }

  private static String text(List<String> words) {
    return escaped(String.join(" ", words));
  }
}
