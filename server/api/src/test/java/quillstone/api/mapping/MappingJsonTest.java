package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.Mapping.Field;

class MappingJsonTest {
  @Test
  void readsTheBodyThatCreatesAnIndexAndWritesItsFieldsBack() {
    Mapping mapping =
        parse(
            """
            {'settings':{'index':{'similarity':{'default':{'type':'BM25','k1':0.9,'b':0.4}}}},
             'mappings':{'properties':{
               'body':{'type':'text','analyzer':'english',
                       'fields':{'raw':{'type':'keyword','ignore_above':9}}},
               'court':{'properties':{'fee':{'type':'float'}}}}}}
            """);
    assertThat(mapping.k1()).isEqualTo(0.9f);
    assertThat(mapping.b()).isEqualTo(0.4f);
    assertThat(mapping.fields())
        .containsExactly(
            new Field("body", "body", Mapping.Type.TEXT, Analysis.ENGLISH),
            new Field("body.raw", "body", Mapping.Type.KEYWORD, Analysis.STANDARD, 9),
            Field.of("court.fee", Mapping.Type.DOUBLE))
        .isEqualTo(MappingJson.parse(MappingJson.format(mapping)).fields());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'meta':{'enabled':false},'meta.x':{'type':'keyword'}",
        "'a.b':{'enabled':false},'a.b.c.d':{'type':'text'},'a.b.e':{'enabled':false}",
        "'a':{'type':'text'},'a.b':{'enabled':false}"
      })
  void readsBackAPathThatIsDisabledAndHasFields(String properties) {
    Mapping mapping = parse("{'properties':{" + properties + "}}");

    Mapping read = MappingJson.parse(MappingJson.format(mapping));

    assertThat(read.fields()).isEqualTo(mapping.fields());
    assertThat(read.disabled()).containsExactlyInAnyOrderElementsOf(mapping.disabled());
  }

  @Test
  void readsItAsAnEarlyReleasesBackupHasIt() {
    String nested =
        """
        {"mappings":{"dynamic":"false","properties":{
          "title":{"type":"text"},
          "meta":{"properties":{"x":{"type":"keyword"},"y":{"properties":{"z":{"type":"long"}}}},
                  "type":"object","enabled":false},
          "notes":{"type":"object","enabled":false,"properties":{"ignored":{"type":"text"}}}}}}
        """;

    Mapping read = MappingJson.parseStored(nested.getBytes(UTF_8), FieldRules.Dynamic.FALSE);

    assertThat(read.fields())
        .map(Field::name)
        .containsExactlyInAnyOrder("title", "meta.x", "meta.y.z");
    assertThat(read.disabled()).containsExactlyInAnyOrder("meta", "notes");
  }

  @Test
  void readsTheDefaultFieldsBack() {
    assertThat(MappingJson.parse(MappingJson.format(Mapping.DEFAULT))).isEqualTo(Mapping.DEFAULT);
  }

  @Test
  void readsEveryOptionBack() {
    Mapping mapping =
        parse(
            """
            {'settings':{'refresh_interval':'5s','index.mapping.ignore_malformed':true},
             'mappings':{'properties':{
               'a':{'type':'text','term_vector':'with_offsets','meta':{'unit':'x'}},
               'b':{'type':'boolean','null_value':true,'ignore_malformed':false},
               'c':{'type':'date_nanos','format':'yyyy','null_value':'1999'},
               'd':{'type':'wildcard','ignore_above':9},
               'e':{'type':'long','null_value':7,'index':false},
               'f':{'type':'text','index':false,'copy_to':['a','d']}}}}
            """);

    assertThat(mapping.fields())
        .map(Field::ignoreMalformed)
        .containsExactly(false, false, true, false, true);
    assertThat(mapping.unindexed()).map(Field::name).containsExactly("f");
    String described =
        "{'settings':%s,'mappings':%s}"
            .formatted(
                MappingJson.formatSettings(mapping),
                new String(MappingJson.format(mapping), UTF_8));
    assertThat(parse(described)).isEqualTo(mapping);
  }

  @Test
  void readsAnalyzersBack() throws IOException {
    Path home = Path.of(System.getProperty("quillstone.home"));
    Mapping mapping =
        MappingJson.parse(
            Files.readAllBytes(
                home.resolve("verify/system-tests/src/test/resources/mappings/analyzers.json")));
    String described =
        "{\"mappings\":%s,\"settings\":%s}"
            .formatted(
                new String(MappingJson.format(mapping), UTF_8),
                MappingJson.formatSettings(mapping));

    assertThat(MappingJson.parse(described.getBytes(UTF_8))).isEqualTo(mapping);
  }

  @Test
  void namesEveryFaultOfItsAnalyzers() {
    String json =
        """
        {'settings':{'analysis':{
           'filter':{'f':{'type':'synonym','synonyms_path':'a.txt'},'g':{'type':'stemmer','language':'elvish'},
                     'h':{'type':'stop','colour':1},'i':{'type':'ngram','min_gram':5,'max_gram':4}},
           'char_filter':{'j':{'type':'pattern_replace','pattern':'a','replacement':'$1'},'k':{'mappings':[]}},
           'normalizer':{'n':{'filter':['stop']}},
           'analyzer':{'a':{'tokenizer':'standard','filter':['f','g']},'b':{'type':'custom'}}}},
         'mappings':{'properties':{'a':{'type':'text','analyzer':'a','search_analyzer':'absent'}}}}
        """;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> parse(json))
        .withMessageContainingAll(
            "[synonyms_path]",
            "[elvish]",
            "[colour]",
            "[max_gram]",
            "no group 1",
            "[k]: [type]",
            "normalizer [n]",
            "needs [tokenizer]",
            "[absent]");
  }

  @Test
  void keepsTheOrderOfAShardsDocuments() {
    String json =
        "{'settings':{'index.sort':%s},'mappings':{'properties':{'text':{'type':'text'},'court':{'type':'keyword'},'filed':{'type':'date'}}}}";
    Mapping mapping = parse(json.formatted("{'field':['court','filed'],'order':['asc','desc']}"));

    assertThat(mapping.sort())
        .containsExactly(new Mapping.Sort("court", false), new Mapping.Sort("filed", true));
    assertThat(MappingJson.withSettings(mapping, JsonNodeFactory.instance.objectNode()).sort())
        .isEqualTo(mapping.sort());
    for (String wrong :
        List.of(
            "{'field':'text'}",
            "{'field':'absent'}",
            "{'field':'court','order':'up'}",
            "{'order':'asc'}")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> parse(json.formatted(wrong)))
          .withMessageContaining("index.sort");
    }
  }

  @Test
  void namesEveryFaultAtOnce() {
    String json =
        """
        {'settings':{'colour':1,'similarity.default.b':7},'mappings':{'properties':{
           'a':{'type':'join','relations':{}},
           'b':{'type':'text','norms':false,'boost':2,'copy_to':'a','size':1,'shape':2},
           'c':{'properties':{'d':{},'e':7}}}}}
        """;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> parse(json))
        .withMessageContainingAll(
            "[colour]",
            "default.b]",
            "[join]",
            "[norms]",
            "[boost]",
            "[size]",
            "[shape]",
            "[c.d]",
            "[c.e]")
        .withMessageNotContaining("copy_to");
  }

  @Test
  void saysWhichUnmappedFieldsASearchMayName() {
    String properties = "{'properties':{'a':{'type':'text'},'notes':{'enabled':false}}}";
    Mapping some = parse(properties);
    assertThat(Stream.of("notes", "notes.x", "notesy", "b").filter(some::ignores))
        .containsExactly("notes", "notes.x");
    assertThat(MappingJson.parse(MappingJson.format(some))).isEqualTo(some);

    String all =
        "{'settings':{'index.query.parse.allow_unmapped_fields':true},'mappings':"
            + properties
            + "}";
    assertThat(parse(all).ignores("b")).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {} | from 1 to 1000 fields
          {'properties':{'a':{'type':'geo_point'}}} | [geo_point]
          {'properties':{'a':{'type':'text','analyzer':'klingon'}}} | [klingon]
          {'properties':{'a':{'type':'keyword','normalizer':'french'}}} | normalizer [french]
          {'properties':{'a':{'type':'keyword','analyzer':'french'}}} | [analyzer]
          {'properties':{'a':{'type':'text','norms':false}}} | [norms]
          {'properties':{'a':{'type':'text','index':false}}} | that are indexed
          {'properties':{'a':{'type':'long','null_value':'none'}}} | [null_value] of [a]
          {'properties':{'a':{'type':'text','null_value':'none'}}} | [null_value]
          {'properties':{'a':{'type':'text','copy_to':'b'}}} | [copy_to] of [a]
          {'properties':{'a':{'type':'text','fields':{'b':{'type':'text','copy_to':'a'}}}}} | [copy_to]
          {'settings':{'default_pipeline':'a'},'properties':{'a':{'type':'text'}}} | [default_pipeline]
          {'properties':{'_id':{'type':'keyword'}}} | may not start with _
          {'properties':{'a':{'type':'text'},'a.b':{'type':'text'}}} | clashes
          {'properties':{'a':{'type':'text'},'b':{}}} | field [b] has no [type]
          {'properties':{'a':{'type':'date','format':'yyyy-bb'}}} | [yyyy-bb]
          {'dynamic':'runtime','properties':{'a':{'type':'text'}}} | [runtime]
          {'dynamic':true,'dynamic_templates':[{'t':{'mapping':{'type':'ip'}}}]} | template [t]
          {'settings':{'number_of_shards':3}} | --shards
          """)
  void namesWhatItCannotIndex(String json, String cause) {
    assertThatIllegalArgumentException().isThrownBy(() -> parse(json)).withMessageContaining(cause);
  }

  private static Mapping parse(String json) {
    return MappingJson.parse(json.replace('\'', '"').getBytes(UTF_8));
  }
}
