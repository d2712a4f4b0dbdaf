package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** A backup's documents, brought up to date from a copy that has no trace of an earlier delete. */
class RefreshedRestoresTest {
  private static final String NO_LIST = "--no-takedowns-since-backup";

  @TempDir Path folder;

  @Test
  void noSwapRevivesADocumentThatWasDeletedBeforeAnEarlierReindex() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("cluster"), 3, 1)) {
      var calls = new JsonCalls(cluster.http("n1"));
      Path backup = folder.resolve("backup");
      calls.ok("PUT /first", "{'aliases':{'op':{}}}");
      calls.ok("PUT /op/_doc/kept", "{}");
      calls.ok("PUT /op/_doc/gone", "{}");
      quillstone("backup", "--dir", cluster.folder(), "--collection=op", backup).expectSuccess();
      calls.ok("DELETE /op/_doc/gone", "");
      copy(calls, "first", "second");
      assertThat(swap(calls, "first", "second").status()).isEqualTo(200);
      for (String index : List.of("restored", "copied")) {
        quillstone("restore", "--dir", cluster.folder(), "--collection", index, backup, NO_LIST)
            .expectSuccess();
      }
      copy(calls, "copied", "between");
      calls.ok("DELETE /copied", "");
      copy(calls, "between", "its-copy");

      for (String stale : List.of("its-copy", "restored")) {
        reindex(calls, "second", stale);
        assertThat(swap(calls, "second", stale).text()).as(stale).contains("still has [gone]");
      }

      calls.ok("DELETE /restored/_doc/gone", "");
      assertThat(swap(calls, "second", "restored").status()).isEqualTo(200);
      assertThat(calls.ids("op", "")).containsExactly("kept");
    }
  }

  private static void copy(JsonCalls calls, String from, String to) {
    calls.ok("PUT /" + to, "");
    reindex(calls, from, to);
  }

  private static void reindex(JsonCalls calls, String from, String to) {
    calls.ok(
        "POST /_reindex", "{'source':{'index':'%s'},'dest':{'index':'%s'}}".formatted(from, to));
  }

  private static Http.Reply swap(JsonCalls calls, String from, String to) {
    return calls.send(
        "POST /_aliases",
        "{'actions':[{'remove':{'index':'%s','alias':'op'}},{'add':{'index':'%s','alias':'op'}}]}"
            .formatted(from, to));
  }
}
