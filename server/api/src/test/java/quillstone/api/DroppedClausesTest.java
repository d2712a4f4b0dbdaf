package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/** What a search may pass over is refused by whatever removes, hides or alerts. */
class DroppedClausesTest {
  private static final String DEFINITION =
      """
      {'mappings': {'properties': {'search': {'type': 'percolator'},
        'title': {'type': 'text', 'fields': {'bag': {'type': 'text', 'index_options': 'docs'}}},
        'body': {'type': 'text', 'analyzer': 'english'},
        'tags': {'type': 'text', 'index_options': 'docs'},
        'held': {'type': 'boolean'}, 'filed': {'type': 'date'}, 'year': {'type': 'long'},
        'folder': {'type': 'keyword', 'ignore_above': 12}, 'court': {'properties': {'name': {'type': 'keyword'}}},
        '@timestamp': {'type': 'date'}, '2nd_seal': {'type': 'keyword'},
        'a b': {'type': 'keyword'}, 'कोर्ट': {'type': 'keyword'}}}}""";
  private static final Mapping MAPPING = MappingJson.parse(bytes(DEFINITION));

  private static MappedIndex index;

  @BeforeAll
  static void start() throws IOException {
    index = MappedIndex.of(DEFINITION);
    index.call("PUT /archive/_doc/0", "{'title': 'Smith', '@timestamp': '2019-03-01'}");
    index.call(
        "PUT /archive/_doc/1",
        """
        {'title': 'Smith', '@timestamp': '2021-03-01', '2nd_seal': 'yes', 'a b': 'c',
         'कोर्ट': 'tax', 'folder': '/sealed/2021', 'court': {'name': 'juvenile'}}""");
  }

