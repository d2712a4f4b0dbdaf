package quillstone.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;

class DocumentApiTest {
  @AutoClose private final Served served;
  private final RawClient client;

  DocumentApiTest() throws IOException {
    served = Served.ready();
    client = served.client;
  }

  @Test
  void aDocumentIsCreatedReplacedReadAndDeleted() throws IOException {
    String path = " /archive/_doc/a%2Fb+%C3%A9";
    assertThat(client.call("PUT" + path + "?refresh=true", "{'title':'a'}").status())
        .isEqualTo(201);
    Reply updated = client.call("PUT" + path, "{ 'title':'b', 'n':1.50 }");
    assertThat(updated.at("/result").asText()).isEqualTo("updated");
    assertThat(updated.at("/_id").asText()).isEqualTo("a/b+é");
    assertThat(client.call("GET" + path).body()).contains("{ \"title\":\"b\", \"n\":1.50 }");
    assertThat(client.call("DELETE" + path).at("/result").asText()).isEqualTo("deleted");
    assertThat(client.call("DELETE" + path).status()).isEqualTo(404);
    assertThat(client.call("HEAD" + path).status()).isEqualTo(404);
    String generated = client.call("POST /archive/_doc", "{}").at("/_id").asText();
    assertThat(client.call("GET /archive/_doc/" + generated).status()).isEqualTo(200);
  }

  @Test
  void aPathThatAProxyHasTurnedIntoAnothersIsRefused() throws IOException {
    String sent = "Quillstone-Last-Segment: %2Fa%3F%2B";
    assertThat(client.call("PUT /archive/_doc/a%3F+", "{}", sent).status()).isEqualTo(400);
    assertThat(client.call("PUT /archive/_doc/%2fa%3F+", "{}", sent).status()).isEqualTo(201);
  }

  @Test
  void anExternalVersionMustRise() throws IOException {
    String put = "PUT /archive/_doc/1?version_type=external&version=";
    assertThat(client.call(put + 7, "{}").at("/_version").asInt()).isEqualTo(7);
    assertThat(client.call(put + 7, "{}").status()).isEqualTo(409);
  }

