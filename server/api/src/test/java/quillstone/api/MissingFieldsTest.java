package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.input.Options;
import quillstone.api.query.QueryParser;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/** A misspelled field widens no job and no alias, even where the mapping lets a search name it. */
class MissingFieldsTest {
  private static final Mapping MAPPING = Served.COLLECTION.mapping().allowingUnmapped();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'term':{'hled':'a'}}",
        "{'terms':{'hled':['a']}}",
        "{'match':{'hled':{'query':'a','zero_terms_query':'all'}}}",
        "{'match_phrase':{'hled':'a b'}}",
        "{'match_phrase_prefix':{'hled':'a b'}}",
        "{'match_bool_prefix':{'hled':'a b'}}",
        "{'multi_match':{'query':'a','fields':['hled*']}}",
        "{'fuzzy':{'hled':'a'}}",
        "{'prefix':{'hled':'a'}}",
        "{'wildcard':{'hled':'a*'}}",
        "{'regexp':{'hled':'a'}}",
        "{'range':{'hled':{'lte':'now'}}}",
        "{'range':{'hled':{}}}",
        "{'exists':{'field':'hled'}}",
        "{'intervals':{'hled':{'match':{'query':'a'}}}}",
        "{'span_not':{'include':{'span_term':{'hled':'a'}},'exclude':{'span_term':{'hled':'b'}}}}",
        "{'query_string':{'query':'title:a AND hled:b'}}",
        "{'query_string':{'query':'_exists_:hled'}}",
        "{'query_string':{'query':'a','default_field':'hled'}}",
        "{'simple_query_string':{'query':'a','fields':['hled']}}",
        "{'function_score':{'query':{'constant_score':{'filter':{'term':{'hled':'a'}}}}}}",
        "{'dis_max':{'queries':[{'term':{'hled':'a'}}]}}"
      })
  void aClauseThatMatchesNothingIsRefusedByAJobAndWhereAnAliasExcludesIt(String clause) {
    assertThat(DraftResolver.draftsOf(limited(clause)))
        .containsExactly(new QueryDraft.Shown(new Query.MatchNone(), false));
    assertThatThrownBy(() -> readForJob(clause)).hasMessageContaining("hled");
    assertRefused(
        "{'bool':{'must_not':{'bool':{'should':[{'term':{'kind':'a'}},%s]}}}}".formatted(clause));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query_string':{'query':'-hled:a'}}",
        "{'query_string':{'query':'a AND NOT hled:[1 TO 2]','lenient':true}}",
        "{'query_string':{'query':'a OR !(b OR hled:*)','words_in_any_field':true}}",
        "{'query_string':{'query':'NOT _exists_:hled'}}",
        "{'query_string':{'query':'-a','fields':['title','hled']}}",
        "{'query_string':{'query':'the AND night','fields':['body','hled']}}",
        "{'query_string':{'query':'body:\\'sealed orders\\'','quote_field_suffix':'.hled'}}",
        "{'simple_query_string':{'query':'-a','fields':['hled']}}",
        "{'search_box':{'query':'a -hled:b'}}",
        "{'search_box':{'query':'a NOT hled:1'}}",
        "{'search_box':{'query':'a % hled:(b /5 c)','connectors':true}}"
      })
  void soIsAnyOtherClause(String clause) {
    assertRefused(clause);
  }

  @Test
  void aStarIsMissingWhereItIsNoPattern() {
    readForJob("{'bool':{'must_not':{'multi_match':{'query':'sealed','fields':['*']}}}}");
    assertThatThrownBy(() -> readForJob("{'bool':{'must_not':{'match':{'*':'sealed'}}}}"))
        .hasMessageContaining("[*]");
  }

  private static void assertRefused(String query) {
    assertThat(List.<Runnable>of(() -> limited(query), () -> readForJob(query)))
        .allSatisfy(read -> assertThatThrownBy(read::run).hasMessageContaining("hled"));
  }

  private static Query limited(String filter) {
    return new QueryParser(MAPPING, 0).limited(new Query.MatchAll(), filter.replace('\'', '"'));
  }

  private static void readForJob(String query) {
    byte[] body = ("{'query':" + query + "}").replace('\'', '"').getBytes(UTF_8);
    var _ =
        new QueryParser(MAPPING, 0)
            .forJob()
            .parse(Options.parse("job", body).requiredNode("query"));
  }
}
