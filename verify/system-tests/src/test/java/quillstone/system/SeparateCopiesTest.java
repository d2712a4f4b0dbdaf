package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** Swaps with a copy in a lineage of its own, where an id may mean another document. */
class SeparateCopiesTest {
  private static final String SEPARATE = "?lineage=separate";

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls calls = new JsonCalls(cluster.http("n1"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aCatchUpThatComparesEverythingSparesTheCopysOwnDocument() {
    create("away");
    calls.ok("POST /away/_takedown/1", "");
    cluster.kill("n3");
    try {
      reindex("away");
    } finally {
      cluster.start("n3");
    }
    cluster.awaitGreen("n1");
    calls.ok("PUT /away-2/_doc/1", "{}");

    assertRefused(move("away", 1, 2, ""), "_lineage");
    assertThat(calls.ids("away-2", "")).containsExactly("1");

    var _ = move("away", 1, 2, SEPARATE);
    assertThat(calls.ids("away-2", "")).containsExactly("1");
  }

  @Test
  void aMoveThatItsJoinRefusesHasCarriedNothing() {
    create("join");
    calls.ok("POST /join-2/_takedown/1", "");
    calls.ok("PUT /join/_doc/1", "{}");
    reindex("join");
    calls.ok("PUT /join-2/_doc/2", "{}");
    calls.ok("PUT /join/_doc/2", "{}");
    calls.ok("DELETE /join/_doc/2", "");

    assertRefused(move("join", 1, 2, ""), "_lineage");
    assertThat(calls.ids("join-2", "")).containsExactly("2");
  }

  @Test
  void aLaterTakedownRemovesWhatWasCopiedAndNothingElse() {
    create("late");
    calls.ok("PUT /late/_doc/copied", "{}");
    reindex("late");
    calls.ok("PUT /late-2/_doc/own", "{}");
    calls.ok("POST /late/_takedown/copied", "");
    calls.ok("POST /late/_takedown/own", "");

    assertRefused(move("late", 1, 2, ""), "_lineage");
    assertRefused(move("late", 1, 2, SEPARATE), "[own]");
    assertThat(calls.ids("late-2", "")).contains("own");

    calls.ok("DELETE /late-2/_doc/own", "");
    assertThat(move("late", 1, 2, SEPARATE).status()).isEqualTo(200);
    assertThat(calls.ids("late", "")).isEmpty();
  }

  @Test
  void aSwapBackNeitherServesNorDeletesADocumentWhoseIdTheCopyHasTakenDown() {
    create("back");
    calls.ok("PUT /back/_doc/1", "{}");
    reindex("back");
    calls.ok("POST /back-2/_takedown/1", "");
    assertThat(move("back", 1, 2, SEPARATE).status()).isEqualTo(200);

    assertRefused(move("back", 2, 1, SEPARATE), "[1]");
    assertThat(calls.ids("back", "")).isEmpty();
    assertThat(calls.ids("back-1", "")).containsExactly("1");
  }

  private void create(String alias) {
    calls.ok("PUT /" + alias + "-1", "{'aliases':{'" + alias + "':{}}}");
    calls.ok("PUT /" + alias + "-2", "");
  }

  private void reindex(String alias) {
    calls.ok(
        "POST /_reindex" + SEPARATE,
        "{'source':{'index':'%1$s-1'},'dest':{'index':'%1$s-2'}}".formatted(alias));
  }

  private Http.Reply move(String alias, int from, int to, String options) {
    return calls.send(
        "POST /_aliases" + options,
        "{'actions':[{'remove':{'index':'%1$s-%2$d','alias':'%1$s'}},{'add':{'index':'%1$s-%3$d','alias':'%1$s'}}]}"
            .formatted(alias, from, to));
  }

  private static void assertRefused(Http.Reply reply, String advice) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(400);
    assertThat(reply.text()).contains(advice);
  }
}
