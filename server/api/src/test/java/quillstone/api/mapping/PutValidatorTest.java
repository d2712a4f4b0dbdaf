package quillstone.api.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.schema.Mapping;

class PutValidatorTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {} | {'a':'x','b':[null,1],'c':{'d':1.5,'e.f':true}} | a:TEXT a.keyword:KEYWORD b:LONG c.d:DOUBLE c.e.f:BOOLEAN
          {} | {'a':'2020-01-02','b':'2020/01/02','c':'2020'} | a:DATE b:DATE c:TEXT c.keyword:KEYWORD
          {} | {'_a':1,'b*':1,'':{'c':1},'d':null,'e':[],'f':{},'g':1} | g:LONG
          {'numeric_detection':true} | {'a':'7','b':'7.5'} | a:LONG b:DOUBLE
          {'properties':{'a':{'dynamic':false},'b':{'enabled':false}}} | {'a':{'x':1},'b.x':1,'c':1} | c:LONG
          {'dynamic':'strict','properties':{'a':{'dynamic':true}}} | {'a':[{'x':1},{'y':{'z':1}}]} | a.x:LONG a.y.z:LONG
          {'dynamic_templates':[{'t':{'match':'*_id','mapping':{'type':'keyword'}}}]} | {'a':{'b_id':1,'c':1}} | a.b_id:KEYWORD a.c:LONG
          {'dynamic_templates':[{'t':{'match_mapping_type':'object','mapping':{'enabled':false}}}]} | {'a':{'b':1},'c':1} | c:LONG
          {'dynamic_templates':[{'t':{'match_mapping_type':'object','mapping':{}}}]} | {'a':{'b':{'c':1}}} | a.b.c:LONG
          {} | {'a':'90210 ','b':'１２３'} | a:TEXT a.keyword:KEYWORD b:TEXT b.keyword:KEYWORD
          {'numeric_detection':true} | {'a':'1234567890123456789','b':'9223372036854775808','c':' 5'} | a:LONG b:DOUBLE c:LONG
          {'dynamic_templates':[{'t':{'match':'a','mapping':{'store':true}}},{'u':{'match':'b','mapping':{'type':'{dynamic_type}','store':true}}}]} | {'a':{'x':1},'b.x':1} | a.x:LONG b.x:LONG
          {'dynamic_templates':[{'t':{'match':'s*','mapping':{'type':'object','enabled':false}}}]} | {'s1':{'b':1},'s2':[{'b':1}],'s3':1,'c':1} | c:LONG
          {'dynamic_templates':[{'t':{'match':'s*','mapping':{'enabled':false}}}]} | {'s1.b':1,'a.s2.b.c':1,'a':{'s3.b':[1],'d.s4':{'b':1}},'c':1} | c:LONG
          {'dynamic_templates':[{'t':{'match':'a','mapping':{'properties':{'v':{'type':'double'}}}}}]} | {'a.v':1,'a.w':1} | a.v:DOUBLE a.w:LONG
          {'dynamic_templates':[{'t':{'match_mapping_type':'object','mapping':{'dynamic':false}}}]} | {'a.b':1,'c':1} | c:LONG
          {'dynamic_templates':[{'t':{'path_match':'a.*','mapping':{'type':'keyword'}}}]} | {'a':{'b':{'c':1},'d.e':1}} | a.b.c:KEYWORD a.d.e:KEYWORD
          {} | {'a':[1,2.5,3],'b':[{'c':1},{'c':[2.5]}],'d':{'e':1},'d.e':'2.5','f':[1,'2',1234567890123456789]} | a:DOUBLE b.c:DOUBLE d.e:DOUBLE f:LONG
          {'numeric_detection':true} | {'a':['7','7.5']} | a:DOUBLE
          """)
  void addsTheFieldsThatADocumentCallsFor(String json, String source, String fields) {
    Mapping before = mapping(json);
    assertThat(new PutValidator(before).check(put(source))).matches(PutValidator::awaitsFields);

    Mapping after = PutValidator.extendedFor(before, List.of(put(source)));

    assertThat(after.fields())
        .map(field -> field.name() + ":" + field.type())
        .containsExactly(fields.split(" "));
    assertThat(after.continues(before)).isTrue();
    assertThat(new PutValidator(after).check(put(source)).fields()).isEqualTo(after.added().size());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'dynamic':'strict','properties':{'a':{'type':'object'}}} | {'a':{'b':null}} | of [b] within [a]
          {} | {'a':[1,'x']} | failed to parse field [a]
          {} | {'a':[1,{'b':1}]} | takes a value
          {} | {'a':[{'b':1},1]} | clashes
          {'properties':{'a':{'type':'text'}}} | {'a.b':1} | clashes
          {'dynamic_templates':[{'t':{'mapping':{'type':'object'}}}]} | {'a':1} | [a] takes an object
          {} | {'a.b.c.d.e.f.g.h.i.j.k.l.m.n.o.p.q.r.s.t.u':1} | depth [20]
          {'dynamic':'strict','properties':{'a.b':{'enabled':false}}} | {'a':1} | takes an object
          {'dynamic':false,'properties':{'a.b':{'dynamic':true}}} | {'a':[1]} | takes an object
          {'dynamic_templates':[{'t':{'match':'a','mapping':{'dynamic':'strict'}}}]} | {'a.b':1} | of [b] within [a]
          {'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'text','index':false}}}]} | {'a':{'b':'x'}} | takes a value
          {'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'text','index':false}}}]} | {'a.b':'x'} | clashes
          {} | {'a':1,'a.b':1} | clashes
          """)
  void refusesADocumentWithTheCause(String json, String source, String cause) {
    Mapping mapping = mapping(json);
    assertThatThrownBy(() -> new PutValidator(mapping).check(put(source)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(cause);
    assertThat(PutValidator.extendedFor(mapping, List.of(put(source)))).isEqualTo(mapping);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "[{},{}]", "{'b':null,'c':[],'d':{'e':[{}]},'f*':1}"})
  void anObjectWithNoValueFitsAnyTemplateAndDepth(String empty) {
    Mapping before =
        mapping("{'dynamic_templates':[{'t':{'match':'a','mapping':{'type':'keyword'}}}]}");
    String deep = "{'o':".repeat(22) + empty + "}".repeat(22);
    Write put =
        put("{'a':%s,'o':%s,'%sp':%s,'z':1}".formatted(empty, deep, "p.".repeat(22), empty));

    Mapping after = PutValidator.extendedFor(before, List.of(put));

    assertThat(after.added()).containsExactly("z");
    assertThat(new PutValidator(after).check(put).fields()).isEqualTo(1);
  }

  @Test
  void stopsAtTheLimitOfFields() {
    List<Write> puts =
        IntStream.rangeClosed(0, 1000).mapToObj(i -> put("{'f" + i + "':1}")).toList();
    Mapping full = PutValidator.extendedFor(mapping("{}"), puts);

    assertThat(full.fields()).hasSize(1000);
    assertThatThrownBy(() -> new PutValidator(full).check(puts.getLast()))
        .hasMessageContaining("total fields [1000]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'keyword'",
        "'type':'text','analyzer':'english'",
        "'type':'text','index':false",
        "'type':'text','copy_to':'b'",
        "'enabled':false",
        "'type':'object'"
      })
  void noAdditionChangesHowAFieldIsIndexed(String definition) {
    Mapping mapping = mapping("{'properties':{'a':{'type':'text'},'b':{'type':'text'}}}");
    var addition = Options.parse("mapping", bytes("{'properties':{'a':{" + definition + "}}}"));
    assertThatThrownBy(() -> MappingJson.extend(mapping, addition)).hasMessageContaining("[a]");
  }

  @Test
  void aDisabledObjectGainsNoProperties() {
    Mapping mapping = mapping("{'properties':{'a':{'enabled':false}}}");
    var addition =
        Options.parse(
            "mapping", bytes("{'properties':{'a':{'properties':{'b':{'type':'text'}}}}}"));
    assertThatThrownBy(() -> MappingJson.extend(mapping, addition))
        .hasMessageContaining("[a] is not enabled");
  }

  @ParameterizedTest
  @CsvSource({
    "query.parse.allow_unmapped_fields, false",
    "mapping.total_fields.limit, 10",
    "mapping.depth.limit, 2",
    "mapping.field_name_length.limit, 50"
  })
  void aGuardThatPutsWouldEscapeIsRefused(String setting, String value) {
    String json = "{'settings':{'" + setting + "':" + value + "},'mappings':{'dynamic':#}}";
    assertThatThrownBy(() -> mapping(json.replace("#", "true"))).hasMessageContaining(setting);
    assertThat(mapping(json.replace("#", "false")).ignores("a")).isFalse();
  }

  private static Mapping mapping(String json) {
    return MappingJson.parseCreated(bytes(json));
  }

  private static Write put(String source) {
    return new Write(Action.PUT, "1", 0, bytes(source));
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
