package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * Mappings that grow on a real cluster. Changes go through one coordinator, and checks through
 * another.
 */
class LiveMappingTest {
  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static RunningCluster cluster;

  private final JsonCalls one = new JsonCalls(cluster.http("n1"));
  private final JsonCalls two = new JsonCalls(cluster.http("n2"));

  @BeforeAll
  static void start() {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 2);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void everyCopyIndexesADocumentByTheFieldsThatItWasWrittenWith() {
    cluster.kill("n3");
    two.ok("PUT /archive/_doc/malformed", "{'body':'order','pages':'many','court':{'name':'tax'}}");
    two.ok("PUT /archive/_doc/early", "{'body':'order','pages':7,'court':'tax'}");
    one.ok(
        "PUT /archive/_mapping",
        "{'properties':{'pages':{'type':'long'},'court':{'type':'keyword'}}}");
    two.ok("PUT /archive/_doc/late", "{'body':'order','pages':7,'court':'tax'}");
    cluster.start("n3");
    cluster.awaitGreen("n1");
    for (String node : List.of("n1", "n2")) {
      cluster.kill(node);
      cluster.start(node);
      cluster.awaitGreen(node);
    }
    Path backup = folder.resolve("backup");
    Program.quillstone("backup", backup, "--dir", cluster.folder(), "--collection", "archive")
        .expectSuccess();
    Program.quillstone(
            "restore",
            backup,
            "--dir",
            cluster.folder(),
            "--collection",
            "copy",
            "--no-takedowns-since-backup")
        .expectSuccess();

    for (String node : cluster.names()) {
      var calls = new JsonCalls(cluster.http(node));
      for (String index : List.of("archive", "copy")) {
        assertThat(calls.ids(index, "{'query':{'term':{'pages':7}}}")).containsExactly("late");
        assertThat(
                calls.ids(
                    index,
                    "{'query':{'query_string':{'query':'order court:tax'}},'sort':['pages','_id'],'fields':['*'],'highlight':{'fields':{'*':{}}},'aggs':{'a':{'terms':{'field':'court'}}}}"))
            .containsExactly("late", "early", "malformed");
      }
    }
  }

  @Test
  void aPutThatIsRefusedAddsNoField() {
    one.ok("PUT /parties", "{}");
    one.ok("PUT /parties/_doc/public", "{'body':'order'}");
    one.ok("POST /parties/_takedown/sealed", "{}");

    assertThat(two.send("PUT /parties/_doc/sealed", "{'aardvark':1}").status()).isEqualTo(410);
    assertThat(two.send("PUT /parties/_create/public", "{'pangolin':1}").status()).isEqualTo(409);
    String bulk =
        """
        {'takedown':{'_id':'new'}}
        {'index':{'_id':'new'}}
        {'wombat':1}
        {'index':{'_id':'sealed'}}
        {'numbat':1}
        {'index':{'_id':'sealed'}}
        {'body':'order'}
        {'create':{'_id':'public'}}
        {'quoll':1}
        {'index':{'_id':'public'}}
        {'body':'amended'}
        """;
    assertThat(two.ok("POST /parties/_bulk", bulk).findValuesAsText("status"))
        .containsExactly("200", "410", "410", "410", "409", "200");

    assertThat(cluster.http("n1").get("/parties/_mapping").text())
        .contains("body")
        .doesNotContain("aardvark", "pangolin", "wombat", "numbat", "quoll");
  }

  @Test
  void aBulksTakedownFollowsAnEarlierPutThatBringsAField() {
    one.ok("PUT /ordered", "{}");
    String bulk = "{'index':{'_id':'1'}}\n{'bilby':1}\n{'takedown':{'_id':'1'}}\n";

    assertThat(one.ok("POST /ordered/_bulk", bulk).findValuesAsText("status"))
        .containsExactly("201", "200");
  }

  @Test
  void aBulksTakedownFollowsAnIndexsFirstRoutedPut() {
    one.ok("PUT /tenants", "{}");
    String bulk = "{'index':{'_id':'1','routing':'a'}}\n{}\n{'takedown':{'_id':'1'}}\n";

    assertThat(one.ok("POST /tenants/_bulk", bulk).findValuesAsText("status"))
        .containsExactly("201", "200");
  }