  @Test
  void aTakedownStoresItsReceiptAndNeverShowsItAsASource() throws IOException {
    Reply reply = client.call("POST /archive/_takedown/1", "{'reason':'sealed \\'x\\''}");
    assertThat(reply.at("/result").asText()).isEqualTo("taken_down");
    assertThat(new String(served.collection.stored("1").body(), UTF_8))
        .startsWith("{\"time\":\"20")
        .endsWith("\"reason\":\"sealed \\\"x\\\"\",\"by\":\"anonymous\",\"erased\":null}");
    assertThat(client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(410);
    assertThat(client.call("GET /archive/_doc/1").body()).endsWith("\"found\":false}");
  }

  @Test
  void aTakedownSaysWhetherItFoundADocument() throws IOException {
    client.call("PUT /archive/_doc/1", "{}");
    client.call("PUT /archive/_doc/2", "{}");

    assertThat(client.call("POST /archive/_takedown/1").body()).contains("\"was_live\":true");
    assertThat(client.call("POST /archive/_takedown/1").body()).contains("\"was_live\":false");
    Reply bulk =
        client.call(
            "POST /archive/_bulk", "{'takedown':{'_id':'2'}}\n{'takedown':{'_id':'typo'}}\n");
    assertThat(bulk.at("/items/0/takedown/was_live").asText()).isEqualTo("true");
    assertThat(bulk.at("/items/1/takedown/was_live").asText()).isEqualTo("false");
  }

  @Test
  void theStatusSaysWhetherAWriteMayYetTakeEffect() throws IOException {
    served.collection.forcedOutcome = new Outcome.Unknown("no reply");
    assertThat(client.call("PUT /archive/_doc/1", "{}").status()).isEqualTo(500);
    served.collection.forcedOutcome = new Outcome.Refused(Outcome.Reason.NO_MAJORITY, "shard 3");
    assertThat(client.call("DELETE /archive/_doc/1").status()).isEqualTo(503);
    assertThat(client.call("GET /archive/_doc/1").status()).isEqualTo(503);
    Reply many = client.call("GET /archive/_mget", "{'ids':['1']}");
    assertThat(many.at("/docs/0/error/reason").asText()).isEqualTo("shard 3");
    assertThat(many.at("/docs/0").has("found")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"12e3", "1.50", "1E2", "-0", "0.0000001", "12345678901234567890123"})
  void anIdGivenAsANumberKeepsItsSpelling(String id) throws IOException {
    Reply put = client.call("POST /archive/_bulk", "{'index':{'_id':" + id + "}}\n{}\n");

    assertThat(put.at("/items/0/index/_id").asText()).isEqualTo(id);
    assertThat(client.call("GET /archive/_doc/" + id).status()).isEqualTo(200);
    assertThat(client.call("GET /archive/_mget", "{'ids':[" + id + "]}").body())
        .contains("\"found\":true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/x", "x/", "x//", "//x", "%C0%AFx", "x%-0", "x%+1", "%ED%A0%80"})
  void noUrlNamesAnotherIdThanItSpells(String id) throws IOException {
    client.call("PUT /archive/_doc/x", "{}");

    assertThat(client.call("POST /archive/_takedown/" + id).status()).isEqualTo(400);
    assertThat(client.call("DELETE /archive/_doc/" + id).status()).isEqualTo(400);
    assertThat(client.call("PUT /archive/_doc/" + id, "{}").status()).isEqualTo(400);
    assertThat(client.call("GET /archive/_doc/" + id).status()).isEqualTo(400);
    assertThat(client.call("GET //archive/_doc/x").at("/_version").asInt()).isEqualTo(1);
  }

  @Test
  void anOverlongByteSequenceIsNotTheIdThatItWouldDecodeTo() throws IOException {
    byte[] overlongX = "{\"takedown\":{\"_id\":\"\u00c1\u00b8\"}}\n".getBytes(ISO_8859_1);

    assertThat(client.call("POST /archive/_bulk", overlongX).reason()).contains("not UTF-8");
    assertThat(client.call("PUT /archive/_doc/x", "{}").status()).isEqualTo(201);
  }

  @Test
  void optionsThatAreUnsetOrAskForWhatWeDoAnywayAreTaken() throws IOException {
    String unset =
        "'routing':null,'version':null,'version_type':null,'if_seq_no':null,'pipeline':null";
    Reply bulk =
        client.call(
            "POST /archive/_bulk/?refresh&wait_for_active_shards=2&pipeline=_none",
            """
            {'index':{'_id':'a','_index':null,'require_alias':false,'retry_on_conflict':3,%1$s}}
            {}
            {'create':{'_id':null,%1$s}}
            {}
            {'create':{'_id':'a'}}
            {}
            {'delete':{'_id':'b',%1$s}}
            {'takedown':{'_id':'c','reason':null,%1$s}}
            {'takedown':{'_id':'a','version':1}}
            {'delete':{'_id':'a','if_seq_no':1}}
            {'index':{'_id':'a','pipeline':'redact'}}
            {}
            """
                .formatted(unset));
    assertThat(bulk.at("/items").findValuesAsText("status"))
        .isEqualTo(List.of("201 201 409 404 200 400 400 400".split(" ")));
    assertThat(client.call("POST /archive/_doc?op_type=create", "{}").status()).isEqualTo(201);
    Reply many =
        client.call("POST /archive/_mget", "{'ids':['b'],'docs':[{'_id':'a','routing':null}]}");
    assertThat(many.at("/docs").findValuesAsText("_id")).containsExactly("b", "a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/archive/_doc/1", "/archive/_doc/2", "/archive/_search", "/nothing/at"})
  void noCacheMayKeepAnAnswer(String path) throws IOException {
    client.call("PUT /archive/_doc/1", "{}");

    assertThat(client.call("GET " + path).headers()).containsEntry("cache-control", "no-store");
  }

  @Test
  void aBadItemOfABulkFailsAlone() throws IOException {
    Reply reply =
        client.call(
            "POST /archive/_bulk",
            """
            {'index':{'_id':'1'}}\r
            {'title':'one'}\r
            {'index':{'_id':'2'}}
            {'published':'yesterday'}

            {'index':{'_id':'3'}}
            {'title':
            {'update':{'_id':'1'}}
            {'delete':{'_id':'1'}}
            {'index':{'_id':'4','parent':'r'}}
            {}
            {'delete':{'_id':'5'}}
            {'delete':{'_id':'1','_index':'other'}}
            {'delete':{'_id':'\\ud800'}}
            {'takedown':{'_id':6,'reason':'sealed'}}
            {'index':{'_id':6}}
            {}
            """);
    assertThat(reply.at("/errors").asBoolean()).isTrue();
    assertThat(reply.at("/items").findValuesAsText("status"))
        .isEqualTo(List.of("201 400 400 400 400 404 404 400 200 410".split(" ")));
    assertThat(reply.at("/items/4/index/error/reason").asText()).contains("line 10", "parent");
    Reply many =
        client.call("POST /_mget", "{'docs':[{'_index':'archive','_id':1,'_source':'title'}]}");
    assertThat(many.at("/docs/0/_source/title").asText()).isEqualTo("one");
    assertThat(served.collection.stored("4").version()).isEqualTo(Version.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PUT /archive/_doc/1 | `` | must be a JSON object
          PUT /archive/_doc/1 | {'pages':'many'} | [pages]
          PUT /archive/_doc/1?version=3 | {} | go together
          PUT /archive/_doc/1?version=0&version_type=external | {} | [version] must be from 1
          PUT /archive/_doc/1?version=3&version_type=force | {} | [force]
          PUT /archive/_doc/1?op_type=create&if_seq_no=1&if_primary_term=1 | {} | [create]
          PUT /archive/_create/1?version=3&version_type=external | {} | [create]
          PUT /archive/_create/1?op_type=index | {} | [op_type]
          PUT /archive/_doc/1?if_primary_term=1 | {} | go together
          POST /archive/_doc?if_seq_no=1&if_primary_term=1 | {} | needs an id
          POST /archive/_update/1 | `` | must be an object
          POST /archive/_update/1 | {'upsert':{}} | [doc]
          POST /archive/_update/1 | {'doc':[],'upsert':{}} | [doc] must be
          POST /archive/_update/1 | {'doc':{},'upsert':{}} {} | more follows
          POST /archive/_update/1 | {'script':'x','upsert':{}} | [script]
          POST /archive/_update/1 | {'doc':{},'upsert':{'pages':'many'}} | [pages]
          POST /archive/_update/1?if_seq_no=1&if_primary_term=1 | {'doc':{},'upsert':{}} | upsert
          POST /archive/_update/1?version=2&version_type=external | {'doc':{}} | [version]
          PUT /archive/_doc/1?if_seq_no=1 | {} | [if_seq_no]
          PUT /archive/_doc/1?timeout=soon | {} | [soon]
          PUT /archive/_doc/1?refresh=soon | {} | [refresh]
          PUT /archive/_doc/1?wait_for_active_shards=all | {} | [wait_for_active_shards]
          PUT /archive/_doc/1?require_alias=true | {} | [require_alias]
          POST /archive/_bulk?pipeline=redact | {'index':{'_id':1}}~{}~ | [pipeline]
          GET /archive/_doc/1?realtime=maybe | `` | [realtime]
          GET /archive/_doc/1?preference=_shards:0 | `` | [preference]
          POST /archive/_mget | {'docs':[{'_id':1,'version':2}]} | [version]
          POST /archive/_takedown/1 | {'why':'x'} | [why]
          POST /archive/_bulk | {'index':{'_id':1}}~{} | newline
          POST /archive/_bulk | {'index':{'_id':1}}~{}~{'index':~{}~ | [line 3] is not valid JSON
          POST /archive/_bulk | {'index':{'_id':1}}~{}~{'upsert':{}}~ | [upsert]
          POST /archive/_bulk | {'index':{'_id':1}}~{}~{'index':{}}~ | line 3 must be followed
          """)
  void aRefusalNamesItsCauseAndWritesNothing(String line, String body, String cause)
      throws IOException {
    Reply reply = client.call(line, body.replace('~', '\n'));
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.reason()).contains(cause);
    assertThat(served.collection.stored("1").version()).isEqualTo(Version.NONE);
  }

  @Test
  void anIdThatNoDocumentCouldHaveIsNotFoundAmongThoseOfAnMget() throws IOException {
    client.call("PUT /archive/_doc/a", "{}");
    String tooLong = "x".repeat(513);

    Reply many = client.call("POST /archive/_mget", "{'ids':['" + tooLong + "','a']}");
    Reply alone = client.call("POST /archive/_mget", "{'ids':['" + tooLong + "']}");

    assertThat(many.at("/docs").findValuesAsText("found")).containsExactly("false", "true");
    assertThat(alone.at("/docs/0/_id").asText()).isEqualTo(tooLong);
    assertThat(client.call("GET /archive/_doc/" + tooLong).status()).isEqualTo(400);
  }
}
