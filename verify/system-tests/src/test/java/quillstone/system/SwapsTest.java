package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.RunningCluster;

/** What copies and swaps owe to single writes, on a real cluster. */
class SwapsTest {
  private static final List<String> OTHERS = List.of("n2", "n3");
  private static final int WRITERS = 16;
  private static final String COMMANDS = "quillstone_control_commands_seconds_count";
  private static final String REDACTED = JsonCalls.json("{'text':'redacted'}");

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls one = new JsonCalls(cluster.http("n1"));
  private final JsonCalls two = new JsonCalls(cluster.http("n2"));
  private final JsonCalls three = new JsonCalls(cluster.http("n3"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1);
  }

  /** For a moment after a long pause, a node takes any write for one that the pause held up. */
  @AfterEach
  void awaitWritesAtThePausedNode() {
    await()
        .during(Duration.ofSeconds(3))
        .atMost(RunningCluster.PATIENCE)
        .until(() -> one.http().send("PUT", "/archive/_doc/probe", "{}").status() < 300);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aHigherExternalVersionGetsNoCopyPastItsCondition() {
    create("v");
    two.ok("PUT /v/_doc/a?version=5&version_type=external", "{'text':'secret'}");
    assertThat(two.send("DELETE /v/_doc/b?version=5&version_type=external", "").status())
        .isEqualTo(404);
    two.ok("PUT /v-2/_doc/a", "{'text':'own'}");
    two.ok("PUT /v-2/_doc/b", "{'text':'own'}");

    two.ok(
        "POST /_reindex?conflicts=proceed",
        "{'source':{'index':'v'},'dest':{'index':'v-2','op_type':'create'}}");

    assertThat(two.ids("v-2", "{'query':{'match':{'text':'own'}}}")).containsOnly("a", "b");
  }

  @Test
  void whatAReadHasShownDuringASwapOutlastsIt() {
    create("r");
    load("r", "a", 3000);
    reindex("r");
    load("r", "z", 10_000);
    var shown = new ArrayList<String>();
    var swapped = CompletableFuture.runAsync(() -> swap("r"), Thread::startVirtualThread);
    for (int i = 0; i < 3000 && (shown.isEmpty() || !swapped.isDone()); i++) {
      one.http().send("PUT", "/r/_doc/a%d?timeout=%dms".formatted(i, 4 << i % 6), REDACTED);
      if (three.send("GET /r/_doc/a" + i, "").text().contains("redacted")) {
        shown.add("a" + i);
      }
    }
    swapped.join();

    assertThat(two.ids("r", "{'size':3000,'query':{'match':{'text':'redacted'}}}"))
        .isNotEmpty()
        .containsAll(shown);
  }

  @Test
  void aJobDuringASwapRemovesAMatchThatAFailedWriteHidesInTheOldIndex() {
    create("j");
    two.ok("PUT /j/_doc/a", "{'text':'sealed'}");
    reindex("j");
    load("j", "z", 30_000);
    var swapped = CompletableFuture.runAsync(() -> swap("j"), Thread::startVirtualThread);
    await()
        .atMost(RunningCluster.PATIENCE)
        .until(() -> !two.ids("j-2", "{'query':{'match':{'text':'secret'}}}").isEmpty());
    lagAllButOne();
    try {
      one.http().send("DELETE", "/j/_doc/a?timeout=1s", "");
    } finally {
      OTHERS.forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
    }
    String sealed = "{'query':{'match':{'text':'sealed'}}}";

    int status = one.send("POST /j/_delete_by_query", sealed).status();
    swapped.join();

    assertThat(status).isIn(200, 409);
    if (status == 409) {
      one.ok("POST /j/_delete_by_query", sealed);
    }
    assertThat(two.ids("j", sealed)).isEmpty();
  }

  @Test
  void aWriteThatSatOnAPausedReplicaDuringTheReindexIsCarriedOver() {
    create("p");
    two.ok("POST /p-1,p-2/_lineage", "");
    load("p", "a", 1);
    lagAllButOne();
    assertThat(one.http().send("PUT", "/p/_doc/a0?timeout=3s", REDACTED).status()).isEqualTo(500);
    cluster.pause("n1");
    try {
      OTHERS.forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
      reindex("p");
    } finally {
      cluster.resume("n1");
    }
    cluster.awaitGreen("n2");

    swap("p");

    assertThat(two.ok("GET /p/_doc/a0", "").toString()).contains("p-2", "redacted");
  }

  @Test
  void aWriteThatIsHeldUpAcrossTwoSwapsIsNotAcknowledgedAndLost() throws InterruptedException {
    create("h");
    two.ok("PUT /h-3", "");
    two.ok("POST /h-1,h-3/_lineage", "");
    load("h", "a", 1);
    reindex("h");
    lagAllButOne();
    var deleted =
        CompletableFuture.supplyAsync(
            () -> one.send("DELETE /h/_doc/a0", "").status(), Thread::startVirtualThread);
    Thread.sleep(500); // If it has not been sent by then, it goes to the new index.
    cluster.pause("n1");
    try {
      OTHERS.forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
      swap("h");
      two.ok("POST /_reindex", "{'source':{'index':'h'},'dest':{'index':'h-3'}}");
      two.ok("POST /_aliases", moving("h", "h-2", "h-3"));
    } finally {
      cluster.resume("n1");
    }
    int status = deleted.join();
    cluster.awaitGreen("n2");

    assertThat(List.of(status, two.send("GET /h/_doc/a0", "").status()))
        .isNotEqualTo(List.of(200, 200));
  }

  @Test
  void aWriteAliasFollowsTheReadAliasUnderLiveWrites() {
    create("w");
    two.ok("PUT /w-1/_alias/w-writes", "");
    reindex("w");
    var stop = new AtomicBoolean();
    var rounds = new AtomicInteger();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int id = 0; id < WRITERS; id++) {
          String put = "PUT /w-writes/_doc/" + id;
          threads.execute(
              () -> {
                while (!stop.get()) {
                  var _ = three.send(put, "{'round':" + rounds.incrementAndGet() + "}");
                }
              });
        }
        await().atMost(RunningCluster.PATIENCE).until(() -> rounds.get() > 10 * WRITERS);
        swap("w");
      } finally {
        stop.set(true);
      }
    }
    IntStream.range(0, WRITERS).forEach(id -> two.ok("PUT /w-writes/_doc/" + id, REDACTED));

    two.ok("POST /_aliases", moving("w-writes", "w-1", "w-2"));

    assertThat(two.ids("w", "{'size':99,'query':{'match':{'text':'redacted'}}}")).hasSize(WRITERS);
  }

  @Test
  void butDoesNotUndoANoopThroughIt() {
    create("n");
    two.ok("PUT /n-1/_alias/n-writes", "");
    two.ok("PUT /n/_doc/1", REDACTED);
    reindex("n");
    swap("n");
    two.ok("PUT /n-writes/_doc/1", "{'text':'secret'}");
    assertThat(two.ok("POST /n/_update/1", "{'doc':" + REDACTED + "}").toString()).contains("noop");

    assertThat(two.send("POST /_aliases", moving("n-writes", "n-1", "n-2")).text())
        .contains("write it alike in both", "loses every write");
    assertThat(two.ok("GET /n/_doc/1", "").toString()).contains("redacted");
  }

  @Test
  void aSwapBackFromATrimmedCopyKeepsANoopAndTheWholeDocument() {
    create("t");
    two.ok("PUT /t/_doc/1", "{'text':'redacted','court':'tax'}");
    cluster.awaitGreen("n2");
    two.ok("POST /_reindex", "{'source':{'index':'t','_source':['text']},'dest':{'index':'t-2'}}");
    swap("t");
    long before = two.ok("GET /t-1/_doc/1", "").get("_seq_no").asLong();
    assertThat(two.ok("POST /t/_update/1", "{'doc':" + REDACTED + "}").toString()).contains("noop");

    two.ok("POST /_aliases", moving("t", "t-2", "t-1"));

    var document = two.ok("GET /t/_doc/1", "");
    assertThat(document.toString()).contains("redacted", "tax");
    assertThat(document.get("_seq_no").asLong()).as("it is stored again").isNotEqualTo(before);
  }

  @Test
  void aPartialCopyOfAnUnchangedSourceIsSwappedIn() {
    create("s");
    load("s", "a", 2);
    cluster.awaitGreen("n2");
    two.ok("POST /_reindex", "{'max_docs':1,'source':{'index':'s'},'dest':{'index':'s-2'}}");

    swap("s");

    assertThat(two.ids("s", "{}")).hasSize(1);
  }

  @Test
  void aPartialCopyKeepsTheVersionsOfDeletes() {
    create("d");
    load("d", "a", 2);
    two.ok("DELETE /d/_doc/a0?version=5&version_type=external", "");
    two.ok("POST /_reindex", "{'max_docs':1,'source':{'index':'d'},'dest':{'index':'d-2'}}");

    assertThat(two.send("PUT /d-2/_doc/a0?version=3&version_type=external", "{}").status())
        .isEqualTo(409);
  }

  @Test
  void anIndexIsNotCreatedWithoutItsAliases() {
    String definition = "{'aliases':{'news':{},'latest':{'is_write_index':true}}}";
    two.ok("PUT /news-1", definition);

    assertThat(two.send("PUT /news-2", definition).text()).contains("more than one write index");
    assertThat(two.http().get("/news-2").status()).isEqualTo(404);
  }

  @Test
  void noSwapFollowsAReindexThatNeverBeganToCopy() {
    create("unbegun");
    load("unbegun", "a", 3);
    two.ok("PUT /unbegun-2/_doc/own", "{}");
    String part = "{'max_docs':2,'source':{'index':'unbegun'},'dest':{'index':'unbegun-2'}}";
    assertThat(two.send("POST /_reindex", part).text()).contains("several lineages");

    assertThat(one.send("POST /_aliases", moving("unbegun", "unbegun-1", "unbegun-2")).text())
        .contains("the reindex into [unbegun-2] has not ended well");
    assertThat(one.ids("unbegun", "")).hasSize(3);

    reindex("unbegun");
    swap("unbegun");
    assertThat(one.ids("unbegun", "")).hasSize(4);
  }

  @Test
  void noSwapFollowsARefusedReindexUntilItIsPutRight() {
    create("typo");
    load("typo", "a", 3);
    String request = "{'source':{'index':'typo','query':%s},'dest':{'index':'typo-2'}}";
    assertThat(two.send("POST /_reindex", request.formatted("{'idz':{}}")).status()).isEqualTo(400);

    assertThat(one.send("POST /_aliases", moving("typo", "typo-1", "typo-2")).text())
        .contains("the reindex into [typo-2] has not ended well");

    two.ok("POST /_reindex", request.formatted("{'bool':{'must_not':{'ids':{'values':['z']}}}}"));
    swap("typo");
    assertThat(one.ids("typo", "")).hasSize(3);
  }

  @Test
  void noSwapFollowsAReindexWhoseClientLeftDuringItsCheckOfTakedowns() throws IOException {
    create("left");
    load("left", "a", 3);
    String takedowns =
        IntStream.range(0, 30_000)
            .mapToObj(i -> "{'takedown':{'_id':'t%d'}}\n".formatted(i))
            .collect(Collectors.joining());
    assertThat(two.ok("POST /left/_bulk", takedowns).get("errors").asBoolean()).isFalse();
    String body = JsonCalls.json("{'source':{'index':'left'},'dest':{'index':'left-2'}}");
    URI node = URI.create(one.http().url());
    double commands = one.http().metric(COMMANDS);
    try (var client = new Socket(node.getHost(), node.getPort())) {
      String head =
          "POST /_reindex HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
              .formatted(node.getAuthority(), body.length());
      client.getOutputStream().write((head + body).getBytes(UTF_8));
      await()
          .pollInterval(Duration.ofMillis(5))
          .until(() -> one.http().metric(COMMANDS) > commands);
    }

    Http.Reply swapped = three.send("POST /_aliases", moving("left", "left-1", "left-2"));

    assertThat(one.ids("left", "")).as(swapped.text()).hasSize(3);
  }

  private static void lagAllButOne() {
    String fault = JsonCalls.json("{'kind':'lag','ms':60000}");
    OTHERS.forEach(
        node -> assertThat(cluster.http(node).post("/_faults", fault).status()).isEqualTo(200));
  }

  private void create(String alias) {
    two.ok("PUT /" + alias + "-1", "{'aliases':{'" + alias + "':{}}}");
    two.ok("PUT /" + alias + "-2", "");
  }

  private void load(String alias, String prefix, int count) {
    String bulk =
        IntStream.range(0, count)
            .mapToObj(i -> "{'index':{'_id':'%s%d'}}\n{'text':'secret'}\n".formatted(prefix, i))
            .collect(Collectors.joining());
    assertThat(two.ok("POST /" + alias + "/_bulk", bulk).get("errors").asBoolean()).isFalse();
  }

  private void reindex(String alias) {
    two.ok(
        "POST /_reindex", "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-2'}}".formatted(alias));
  }

  private void swap(String alias) {
    two.ok("POST /_aliases", moving(alias, alias + "-1", alias + "-2"));
  }

  private static String moving(String alias, String from, String to) {
    return "{'actions':[{'remove':{'index':'%2$s','alias':'%1$s'}},{'add':{'index':'%3$s','alias':'%1$s'}}]}"
        .formatted(alias, from, to);
  }
}