  @Test
  void aBackupGoesIntoAnotherMappingOnlyIfAllOfItFits() throws IOException {
    one.ok("PUT /loose", "{'mappings':{'dynamic':false}}");
    two.ok("PUT /loose/_doc/1", "{'text':'sealing','pages':'many'}");
    Path backup = folder.resolve("loose");
    Program.quillstone("backup", backup, "--dir", cluster.folder(), "--collection", "loose")
        .expectSuccess();
    Path file = folder.resolve("other.json");
    Object[] restore = {
      "restore",
      backup,
      "--dir",
      cluster.folder(),
      "--collection",
      "firm",
      "--no-takedowns-since-backup",
      "--mapping",
      file
    };

    Files.writeString(file, JsonCalls.json("{'properties':{'pages':{'type':'long'}}}"));
    assertThat(Program.quillstone(restore).output()).contains("[1] does not fit");
    assertThat(two.send("GET /firm/_count", "").status()).isEqualTo(404);

    Files.writeString(
        file,
        JsonCalls.json(
            "{'dynamic':true,'properties':{'text':{'type':'text','analyzer':'english'}}}"));
    Program.quillstone(restore).expectSuccess();
    assertThat(two.ids("firm", "{'query':{'query_string':{'query':'text:seal AND pages:many'}}}"))
        .containsExactly("1");
  }

  @Test
  void anUpdateIsIndexedByTheAddedFieldsAndAddsItsOwn() {
    one.ok("PUT /edited", "");
    one.ok("PUT /edited/_doc/1", "{'text':'order','cited':1}");
    two.ok("POST /edited/_update/1", "{'doc':{'cited':2}}");
    assertThat(one.ids("edited", "{'query':{'match':{'text':'order'}}}")).containsExactly("1");

    two.ok("POST /edited/_update/1", "{'doc':{'judge':'hand'}}");
    two.ok(
        "POST /edited/_bulk",
        """
        {'update':{'_id':'2'}}
        {'doc':{'court':'tax','judge':'other'},'doc_as_upsert':true}
        {'update':{'_id':'2'}}
        {'doc':{'judge':'hand'}}
        """);

    assertThat(one.ids("edited", "{'query':{'match':{'judge':'hand'}}}"))
        .containsExactlyInAnyOrder("1", "2");
    assertThat(one.ids("edited", "{'query':{'match':{'court':'tax'}}}")).containsExactly("2");
  }

  @Test
  void writersThatRaceToAddFieldsAreAllFoundAtOnce() {
    one.ok("PUT /free", "{'settings':{'number_of_shards':2}}");
    assertThat(two.ids("free", "{'query':{'match':{'f0':'word'}}}")).isEmpty();
    two.ok("PUT /free/_doc/bare", "{}");

    try (var threads = Executors.newFixedThreadPool(8)) {
      IntStream.range(0, 40)
          .mapToObj(
              i ->
                  CompletableFuture.runAsync(
                      () -> {
                        (i % 2 == 0 ? one : two)
                            .ok("PUT /free/_doc/" + i, "{'f%d':'word','all':%d}".formatted(i, i));
                        assertThat(
                                (i % 2 == 0 ? two : one)
                                    .ids("free", "{'query':{'match':{'f%d':'word'}}}".formatted(i)))
                            .containsExactly("" + i);
                      },
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertThat(two.ids("free", "{'size':99,'query':{'query_string':{'query':'word'}}}"))
        .hasSize(40);
  }

  @Test
  void aBulkFailsOnlyTheItemsThatContradictItsEarlierOnes() {
    one.ok("PUT /mixed", "");
    JsonNode done =
        two.ok(
            "POST /mixed/_bulk",
            """
        {'index':{'_id':'a'}}
        {'n':1}
        {'index':{'_id':'b'}}
        {'n':'one'}
        {'index':{'_id':'c'}}
        {'n':2,'when':'2020-01-01'}
        {'delete':{'_id':'a'}}
        """);
    assertThat(done.findValuesAsText("status")).containsExactly("201", "400", "201", "200");
    assertThat(one.ids("mixed", "{'query':{'range':{'n':{'gt':0}}}}")).containsExactly("c");

    one.ok("PUT /mixed/_mapping", "{'dynamic':'strict'}");
    assertThat(two.send("PUT /mixed/_doc/d", "{'other':1}").text())
        .contains("strict_dynamic_mapping_exception");
    one.ok("PUT /mixed/_mapping", "{'properties':{'other':{'type':'long'}}}");
    two.ok("PUT /mixed/_doc/d", "{'other':1}");
  }
}
