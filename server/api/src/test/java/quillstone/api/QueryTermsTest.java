package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The terms that queries look for are spelled as their field's are. */
class QueryTermsTest {
  private static final String OWN = "'type':'text','analyzer':'own'";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'term':{'f':'Müller'}}",
        "{'terms':{'f':['MÜLLER']}}",
        "{'prefix':{'f':'Mü'}}",
        "{'wildcard':{'f':'M\\\\Ü?l*'}}",
        "{'range':{'f':{'gte':'Mü','lt':'Mv'}}}",
        "{'fuzzy':{'f':{'value':'MÜLER','fuzziness':1}}}",
        "{'span_term':{'f':'Müller'}}",
        "{'regexp':{'f':'Müll.*'}}",
        "{'regexp':{'f':'[L-N][Üö]L{2}\\\\D\\\\S'}}",
        "{'regexp':{'f':'Straß?e'}}",
        "{'regexp':{'f':'\\'MÜ\\'.*'}}",
        "{'intervals':{'f':{'regexp':{'pattern':'Müll.*'}}}}",
        "{'query_string':{'query':'f:/Mü\\\\D+/'}}",
      })
  void everyWayOfFoldingFoldsEveryQuery(String query) throws IOException {
    for (String own :
        new String[] {
          "'type':'folded'",
          "'char_filter':['folded'],'tokenizer':'standard','filter':['folded']",
          "'tokenizer':'standard','filter':['folded','uppercase']"
        }) {
      try (var index =
          new MappedIndex("'analyzer':{'own':{" + own + "}}", OWN, "Müller Straße", "Smith")) {
        assertThat(index.hits(query)).as(own).containsExactly(0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Juvenile.*", "(Family|Juvenile) Court", "[^T]+\\\\WCOURT", "J@"})
  void aRegexpGoesThroughTheNormalizer(String regexp) throws IOException {
    try (var index =
        new MappedIndex(
            "'normalizer':{'own':{'filter':['trim','lowercase']}}",
            "'type':'keyword','normalizer':'own'",
            "Juvenile Court",
            "Tax Court")) {
      assertThat(index.hits("{'regexp':{'f':'" + regexp + "'}}")).containsExactly(0);
      assertThat(index.hits("{'query_string':{'query':'f:/" + regexp + "/'}}")).containsExactly(0);
    }
  }

  @Test
  void aNormalizerNeitherMakesAWildcardNorSparesAStar() throws IOException {
    try (var index =
        new MappedIndex(
            "'char_filter':{'c':{'type':'mapping','mappings':['x => ?','* => -']}},"
                + "'normalizer':{'own':{'char_filter':['c']}}",
            "'type':'keyword','normalizer':'own'",
            "axb",
            "a*b")) {
      assertThat(index.hits("{'wildcard':{'f':'ax*'}}")).containsExactly(0);
      assertThat(index.hits("{'prefix':{'f':'a*'}}")).containsExactly(1);
    }
  }

  @Test
  void foldingThatKeepsTheOriginalFoldsPieces() throws IOException {
    try (var index =
        new MappedIndex(
            "'filter':{'both':{'type':'asciifolding','preserve_original':true}},"
                + "'analyzer':{'own':{'tokenizer':'standard','filter':['lowercase','both']}}",
            OWN,
            "Muñoz",
            "Munoz")) {
      for (String text : new String[] {"Muño*", "m?ñoz", "muñoz~0", "[muñoz TO muñoz]"}) {
        assertThat(index.hits("{'query_string':{'query':'f:" + text + "'}}")).containsExactly(0, 1);
      }
    }
  }

  @Test
  void synonymsMayBeginWithTheSameWord() throws IOException {
    String[] equals = {"scotus", "supreme court", "supreme bench"};
    try (var index =
        new MappedIndex(
            "'filter':{'s':{'type':'synonym_graph','synonyms':['%s']}},"
                    .formatted(String.join(",", equals))
                + "'analyzer':{'own':{'tokenizer':'standard','filter':['s']}}",
            "'type':'text','analyzer':'standard','search_analyzer':'own'",
            equals)) {
      for (String text : equals) {
        assertThat(index.hits("{'match':{'f':'" + text + "'}}")).containsExactly(0, 1, 2);
        assertThat(index.hits("{'match_phrase':{'f':'" + text + "'}}")).containsExactly(0, 1, 2);
      }
    }
  }

  @Test
  void aFinishedWordIsNoPrefix() throws IOException {
    try (var index = new MappedIndex("", "'type':'text','analyzer':'english'", "War", "Warrant")) {
      assertThat(index.hits("{'match_bool_prefix':{'f':'war in'}}")).containsExactly(0);
      assertThat(index.hits("{'match_bool_prefix':{'f':'war '}}")).containsExactly(0);
      assertThat(index.hits("{'match_bool_prefix':{'f':'in war'}}")).containsExactly(0, 1);
    }
  }

  @Test
  void aWordWithSynonymsIsLoosenedAsInOpenSearch() throws IOException {
    try (var index =
        new MappedIndex(
            "'filter':{'s':{'type':'synonym_graph','synonyms':['car, auto','irs, tax office']}},"
                + "'analyzer':{'own':{'tokenizer':'standard','filter':['s']}}",
            "'type':'text','analyzer':'standard','search_analyzer':'own'",
            "auto",
            "autos",
            "tax officer",
            "office tax",
            "irs")) {
      assertThat(index.hits("{'match_bool_prefix':{'f':'car'}}")).containsExactly(0);
      assertThat(index.hits("{'match':{'f':{'query':'car','fuzziness':1}}}")).containsExactly(0);
      assertThat(index.hits("{'match_bool_prefix':{'f':'irs'}}")).containsExactly(2, 4);
      assertThat(index.hits("{'match_bool_prefix':{'f':'irs.'}}")).containsExactly(2, 4);
      assertThat(index.hits("{'match':{'f':{'query':'irs','minimum_should_match':2}}}")).isEmpty();
    }
  }

  @Test
  void aFuzzyWordMayHaveADecomposedAccent() throws IOException {
    try (var index = new MappedIndex("", "'type':'text','analyzer':'folded'", "cafés")) {
      assertThat(index.hits("{'search_box':{'query':'cafe\\u0301~1'}}")).containsExactly(0);
      assertThat(index.hits("{'search_box':{'query':'f:cafe\\u0301~1'}}")).containsExactly(0);
    }
  }

  @Test
  void aStopWordAfterSynonymsCountsTowardsTheMinimumAsInOpenSearch() throws IOException {
    try (var index =
        new MappedIndex(
            "'filter':{'s':{'type':'synonym_graph','synonyms':['car, auto']}},"
                + "'analyzer':{'own':{'tokenizer':'standard','filter':['s','stop']}}",
            "'type':'text','analyzer':'standard','search_analyzer':'own'",
            "car")) {
      assertThat(index.hits("{'match':{'f':{'query':'of car','minimum_should_match':2}}}"))
          .isEmpty();
      for (String found :
          List.of("'of car','minimum_should_match':1", "'car of','minimum_should_match':2")) {
        assertThat(index.hits("{'match':{'f':{'query':" + found + "}}}")).containsExactly(0);
      }
    }
  }

  @Test
  void aStarNeedsAWord() throws IOException {
    try (var index = new MappedIndex("", "'type':'text'", "order", "", " ... ")) {
      assertThat(index.hits("{'wildcard':{'f':'*'}}")).containsExactly(0);
      assertThat(index.hits("{'prefix':{'f':''}}")).containsExactly(0);
      assertThat(index.hits("{'exists':{'field':'f'}}")).containsExactly(0, 1, 2);
    }
  }

  @Test
  void theStopWordsOfALikenessAreFolded() throws IOException {
    try (var index = new MappedIndex("", "'type':'text','analyzer':'folded'", "Café", "Noir")) {
      assertThat(
              index.hits(
                  "{'more_like_this':{'fields':['f'],'like':'Café Noir','stop_words':['Café'],"
                      + "'min_term_freq':1,'min_doc_freq':1}}"))
          .containsExactly(1);
    }
  }
}
