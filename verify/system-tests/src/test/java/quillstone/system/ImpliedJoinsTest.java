package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

class ImpliedJoinsTest {
  @TempDir Path folder;

  @Test
  void onlyAnExplicitJoinTakesDownALiveDocument() throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1)) {
      var calls = new JsonCalls(cluster.http("n1"));
      calls.ok("PUT /live", "{'aliases':{'moving':{},'former':{}}}");
      calls.ok("DELETE /live/_alias/former", "");
      calls.ok("PUT /live/_doc/1", "{}");
      calls.ok("PUT /scratch", "{'aliases':{'other':{}}}");
      calls.ok("POST /scratch/_takedown/1", "");
      calls.ok("DELETE /scratch", "");

      refused(calls.send("PUT /live/_alias/scratch", ""));
      refused(calls.send("PUT /scratch", "{'aliases':{'former':{}}}"));
      refused(calls.send("PUT /bridge", "{'aliases':{'former':{},'other':{}}}"));
      calls.ok("PUT /empty", "");
      refused(
          calls.send(
              "POST /_aliases",
              "{'actions':[{'add':{'index':'empty','alias':'former'}},{'add':{'index':'empty','alias':'other'}}]}"));
      calls.ok("PUT /other", "");
      refused(
          calls.send(
              "POST /_aliases",
              "{'actions':[{'remove':{'index':'live','alias':'moving'}},{'add':{'index':'other','alias':'moving'}}]}"));
      refused(calls.send("POST /_reindex", "{'source':{'index':'live'},'dest':{'index':'other'}}"));
      refused(calls.send("POST /_reindex", "{'source':{'index':'other'},'dest':{'index':'live'}}"));
      assertThat(calls.ids("live", "")).containsExactly("1");

      calls.ok("POST /live,other/_lineage", "");
      assertThat(calls.ids("live", "")).isEmpty();

      aSeparateCopyKeepsADocumentOfItsOwn(calls);
      aJoinWaitsForARestoresTakedowns(calls);
    }
  }

  private static void aJoinWaitsForARestoresTakedowns(JsonCalls calls) {
    calls.ok("PUT /served", "{'aliases':{'name':{}}}");
    calls.ok("PUT /filling?restoring=true", "");
    String bind = "/filling/_restore?backup=b1&parts=1&takedowns_in_place=";
    String move =
        "{'actions':[{'remove':{'index':'served','alias':'name'}},{'add':{'index':'filling','alias':'name'}}]}";
    assertThat(calls.http().send("PUT", bind + false, "").status()).isEqualTo(200);

    assertThat(calls.send("POST /_aliases", move).text())
        .contains("has yet to write its takedowns");
    assertThat(calls.send("PUT /next?succeeds=filling", "").text())
        .contains("has yet to write its takedowns");
    assertThat(calls.http().send("PUT", bind + true, "").status()).isEqualTo(200);
    calls.ok("POST /_aliases", move);
  }

  private static void aSeparateCopyKeepsADocumentOfItsOwn(JsonCalls calls) {
    calls.ok("PUT /a", "{'aliases':{'either':{}}}");
    calls.ok("POST /a/_takedown/1", "");
    calls.ok("PUT /b", "");
    calls.ok("PUT /b/_doc/1", "{}");
    calls.ok("POST /_reindex?lineage=separate", "{'source':{'index':'a'},'dest':{'index':'b'}}");

    refused(
        calls.send(
            "POST /_aliases",
            "{'actions':[{'remove':{'index':'a','alias':'either'}},{'add':{'index':'b','alias':'either'}}]}"));
    assertThat(calls.ids("b", "")).containsExactly("1");
  }

  private static void refused(Http.Reply reply) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(400);
    assertThat(reply.text()).contains("_lineage", "lineage=separate");
  }
}
