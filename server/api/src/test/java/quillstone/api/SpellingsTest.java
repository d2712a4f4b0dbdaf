package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.search.RealPassages.escaped;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exactly which texts a spelling finds, where an analyzer could lose a part of either. */
class SpellingsTest {
  static List<String> foldingAnalyzers() throws IOException {
    return List.of(
        "'analyzer':{'default':{'type':'folded'}}",
        "'analyzer':{'default':{'char_filter':['folded'],'tokenizer':'standard',"
            + "'filter':['folded','porter_stem','uppercase']}}",
        MappedIndex.legalAnalysis());
  }

  @ParameterizedTest
  @MethodSource("foldingAnalyzers")
  void anOkinaIsAnApostropheOrNothing(String analysis) throws IOException {
    for (String mark : List.of("ʻ", "ʿ", "ʾ", "ʹ", "ˈ")) {
      try (var index =
          index(analysis, "of Hawai" + mark + "i v", "of Hawai`i v", "of Hawaii v", "we'll")) {
        assertThat(phrase(index, "of Hawai'i v")).as(mark).containsExactly(0, 1);
        assertThat(phrase(index, "of Hawaii v")).as(mark).containsExactly(0, 2);
        assertThat(phrase(index, "of Hawai" + mark + "i v")).containsExactly(0, 1, 2);
        assertThat(phrase(index, "Hawaii Hawai'i")).isEmpty();
        assertThat(phrase(index, "well")).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPieceOfAWordTakesItForAnApostrophe(boolean legal) throws IOException {
    String analysis = legal ? MappedIndex.legalAnalysis() : foldingAnalyzers().getFirst();
    try (var index = index(analysis, "Kaʻahumanu", "Ka'ahumanu", "ʻokina")) {
      for (String query :
          List.of(
              "{'term':{'f':'Kaʻahumanu'}}",
              "{'prefix':{'f':'Kaʻa'}}",
              "{'wildcard':{'f':'Kaʻa*u'}}",
              "{'query_string':{'query':'Kaʻahu*'}}")) {
        assertThat(index.hits(query)).as(query).containsExactly(0, 1);
      }
      assertThat(index.hits("{'prefix':{'f':'ʻoki'}}")).containsExactly(2);
    }
  }

  @ParameterizedTest
  @MethodSource("foldingAnalyzers")
  void aPhraseMayHaveManyWordsWithAnOkina(String analysis) throws IOException {
    String text = "Hawaiʻi Oʻahu Kauaʻi and Molokaʻi Lānaʻi Niʻihau Kahoʻolawe ".repeat(2);
    try (var index =
        index(
            analysis,
            text,
            text.replace("ʻ", "'"),
            text.replace("ʻ", ""),
            text.replace("and", "or"))) {
      assertThat(phrase(index, text)).containsExactly(0, 1, 2);
    }
  }

  @ParameterizedTest
  @MethodSource("foldingAnalyzers")
  void aWordGoesOnAtTheNextLineHoweverThatIsIndented(String analysis) throws IOException {
    String[] texts =
        Stream.of("\n     ", " \n", "\t\r\n\t", "\n\f", "\f", "\u2028\u00A0", " ", "\n\n")
            .map(gap -> "lacks juris\u00AD" + gap + "diction over")
            .toArray(String[]::new);
    try (var index = index(analysis, texts)) {
      assertThat(phrase(index, "lacks jurisdiction over")).containsExactly(0, 1, 2, 3, 4, 5);
      assertThat(phrase(index, "juris diction")).containsExactly(6, 7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'folded'", ",'lowercase','porter_stem'"})
  void anEmptyTermHoldsItsPlace(String later) throws IOException {
    String analysis =
        "'analyzer':{'default':{'tokenizer':'whitespace','filter':["
            + "{'type':'word_delimiter','split_on_numerics':false,'preserve_original':true},"
            + "{'type':'pattern_replace','pattern':'^0*','replacement':''}%s]}}".formatted(later);
    try (var index = index(analysis, "1:00-cv-00456", "1:21-cv-00456", "$1,000", "$1")) {
      assertThat(phrase(index, "1:00-cv-00456")).containsExactly(0);
      assertThat(phrase(index, "00-cv-456")).containsExactly(0);
      assertThat(phrase(index, "$1,000")).contains(2).doesNotContain(1, 3);
    }
  }

  @Test
  void theLegalMappingKeepsTheWordSection() throws IOException {
    List<String> citations =
        List.of("42 U.S.C. section 1983", "42 USC Sec. 1983", "42 U. S. C. § 1983", "42 usc 1983");
    String[] texts =
        Stream.concat(citations.stream(), Stream.of("42 U.S.C. note 1983")).toArray(String[]::new);
    try (var index = index(MappedIndex.legalAnalysis(), texts)) {
      assertThat(phrase(index, "section 1983")).containsExactly(0);
      assertThat(phrase(index, "sec. 1983")).containsExactly(1);
      for (String citation : citations) {
        assertThat(phrase(index, citation)).as(citation).containsExactly(0, 1, 2, 3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "347 U.S. 483|347 U. S. 483|347 US 483|347 u.s. 483",
        "42 U.S.C. § 1983|42 U. S. C. §1983|42 USC 1983|42 usc sec. 1983|42 U.S.C. Section 1983",
        "29 C.F.R. § 1630.2|29 CFR §1630.2|29 C. F. R. section 1630.2",
        "18 U.S.C.A. Secs. 371|18 USCA 371|18 U. S. C. A. sections 371",
        "74 S.Ct. 686|74 S. Ct. 686|74 SCt 686",
        "98 F.Supp.2d 797|98 F. Supp. 2d 797",
        "5 F.3d 12|5 F. 3d 12|5 F3d 12"
      })
  void eachSpellingOfACitationFindsAllOfThem(String citations) throws IOException {
    String[] texts = citations.split("\\|", -1);
    try (var index = index(MappedIndex.legalAnalysis(), texts)) {
      for (String text : texts) {
        assertThat(phrase(index, text)).as(text).hasSameSizeAs(texts);
      }
    }
  }

  @Test
  void aPhraseMayHaveSeveralCitations() throws IOException {
    String text =
        "see 42 U.S.C. § 1983, 28 U.S.C. Sec. 1331 and 29 C.F.R. 1630.2 or 5 USC 552, 7 CFR 1";
    try (var index =
        index(
            MappedIndex.legalAnalysis(),
            text,
            text.replace("§", "section").replace("Sec.", ""),
            text.replace("§", "note"))) {
      assertThat(phrase(index, text)).containsExactly(0, 1);
    }
  }

  @Test
  void theLegalMappingIgnoresTheCapitalsOfAQuery() throws IOException {
    try (var index =
        index(MappedIndex.legalAnalysis(), "give us that", "GIVE US THAT", "347 U.S. 483")) {
      assertThat(phrase(index, "GIVE US THAT")).containsExactly(0, 1);
      assertThat(phrase(index, "give us that")).containsExactly(0, 1);
      assertThat(phrase(index, "347 US 483")).containsExactly(2);
      assertThat(phrase(index, "give U.S. that")).doesNotContain(0);
    }
  }

  private static MappedIndex index(String analysis, String... texts) throws IOException {
    return new MappedIndex(
        analysis, "'type':'text'", Stream.of(texts).map(it -> escaped(it)).toArray(String[]::new));
  }

  private static List<Integer> phrase(MappedIndex index, String text) throws IOException {
    return index.hits("{'match_phrase':{'f':'" + escaped(text) + "'}}");
  }
}
