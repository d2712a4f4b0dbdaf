package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.document.Action;
import quillstone.model.document.Write;

/** A routing is stored with its document, and keeps the requests of any other away from it. */
class DocumentRoutingTest {
  @AutoClose private final Served served;
  private final RawClient client;

  DocumentRoutingTest() throws IOException {
    served = Served.ready();
    client = served.client;
    client.call("PUT /archive/_doc/1?routing=a", "{'title':'first'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PUT /archive/_doc/1?routing=b | {} | 409
          PUT /archive/_doc/1 | {} | 409
          PUT /archive/_doc/1?routing=b&version=9&version_type=external | {} | 409
          PUT /archive/_create/1?routing=b | {} | 409
          POST /archive/_update/1?routing=b | {'doc':{'n':1}} | 409
          POST /archive/_update/1?routing=b | {'doc':{}} | 409
          POST /archive/_update/1?routing=b | {'doc':{},'doc_as_upsert':true,'_source':true} | 409
          DELETE /archive/_doc/1?routing=b | `` | 409
          GET /archive/_doc/1?routing=b | `` | 404
          """)
  void anotherRoutingNeitherChangesNorShowsIt(String line, String body, int status)
      throws IOException {
    Reply reply = client.call(line, body);

    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.body()).doesNotContain("first");
    assertThat(client.call("GET /archive/_doc/1?routing=a").at("/_source"))
        .hasToString("{\"title\":\"first\"}");
  }

  @ParameterizedTest
  @CsvSource({"_doc/1?routing=b, b", "_doc/1, ''", "_update/1, ''"})
  void aDeletedIdIsFreeForAnyRouting(String target, String routing) throws IOException {
    client.call("DELETE /archive/_doc/1?routing=a");
    assertThat(client.call("GET /archive/_doc/1").body()).doesNotContain("_routing");

    Reply put = client.call("POST /archive/" + target, "{'doc':{},'doc_as_upsert':true}");

    assertThat(put.status()).isEqualTo(201);
    assertThat(client.call("GET /archive/_doc/1").at("/_routing").asText()).isEqualTo(routing);
  }

  @Test
  void anItemHasItsOwnRoutingOrElseTheUrls() throws IOException {
    Reply bulk =
        client.call(
            "POST /archive/_bulk?routing=b",
            """
            {'index':{'_id':'1'}}
            {}
            {'update':{'_id':'1'}}
            {'doc':{'n':1}}
            {'delete':{'_id':'1'}}
            {'update':{'_id':'1','routing':'a'}}
            {'doc':{'n':1}}
            {'index':{'_id':'1','_routing':'a'}}
            {}
            {'create':{'_id':'2'}}
            {}
            """);
    Reply got =
        client.call(
            "POST /archive/_mget?routing=b",
            "{'ids':['1','2'],'docs':[{'_id':'1','routing':'a'},{'_id':'2','routing':'a'}]}");

    assertThat(bulk.at("/items").findValuesAsText("status"))
        .containsExactly("409", "409", "409", "200", "200", "201");
    assertThat(got.at("/docs").findValuesAsText("found"))
        .containsExactly("false", "true", "true", "false");
    assertThat(got.at("/docs").findValuesAsText("_routing")).containsExactly("b", "a");
  }

  @Test
  void theIdAloneReadsUpdatesAndDeletesIt() throws IOException {
    assertThat(client.call("POST /archive/_update/1", "{'doc':{'n':1}}").status()).isEqualTo(200);

    assertThat(client.call("GET /archive/_doc/1").at("/_routing").asText()).isEqualTo("a");
    assertThat(client.call("GET /archive/_search").at("/hits/hits/0/_routing").asText())
        .isEqualTo("a");
    assertThat(client.call("DELETE /archive/_doc/1").status()).isEqualTo(200);
    assertThat(client.call("PUT /archive/_doc/1?routing=b", "{}").status()).isEqualTo(201);
  }

  @Test
  void aNewDocumentWithNoneAnswersToNone() throws IOException {
    client.call("PUT /archive/_doc/2?routing=", "{}");
    client.call("POST /archive/_update/2", "{'doc':{'n':1}}");

    assertThat(client.call("GET /archive/_doc/2?routing=a").status()).isEqualTo(404);
    assertThat(client.call("PUT /archive/_doc/2?routing=a", "{}").status()).isEqualTo(409);
    assertThat(client.call("POST /archive/_update/2?routing=a", "{'doc':{}}").status())
        .isEqualTo(409);
    assertThat(client.call("DELETE /archive/_doc/2?routing=a").status()).isEqualTo(409);
    assertThat(client.call("PUT /archive/_doc/2", "{}").status()).isEqualTo(200);
  }

  @Test
  void anEarlierReleasesAnswersToAnyUntilItIsGivenOne() throws IOException {
    Write earlier = new Write(Action.PUT, "2", 0, "{}".getBytes(UTF_8)).forAnyRouting(true);
    served.collection.write(List.of(earlier), Long.MAX_VALUE).join();
    client.call("POST /archive/_update/2", "{'doc':{'n':1}}");

    Reply got = client.call("GET /archive/_doc/2?routing=a");

    assertThat(got.status()).isEqualTo(200);
    assertThat(got.body()).doesNotContain("_routing");
    assertThat(client.call("PUT /archive/_doc/2?routing=a", "{}").status()).isEqualTo(200);
    assertThat(client.call("PUT /archive/_doc/2?routing=b", "{}").status()).isEqualTo(409);
  }

  @ParameterizedTest
  @CsvSource({"a, 1", "'', 1", "b, 0"})
  void aLikedDocumentOfAnotherRoutingIsAbsent(String routing, int hits) throws IOException {
    client.call("PUT /archive/_doc/2", "{'title':'first'}");
    String search =
        "{'query':{'more_like_this':{'fields':['title'],'min_term_freq':1,'min_doc_freq':1,'like':{'_id':'1','routing':'%s'}}}}"
            .formatted(routing);

    assertThat(client.call("POST /archive/_search", search).at("/hits/hits")).hasSize(hits);
  }

  @Test
  void aTakedownHoldsWhateverTheRouting() throws IOException {
    assertThat(client.call("POST /archive/_takedown/1?routing=b").at("/was_live").asBoolean())
        .isTrue();

    for (String routing : List.of("a", "b", "")) {
      assertThat(client.call("PUT /archive/_doc/1?routing=" + routing, "{}").status())
          .isEqualTo(410);
    }
  }

  @Test
  void aRoutingIsNoLongerThanAnId() throws IOException {
    assertThat(client.call("PUT /archive/_doc/2?routing=" + "r".repeat(513), "{}").status())
        .isEqualTo(400);
  }
}
