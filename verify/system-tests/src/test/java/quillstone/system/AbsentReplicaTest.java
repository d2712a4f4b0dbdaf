package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** What waits for a replica that may alone have a write, and what does not. */
class AbsentReplicaTest {
  private static final String EXCLUDING =
      "{'filter':{'bool':{'must_not':{'term':{'sealed':true}}}}}";
  private static final String SEPARATE = "?lineage=separate";
  private static final String SEALED = "{'properties':{'sealed':{'type':'boolean'}}}";

  /** A job that has written says 500 in place of 503. */
  private static final int JOB_FAILED = 500;

  @TempDir Path folder;

  @Test
  void onlyDecisionsThatAStrandedWriteCouldUndoWaitForIt()
      throws IOException, InterruptedException, ExecutionException {
    try (var cluster = new RunningCluster(folder, 3, 1);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var calls = new JsonCalls(cluster.http("n2"));
      copy(calls, "plain", "", "");
      copy(calls, "numbered", "", ",'version_type':'external'");
      copy(calls, "partial", ",'query':{'ids':{'values':['1']}}", "");
      copy(calls, "dropped", "", "");
      copy(calls, "apart", "", "", SEPARATE);
      for (String name : List.of("late", "empty")) {
        calls.ok("PUT /" + name, "{'mappings':{'dynamic':false}}");
      }
      calls.ok("PUT /late/_doc/1", "{'sealed':true}");
      for (String alias : List.of("earlier", "meanwhile")) {
        calls.ok("PUT /%s-1".formatted(alias), "{'aliases':{'%s':{}}}".formatted(alias));
        calls.ok("PUT /%s-2".formatted(alias), "");
        calls.ok("PUT /%s-2/_doc/1".formatted(alias), "{}");
      }
      cluster.awaitGreen("n2");
      rollOver(calls, "earlier");
      List<Callable<Http.Reply>> waiting =
          List.of(
              () -> swap(calls, "numbered"),
              () -> swap(calls, "partial"),
              () -> swap(calls, "apart", SEPARATE),
              () -> calls.send("DELETE /dropped-1", ""),
              () -> calls.send("DELETE /meanwhile/_doc/1?timeout=16s", ""),
              () -> calls.send("POST /late/_update_by_query", ""));

      cluster.pause("n1");
      try {
        calls.ok("PUT /late,empty/_mapping", SEALED);
        rollOver(calls, "meanwhile");
        calls.ok("PUT /meanwhile/_doc/2", "{}");
        for (var refusal : threads.invokeAll(waiting)) {
          assertThat(refusal.get().status()).as(refusal.get().text()).isIn(503, JOB_FAILED);
          assertThat(refusal.get().text()).contains("[n1]");
        }
        assertThat(searchThroughFilter(calls, "late")).isEqualTo(400);
        assertThat(searchThroughFilter(calls, "empty")).isEqualTo(400);
        assertThat(swap(calls, "plain").status()).isEqualTo(200);
        calls.ok("DELETE /earlier/_doc/1", "");
      } finally {
        cluster.resume("n1");
      }
      cluster.awaitGreen("n2");

      for (var answer : threads.invokeAll(waiting)) {
        assertThat(answer.get().status()).as(answer.get().text()).isEqualTo(200);
      }
      assertThat(searchThroughFilter(calls, "late")).isEqualTo(200);
      calls.ok("PUT /dropped-2/_alias/dropped", "");
    }
  }

  private static void rollOver(JsonCalls calls, String alias) {
    calls.ok("PUT /%1$s-2/_alias/%1$s".formatted(alias), "{'is_write_index':true}");
  }

  private static int searchThroughFilter(JsonCalls calls, String index) {
    int added = calls.send("PUT /%1$s/_alias/%1$s-open".formatted(index), EXCLUDING).status();
    return added == 200 ? calls.http().get("/" + index + "-open/_search").status() : added;
  }

  private static void copy(JsonCalls calls, String alias, String source, String dest) {
    copy(calls, alias, source, dest, "");
  }

  private static void copy(
      JsonCalls calls, String alias, String source, String dest, String options) {
    calls.ok("PUT /%s-1".formatted(alias), "{'aliases':{'%s':{}}}".formatted(alias));
    calls.ok("PUT /%s-2".formatted(alias), "");
    calls.ok("PUT /%s/_doc/1".formatted(alias), "{}");
    calls.ok(
        "POST /_reindex" + options,
        "{'source':{'index':'%1$s-1'%2$s},'dest':{'index':'%1$s-2'%3$s}}"
            .formatted(alias, source, dest));
  }

  private static Http.Reply swap(JsonCalls calls, String alias) {
    return swap(calls, alias, "");
  }

  private static Http.Reply swap(JsonCalls calls, String alias, String options) {
    return calls.send(
        "POST /_aliases" + options,
        "{'actions':[{'remove':{'index':'%1$s-1','alias':'%1$s'}},{'add':{'index':'%1$s-2','alias':'%1$s'}}]}"
            .formatted(alias));
  }
}
