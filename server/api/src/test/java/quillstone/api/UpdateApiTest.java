package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.api.RawClient.Reply;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;

class UpdateApiTest {
  private static final String UPDATE = "POST /archive/_update/1";

  @AutoClose private final Served served;
  private final RawClient client;

  UpdateApiTest() throws IOException {
    served = Served.ready();
    client = served.client;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          { 'n' : 1.50 , 'e':12e3} | {'é':'\\n'} | updated | {'n':1.50,'e':12e3,'é':'\\n'}
          {'a':{'b':1,'c':{'d':2}}} | {'a':{'c':{'e':3}}} | updated | {'a':{'b':1,'c':{'d':2,'e':3}}}
          {'a':[{'b':1}],'c':{'d':1}} | {'a':[{'e':2}],'c':null} | updated | {'a':[{'e':2}],'c':null}
          {'a':true,'b':'1'} | {'a':{},'b':1} | updated | {'a':{},'b':1}
          {'a':1} | {'b':null} | updated | {'a':1,'b':null}
          {'a':{'b':[1,'x'],'c':2}} | {'a':{'b':[ 1, '\\u0078' ]}} | noop | {'a':{'b':[1,'x'],'c':2}}
          """)
  void anUpdateMergesObjectsAndKeepsTheSpellingOfTheRest(
      String before, String doc, String result, String after) throws IOException {
    client.call("PUT /archive/_doc/1", before);

    Reply reply = client.call(UPDATE, "{'doc':" + doc + "}");

    assertThat(reply.at("/result").asText()).as(reply.body()).isEqualTo(result);
    assertThat(stored()).isEqualTo(after);
  }

  @Test
  void anUpsertCreatesOnlyWhatIsAbsentAndNeverWhatWasTakenDown() throws IOException {
    String upsert = "{'doc':{'n':2},'upsert':{'n':1,'m':1},'_source':['n']}";
    assertThat(client.call(UPDATE, "{'doc':{}}").status()).isEqualTo(404);
    assertThat(client.call(UPDATE, upsert).status()).isEqualTo(201);
    assertThat(client.call(UPDATE, upsert).at("/get/_source")).hasToString("{\"n\":2}");
    assertThat(stored()).isEqualTo("{'n':2,'m':1}");
    client.call("POST /archive/_takedown/1");
    assertThat(client.call(UPDATE, upsert).status()).isEqualTo(410);
  }

  @Test
  void anUpdateThatARedactionOvertakesIsAppliedToTheRedactedText() throws IOException {
    client.call("PUT /archive/_doc/1", "{'body':'secret'}");
    served.collection.afterReads.add(
        new Write(Action.PUT, "1", 0, "{\"body\":\"-\"}".getBytes(UTF_8)));

    assertThat(client.call(UPDATE, "{'doc':{'cited':3}}").status()).isEqualTo(200);

    assertThat(stored()).isEqualTo("{'body':'-','cited':3}");
  }

  @Test
  void aConditionHoldsOnlyUntilTheNextWrite() throws IOException {
    Reply created = client.call("PUT /archive/_create/1?routing=a", "{}");
    String first = conditionOf(created);
    assertThat(client.call("PUT /archive/_doc/1?op_type=create", "{}").status()).isEqualTo(409);
    assertThat(conditionOf(client.call("GET /archive/_doc/1?routing=a"))).isEqualTo(first);

    Reply updated = client.call(UPDATE + first, "{'doc':{'n':1}}");

    assertThat(client.call(UPDATE + first, "{'doc':{'n':1}}").status()).isEqualTo(409);
    assertThat(client.call("PUT /archive/_doc/1" + first, "{}").status()).isEqualTo(409);
    assertThat(client.call("DELETE /archive/_doc/1" + first).status()).isEqualTo(409);
    assertThat(client.call("DELETE /archive/_doc/1" + conditionOf(updated)).status())
        .isEqualTo(200);
  }

  @Test
  void aHitGivesTheNumbersOfItsWriteOnRequest() throws IOException {
    Reply written = client.call("PUT /archive/_doc/1", "{}");
    String seqNo = "/hits/hits/0/_seq_no";

    assertThat(client.call("GET /archive/_search?routing=a").at("/hits/hits/0").has("_seq_no"))
        .isFalse();
    assertThat(client.call("GET /archive/_search?routing=a&seq_no_primary_term").at(seqNo))
        .isEqualTo(written.at("/_seq_no"));
    assertThat(client.call("POST /archive/_search", "{'seq_no_primary_term':true}").at(seqNo))
        .isEqualTo(written.at("/_seq_no"));
  }

  @Test
  void anEqualExternalVersionIsTakenOnRequest() throws IOException {
    String put = "PUT /archive/_doc/1?version_type=external_gte&version=";
    assertThat(client.call(put + 7, "{}").status()).isEqualTo(201);
    assertThat(client.call(put + 7, "{}").status()).isEqualTo(200);
    assertThat(client.call(put + 6, "{}").status()).isEqualTo(409);
  }

  @Test
  void theActionsOfOneIdInABulkApplyInOrder() throws IOException {
    Reply reply =
        client.call(
            "POST /archive/_bulk",
            """
            {'update':{'_id':1}}
            {'doc':{'a':1}}
            {'create':{'_id':1}}
            {'b':1}
            {'update':{'_id':1,'_source':true,'retry_on_conflict':3}}
            {'doc':{'c':1}}
            {'delete':{'_id':1}}
            {'update':{'_id':1}}
            {'doc':{'d':1},'doc_as_upsert':true}
            {'update':{'_id':1}}
            {'doc':{'pages':'many'}}
            {'update':{'_id':1}}
            {'doc':{'e':1}}
            {'create':{'_id':1}}
            {}
            """);

    assertThat(statuses(reply)).isEqualTo("404 201 200 200 201 400 200 409");
    assertThat(reply.at("/items/2/update/get/_source")).hasToString("{\"b\":1,\"c\":1}");
    assertThat(stored()).isEqualTo("{'d':1,'e':1}");
  }

  @Test
  void afterAnUpdateHasFailedForTheMomentOnlyATakedownOfItsIdGoesOn() throws IOException {
    served.collection.forcedRead = new Outcome.Refused(Outcome.Reason.NO_MAJORITY, "away");

    Reply reply =
        client.call(
            "POST /archive/_bulk",
            """
            {'update':{'_id':1}}
            {'doc':{}}
            {'delete':{'_id':1}}
            {'takedown':{'_id':1}}
            {'index':{'_id':2}}
            {}
            """);

    assertThat(statuses(reply)).isEqualTo("503 503 200 201");
  }

  @Test
  void aNoopIsStoredAgainAndKeepsItsSeqNo() throws IOException {
    Reply put = client.call("PUT /archive/_doc/1", "{'a':1}");
    var before = served.collection.stored("1").version();
    Reply noop = client.call(UPDATE, "{'doc':{'a':1}}");
    assertThat(noop.at("/result").asText()).isEqualTo("noop");
    assertThat(conditionOf(noop)).isEqualTo(conditionOf(put));
    assertThat(served.collection.stored("1").version()).isGreaterThan(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "1 | {'a':1} | 200",
        "2 | {'a':1} | 404",
        "1?if_seq_no=99&if_primary_term=1 | {'a':2} | 409",
        "1 | {'pages':'many'} | 400"
      })
  void noUpdateIsAnsweredWhileWritesAreRefused(String target, String doc, int usually)
      throws IOException {
    client.call("PUT /archive/_doc/1", "{'a':1}");
    String update = "POST /archive/_update/" + target;
    assertThat(client.call(update, "{'doc':" + doc + "}").status()).isEqualTo(usually);
    served.collection.forcedBesideOthers = new Outcome.Refused(Outcome.Reason.RESTORING, "wait");
    assertThat(client.call(update, "{'doc':" + doc + "}").status()).isEqualTo(503);
    assertThat(stored()).isEqualTo("{'a':1}");
  }

  @Test
  void aDocumentThatIsRestoredJustAfterItsUpdateFoundNoneIsUpdated() throws IOException {
    served.collection.afterReads.add(new Write(Action.PUT, "1", 0, "{\"a\":1}".getBytes(UTF_8)));
    assertThat(client.call(UPDATE, "{'doc':{'a':2}}").status()).isEqualTo(200);
    assertThat(stored()).isEqualTo("{'a':2}");
  }

  @Test
  void anUpdateWhoseSourceHasNoRoomInTheAnswerHoldsUpItsId() throws IOException {
    client.call("PUT /archive/_doc/1", "{'scan':'" + "x".repeat(3 << 20) + "'}");
    String update = "{'update':{'_id':1,'_source':true}}\n{'doc':{}}\n";
    Reply reply =
        client.call(
            "POST /archive/_bulk?timeout=60s", update.repeat(11) + "{'delete':{'_id':1}}\n");
    assertThat(statuses(reply)).startsWith("200").endsWith("429 429");
    assertThat(served.collection.stored("1").action()).isEqualTo(Action.PUT);
    assertThat(statuses(client.call("POST /archive/_bulk?timeout=60s", update))).isEqualTo("200");
  }

  @ParameterizedTest
  @CsvSource({"update", "index"})
  void aTakedownIsNotRefusedForTheCompanyThatItKeeps(String action) throws IOException {
    served.collection.forcedBesideOthers = new Outcome.Refused(Outcome.Reason.OVERLOADED, "full");
    Reply reply =
        client.call(
            "POST /archive/_bulk",
            "{'%s':{'_id':2}}\n{'doc':{}}\n{'takedown':{'_id':1}}\n".formatted(action));
    assertThat(statuses(reply)).isEqualTo("429 200");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aTakedownThatIsSentAgainSaysWhatEitherTryFound(boolean found) throws IOException {
    client.call("PUT /archive/_doc/there", "{}");
    served.collection.forcedBesideOthers = new Outcome.Unknown("no answer in time", found);
    String bulk =
        "{'delete':{'_id':2}}\n{'takedown':{'_id':'gone'}}\n{'takedown':{'_id':'there'}}\n";

    Reply reply = client.call("POST /archive/_bulk", bulk);

    assertThat(reply.at("/items").findValuesAsText("was_live")).containsExactly("" + found, "true");
  }

  @Test
  void aBulkThatMakesNoProgressSharesOneTimeoutWithItsTakedowns() throws IOException {
    client.call("POST /archive/_bulk", "{'delete':{'_id':1}}\n{'delete':{'_id':2}}\n");
    long wholeNanos = served.collection.lastWriteTimeoutNanos;

    client.call("POST /archive/_bulk", "{'delete':{'_id':1}}\n{'takedown':{'_id':2}}\n");

    assertThat(served.collection.lastWriteTimeoutNanos).isLessThan(wholeNanos * 4 / 5);
  }

  private static String statuses(Reply bulk) {
    return String.join(" ", bulk.at("/items").findValuesAsText("status"));
  }

  private static String conditionOf(Reply reply) {
    return "?if_seq_no=" + reply.at("/_seq_no") + "&if_primary_term=" + reply.at("/_primary_term");
  }

  private String stored() {
    return new String(served.collection.stored("1").body(), UTF_8).replace('"', '\'');
  }
}
