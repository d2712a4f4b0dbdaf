package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.query.MappingChange;
import quillstone.api.query.QueryParser;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/** An exclusion loses no alternative to a stop word, and no later field to other defaults. */
class WidenedExclusionsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'simple_query_string':{'query':'smith -(will | trust)','default_operator':'and'}}",
        "{'simple_query_string':{'query':'smith -(will trust)'}}",
        "{'simple_query_string':{'query':'smith -will,trust'}}",
        "{'simple_query_string':{'query':'smith -((will))'}}",
        "{'simple_query_string':{'query':'\\'smith\\'-will'}}",
        "{'simple_query_string':{'query':'smith -(will | trus*)'}}",
        "{'simple_query_string':{'query':'smith -(will + -trust)'}}",
        "{'simple_query_string':{'query':'smith -will*','analyze_wildcard':true}}",
        "{'bool':{'must_not':{'simple_query_string':{'query':'will | trust'}}}}",
        "{'bool':{'must_not':{'match':{'body':'will trust'}}}}",
        "{'bool':{'must_not':{'match':{'body':{'query':'will trust','zero_terms_query':'all'}}}}}",
        "{'bool':{'must_not':{'match_bool_prefix':{'body':'will tru'}}}}",
        "{'bool':{'must_not':{'multi_match':{'query':'trust, will'}}}}",
        "{'bool':{'must_not':{'query_string':{'query':'will trust deed'}}}}",
        "{'query_string':{'query':'smith -(will trust)'}}",
        "{'query_string':{'query':'smith -will-trust'}}",
        "{'simple_query_string':{'query':'smith -trust&will'}}",
        "{'bool':{'must_not':{'match':{'body':'bank-of-america'}}}}",
        "{'query_string':{'query':'smith NOT body:(trust will deed)^2'}}",
        "{'query_string':{'query':'smith -will*','analyze_wildcard':true}}"
      })
  void aJobRefusesAnExcludedAlternativeThatIsAStopWord(String query) {
    assertThatThrownBy(() -> job(mapping("'*'"), query)).hasMessageContaining("indexes no word");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'simple_query_string':{'query':'bank of america -(deed | trust)'}}",
        "{'simple_query_string':{'query':'smith -(bank of america)','default_operator':'and'}}",
        "{'simple_query_string':{'query':'smith -(breach* + of + contract*)'}}",
        "{'simple_query_string':{'query':'smith -will','flags':'OR|WHITESPACE'}}",
        "{'query_string':{'query':'bank of america -(deed trust)'}}",
        "{'query_string':{'query':'smith -(bank of america)','default_operator':'and'}}",
        "{'bool':{'must_not':{'match':{'body':{'query':'bank of america','operator':'and'}}}}}",
        "{'bool':{'must_not':{'match_phrase':{'body':'bank of america'}}}}",
        "{'query_string':{'query':'smith -will-trust','default_operator':'and'}}",
        "{'search_box':{'query':'smith -will-trust'}}",
        "{'bool':{'must_not':{'match':{'body':'u.s.a. cross-claim in_re'}}}}",
        "{'bool':{'must_not':{'match':{'body':'smith & jones'}}}}"
      })
  void anyOtherStopWordIsIdle(String query) {
    assertThatCode(() -> job(mapping("'*'"), query)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          '*'    ; 'body'       ; false
          ``     ; 'body'       ; false
          ``     ; '*'          ; true
          'body' ; 'body', 'n*' ; false
          'b*'   ; 'bo*'        ; false
          'b*'   ; 'b*^2'       ; true
          """)
  void defaultFieldsMustTakeInTheSameLaterFields(String before, String after, boolean same) {
    var change = new MappingChange(mapping(before), mapping(after));
    String query = "{'query_string':{'query':'-sealed'%s}}";

    assertThat(change.keeps(each -> job(each, query.formatted("")))).isEqualTo(same);
    assertThat(change.keeps(each -> job(each, query.formatted(",'fields':['*']")))).isTrue();
  }

  private static Mapping mapping(String defaultFields) {
    return MappingJson.parse(
        bytes(
            """
            {'settings': {'query.default_field': [%s]},
             'mappings': {'properties': {'body': {'type': 'text', 'analyzer': 'english'}}}}"""
                .formatted(defaultFields)));
  }

  private static Query job(Mapping mapping, String query) {
    return new QueryParser(mapping, 0)
        .forJob()
        .parse(Options.parse("job", bytes("{'query':" + query + "}")).requiredNode("query"));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