  @AfterAll
  static void stop() throws IOException {
    index.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          [held]   ; {'query_string':{'query':'smith -held:True'}}
          [held]   ; {'query_string':{'query':'smith OR held:yes'}}
          [filed]  ; {'query_string':{'query':'smith -filed:>01.01.2020'}}
          [filed]  ; {'query_string':{'query':'smith -file\\\\*:2020-02-30'}}
          [year]   ; {'query_string':{'query':'smith -year:2,020'}}
          [year]   ; {'query_string':{'query':'smith -year:20*'}}
          [held]   ; {'bool':{'must_not':{'match':{'held':{'query':'True','lenient':true}}}}}
          [held]   ; {'query_string':{'query':'a -True','fields':['title','held'],'lenient':true}}
          [held]   ; {'simple_query_string':{'query':'-True','fields':['held'],'lenient':true}}
          [tags]   ; {'query_string':{'query':'smith -\\'under seal\\''}}
          [tags]   ; {'search_box':{'query':'smith -\\'under seal\\''}}
          [tags]   ; {'search_box':{'query':'under /2 seal','connectors':true}}
          [tags]   ; {'bool':{'must_not':{'multi_match':{'query':'under seal','type':'phrase'}}}}
          [body]   ; {'bool':{'must_not':{'match':{'body':'will'}}}}
          [body]   ; {'bool':{'must_not':{'search_box':{'query':'the will'}}}}
          [body]   ; {'query_string':{'query':'smith -(will OR trust)'}}
          [body]   ; {'query_string':{'query':'smith AND body:will'}}
          [body]   ; {'query_string':{'query':'smith AND body:\\'to be\\''}}
          [body]   ; {'simple_query_string':{'query':'smith +-will'}}
          [body]   ; {'search_box':{'query':'smith -(will OR trust)'}}
          [body]   ; {'bool':{'must_not':{'intervals':{'body':{'match':{'query':'to be'}}}}}}
          [body]   ; {'intervals':{'body':{'match':{'query':'a trust','filter':{'not_containing':{'match':{'query':'will'}}}}}}}
          [empty]  ; {'bool':{'must_not':{'query_string':{'query':' '}}}}
          [folder] ; {'bool':{'must_not':{'term':{'folder':'/sealed/2021/tax'}}}}
          [folder] ; {'bool':{'must_not':{'terms':{'folder':['a','/sealed/2021/tax']}}}}
          [folder] ; {'search_box':{'query':'smith -folder:/sealed/2021/tax'}}
          [folder] ; {'range':{'folder':{'lt':'now-1y'}}}
          [kind]   ; {'query_string':{'query':'smith -kind:advert'}}
          [kind]   ; {'search_box':{'query':'smith kind:advert'}}
          [kind]   ; {'multi_match':{'query':'news','fields':['title','kind']}}
          [held]   ; {'search_box':{'query':'smith held: true'}}
          [held]   ; {'search_box':{'query':'smith -(held: true)'}}
          [held]   ; {'bool':{'must_not':{'search_box':{'query':'held : true'}}}}
          [held]   ; {'search_box':{'query':'smith -held=true'}}
          [held]   ; {'search_box':{'query':'smith -held：true'}}
          [held]   ; {'search_box':{'query':'smith -held:'}}
          [held]   ; {'search_box':{'query':'smith - held:true'}}
          [held]   ; {'search_box':{'query':'smith — held:true'}}
          [*o*d*]  ; {'search_box':{'query':'smith -*o*d*:§ 1983'}}
          [OR]     ; {'search_box':{'query':'smith -folder:(CA OR OR WA)'}}
          [OR]     ; {'search_box':{'query':'smith AND OR jones'}}
          [OR]     ; {'search_box':{'query':'smith -folder:(CA OR WA OR)'}}
          [minus]  ; {'search_box':{'query':'year:(-5 OR -10)'}}
          [hled]   ; {'search_box':{'query':'smith -hled: true'}}
          [hled]   ; {'search_box':{'query':'smith NOT (a OR hled: true)'}}
          [hled]   ; {'bool':{'must_not':{'search_box':{'query':'hled = true'}}}}
          [held]   ; {'search_box':{'query':'smith –held: true'}}
          [held]   ; {'search_box':{'query':'smith !held: true'}}
          [held]   ; {'search_box':{'query':'smith held != true'}}
          [filed]  ; {'search_box':{'query':'smith -filed>2015'}}
          [AND]    ; {'search_box':{'query':'smith NOT AND sealed'}}
          [NOT]    ; {'search_box':{'query':'smith -(sealed NOT news OR order)'}}
          [body]   ; {'search_box':{'query':'smith -(will (-trust)^2)'}}
          [@timestmp] ; {'search_box':{'query':'smith -@timestmp:2021'}}
          [foldr]  ; {'search_box':{'query':'smith -foldr:/sealed/2021'}}
          """)
  void onlyASearchGoesOnWithoutAClause(String named, String query) throws IOException {
    var _ = read(new QueryParser(MAPPING.allowingUnmapped(), 0), query);

    assertThat(strictReadings())
        .allSatisfy(
            reading ->
                assertThatThrownBy(() -> reading.accept(query))
                    .isInstanceOf(ApiException.class)
                    .hasMessageContaining(named));
    RawClient.Reply saved = index.call("PUT /archive/_doc/alert", "{'search':" + query + "}");
    assertThat(saved.status()).isEqualTo(400);
    assertThat(saved.body()).contains(named);
  }

  @Test
  void anotherIndexsTextOfThatNameDoesNotChangeHowAKeywordIsRead() throws IOException {
    Mapping other =
        MappingJson.parse(bytes("{'mappings':{'properties':{'folder':{'type':'text'}}}}"));
    String query = "{'search_box':{'query':'-folder:§ 1983'}}";

    assertThat(read(new QueryParser(MAPPING, 0).among(other), query))
        .isEqualTo(read(new QueryParser(MAPPING, 0), query));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query_string':{'query':'bank of america -held:true -sealed'}}",
        "{'query_string':{'query':'\\'under seal\\'','fields':['title*'],'lenient':true}}",
        "{'multi_match':{'query':'smith','fields':['title','held'],'lenient':true}}",
        "{'multi_match':{'query':'smith','fields':['title','held'],'lenient':true,'type':'cross_fields'}}",
        "{'simple_query_string':{'query':'bank of america -seal* -sealed'}}",
        "{'search_box':{'query':'bank of america § 12:30 -(the seal) http://a.example/b'}}",
        "{'search_box':{'query':'court -(breach* of contract*) -§ 198* NOT news OR order'}}",
        "{'search_box':{'query':'2020-01-01T10:00:00 filed:(>2020-01-01T10:00) 46 App.:1247'}}",
        "{'bool':{'must_not':{'multi_match':{'query':'sealed','type':'cross_fields'}}}}",
        "{'multi_match':{'query':'will','fields':['title','body']}}"
      })
  void aFieldThatCannotHoldAWordAndAStopWordAmongOthersAreNoFaults(String query)
      throws IOException {
    strictReadings().forEach(reading -> reading.accept(query));
    assertThat(index.call("PUT /archive/_doc/alert", "{'search':" + query + "}").status())
        .isIn(200, 201);
  }

  @Test
  void ignoringUnmappedFieldsExcusesNothingElse() {
    String query = "{'query_string':{'query':'smith -hled:true -held:%s'}}";
    var _ = read(new QueryParser(MAPPING, 0).forJob().ignoringUnmapped(), query.formatted("true"));

    assertThatThrownBy(
            () ->
                read(
                    new QueryParser(MAPPING, 0).forJob().ignoringUnmapped(),
                    query.formatted("True")))
        .hasMessageContaining("[held]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@timestamp:2021",
        "2nd_seal:yes",
        "a\\\\ b:c",
        "कोर्ट:tax",
        "folder:/sealed/2021",
        "court.*:juvenile"
      })
  void aSearchBoxKnowsEveryNameOfTheMapping(String clause) throws IOException {
    assertThat(index.hits("{'search_box':{'query':'%s'}}".formatted(clause))).containsExactly(1);
    assertThat(index.hits("{'search_box':{'query':'smith -%s'}}".formatted(clause)))
        .containsExactly(0);
  }

  @Test
  void aSearchBoxRefusesAPhraseThatNoTextFieldCanRun() {
    Mapping bags =
        MappingJson.parse(
            bytes(
                """
                {'mappings': {'properties': {'kind': {'type': 'keyword'},
                  'tags': {'type': 'text', 'index_options': 'docs'}}}}"""));

    assertThatThrownBy(
            () -> read(new QueryParser(bags, 0), "{'search_box':{'query':'\\'under seal\\''}}"))
        .hasMessageContaining("index_options");
  }

  private static List<Consumer<String>> strictReadings() {
    return List.of(
        query -> read(new QueryParser(MAPPING, 0).forJob(), query),
        query ->
            new QueryParser(MAPPING, 0).limited(new Query.MatchAll(), query.replace('\'', '"')));
  }

  private static Query read(QueryParser parser, String query) {
    return parser.parse(
        Options.parse("job", bytes("{'query':" + query + "}")).requiredNode("query"));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
