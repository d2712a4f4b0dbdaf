package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.input.Options;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Readings;

/** Settings mean what they do in OpenSearch, but a stored index keeps the terms that it has. */
class AnalyzerSettingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'stop','stopwords':'of, the'}                            | of the law | law  | of the law
          {'type':'keyword_marker','keywords':'laws,acts'},'porter_stem'   | laws       | laws | law
          {'type':'elision','articles':'l,d'}                              | l’an       | an   | l’an
          {'type':'word_delimiter','protected_words':'a-b,c-d'}            | a-b        | a-b  | a b
          {'type':'word_delimiter','type_table':', => ALPHA'}              | a,b        | a,b  | a,b
          {'type':'synonym','synonyms':'a, b => c'}                        | a          | c    | c
          """)
  void aListInOneTextIsCutAtCommas(String filters, String text, String terms, String stored) {
    check(filters, text, terms, stored);
  }

  @Test
  void aLenientRuleKeepsItsSoundMembers() {
    check(
        "'stop',{'type':'synonym','lenient':true,'synonyms':['irs, bureau of revenue => tax']}",
        "irs",
        "tax",
        "irs");
  }

  @Test
  void rulesGoThroughFoldingThatKeepsTheOriginal() {
    check(
        "{'type':'asciifolding','preserve_original':true},"
            + "{'type':'synonym','synonyms':['köln => cologne']}",
        "koln",
        "cologne",
        "koln");
  }

  @Test
  void patternsAreReadAsJavaReadsThem() {
    check("{'type':'pattern_replace','pattern':'[a-z&&[^c]]'}", "21cv", "21c", "21cv");
    check(
        "{'type':'pattern_replace','pattern':'" + "(.)".repeat(10) + "','replacement':'$10$11'}",
        "abcdefghij",
        "ja1",
        "a0a1");
  }

  @Test
  void theReadyMadeEdgeGramsHaveOneLetter() {
    check("'edge_ngram'", "law", "l", "l la");
  }

  @Test
  void phrasesHaveADefault() {
    Options definition =
        json(
            "{'settings':{'analysis':{'analyzer':{'default_search':{'type':'stop'},"
                + "'default_search_quoted':{'type':'simple'}}}},"
                + "'mappings':{'properties':{'f':{'type':'text'}}}}");
    Mapping.Field field =
        new MappingReader(definition, Reading.NEW).read(false, Dynamic.TRUE).field("f");

    assertThat(terms(Analyzers.ofQueries(field), "not guilty")).isEqualTo("guilty");
    assertThat(terms(Analyzers.ofPhrases(field), "not guilty")).isEqualTo("not guilty");
    assertThat(Readings.needRevision(List.of(field), List.of())).isTrue();
    assertThat(Readings.needRevision(List.of(field), List.of(field))).isFalse();
  }

  @Test
  void whatOnlyTheOldReadingAcceptsIsTakenFromStorageAlone() {
    byte[] definition =
        bytes(
            "{'settings':{'analysis':{'analyzer':{'own':{'tokenizer':'standard','filter':["
                + "{'type':'stop','stopwords':'the,of'},"
                + "{'type':'synonym_graph','synonyms':['states of america => usa']}]}}}},"
                + "'mappings':{'properties':{'f':{'type':'text','search_analyzer':'own'}}}}");

    assertThatThrownBy(() -> MappingJson.parseCreated(definition)).hasMessageContaining("rule");
    for (Mapping stored :
        List.of(
            MappingJson.parseStored(definition, Dynamic.TRUE),
            MappingJson.parseDescribed(definition))) {
      assertThat(terms(Analyzers.ofQueries(stored.field("f")), "states of america"))
          .isEqualTo("usa");
      assertThat(with(stored, "{'refresh_interval':'1s'}")).isEqualTo(stored);
    }
  }

  /** An analyzer of queries alone keeps its reading until its own settings are sent. */
  private static void checkQueries(
      String role, String filters, String text, String ofNew, String ofStored) {
    String field = "{'type':'text','analyzer':'standard','%s':'own'}".formatted(role);
    String part = "'tokenizer':{'words':{'type':'whitespace'}}";
    String own = "'analyzer':{'own':{'tokenizer':'words','filter':[%s]}}".formatted(filters);
    String definition =
        "{'settings':{'analysis':{%s,%s}},'mappings':{'properties':{'f':%s}}}"
            .formatted(part, own, field);
    Mapping first = new MappingReader(json(definition), Reading.OLD).read(false, Dynamic.TRUE);
    Mapping grown =
        MappingJson.extend(first, json("{'properties':{'f':%s,'g':%s}}".formatted(field, field)));
    Mapping last = with(grown, "{'refresh_interval':'1s','analysis.analyzer.other.type':'stop'}");

    assertThat(Readings.needRevision(last.declared(), first.declared())).isFalse();
    for (Mapping.Field each : last.fields()) {
      assertThat(terms(Analyzers.ofPhrases(each), text)).isEqualTo(ofStored);
    }
    for (String sent : List.of(part, own)) {
      Mapping revised = with(last, "{'analysis':{%s}}".formatted(sent));
      assertThat(terms(Analyzers.ofPhrases(revised.field("f")), text)).isEqualTo(ofNew);
      assertThat(Readings.needRevision(revised.declared(), last.declared()))
          .isEqualTo(!ofNew.equals(ofStored));
    }
  }

  private static Mapping with(Mapping mapping, String settings) {
    return MappingJson.withSettings(mapping, MappingJson.flatSettings(json(settings)));
  }

  private static void check(String filters, String text, String ofNew, String ofStored) {
    checkQueries("search_analyzer", filters, text, ofNew, ofStored);
    checkQueries("search_quote_analyzer", filters, text, ofNew, ofStored);
    String field = "{'type':'text','analyzer':'own','search_analyzer':'own'}";
    String definition =
        ("{'settings':{'analysis':{'analyzer':{'own':{'tokenizer':'whitespace','filter':[%s]}}}},"
                + "'mappings':{'properties':{'f':%s}}}")
            .formatted(filters, field);
    for (boolean isNew : new boolean[] {true, false}) {
      Mapping first =
          new MappingReader(json(definition), isNew ? Reading.NEW : Reading.OLD)
              .read(false, Dynamic.TRUE);
      Mapping grown =
          MappingJson.extend(first, json("{'properties':{'f':%s,'g':%s}}".formatted(field, field)));
      Mapping last = with(grown, "{'refresh_interval':'1s'}");

      assertThat(last.continues(first)).isTrue();
      for (Mapping.Field each : last.fields()) {
        assertThat(terms(Analyzers.of(each), text)).isEqualTo(isNew ? ofNew : ofStored);
        assertThat(terms(Analyzers.ofQueries(each), text)).isEqualTo(isNew ? ofNew : ofStored);
      }
    }
  }

  private static String terms(Analyzer analyzer, String text) {
    return Analyzers.tokens(analyzer, text, 99).stream()
        .map(Analyzers.Token::term)
        .collect(joining(" "));
  }

  private static Options json(String text) {
    return Options.parse("mapping", bytes(text));
  }

  private static byte[] bytes(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
