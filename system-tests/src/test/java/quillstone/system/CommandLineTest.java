package quillstone.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

class CommandLineTest {
  private static RunningCluster cluster;
  private static Http api;

  @TempDir Path scratch;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 12);
    api = cluster.http("n1");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void loadNamesBadLinesAndKeepsTheRest() throws IOException {
    Path file = scratch.resolve("mixed.ndjson");
    Files.writeString(
        file,
        """
        \uFEFF{"id": "a1", "body": "walrus"}\r
        \r
        {"id": "a2", "body": "walrus", "published": "last week"}
        {"id": "a3", "body": "walrus
        {"body": "walrus"}
        """,
        UTF_8);
    Files.writeString(
        file,
        "{\"id\": \"a4\", \"body\": \"walrus café\"}\n{\"id\": 7, \"body\": \"walrus\"}",
        ISO_8859_1,
        StandardOpenOption.APPEND);

    var result = quillstone("load", "--dir", cluster.folder(), file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .containsPattern("line 3: .*published")
        .contains(
            "line 4: ",
            "line 5: there is no \"id\"",
            "line 6: the text is not UTF-8",
            "2 loaded, 4 failed");
    assertThat(api.match("walrus", "10s").ids()).containsExactlyInAnyOrder("a1", "7");
  }

  @Test
  void takedownReadsAFileWithAnyLineEnds() throws IOException {
    Path file = Files.writeString(scratch.resolve("ids"), "end-1\rend-2\r\nend-3\nend-4\r");

    assertThat(quillstone("takedown", "--dir", cluster.folder(), "--file", file).expectSuccess())
        .contains("4 taken down");

    for (int i = 1; i <= 4; i++) {
      assertThat(api.get("/archive/_takedown/end-" + i + "?timeout=20s").status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"d1\"", "d1\tsealed", "d1\u00A0", "\u200Bd1", "d1,"})
  void takedownRefusesAFileWithAnIdThatIsProbablyNotMeant(String line) throws IOException {
    Path file = Files.writeString(scratch.resolve("ids"), "spared\r\n" + line + "\r\n");

    var result = quillstone("takedown", "--dir", cluster.folder(), "--file", file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("line 2: the id ");
    assertThat(api.get("/archive/_takedown/spared?timeout=20s").status()).isEqualTo(404);
  }

  @Test
  void takedownNamesTheIdsThatNoDocumentHad() throws IOException {
    List.of("e1", "e2", "e3").forEach(id -> api.put(id, "tapir"));
    Path file = Files.writeString(scratch.resolve("ids.csv"), "e1\ne2,Sealed\n");

    assertThat(quillstone("takedown", "--dir", cluster.folder(), "--file", file).expectSuccess())
        .contains("line 2: no document had the id [e2,Sealed]", "2 taken down, of which 1 had no")
        .doesNotContain("line 1");
    assertThat(quillstone("takedown", "--dir", cluster.folder(), "e3", "E2").expectSuccess())
        .contains("e3 is taken down.\n", "E2 is taken down. No document had that id.");
  }

  @Test
  void takedownChecksEveryArgumentFirst() {
    var result = quillstone("takedown", "--dir", cluster.folder(), "spared", "d1\r");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("invisible character");
    assertThat(api.get("/archive/_takedown/spared?timeout=20s").status()).isEqualTo(404);
  }

  @Test
  void anIdThatStartsLikeAnOptionIsNotPassedOver() {
    var bare = quillstone("takedown", "--dir", cluster.folder(), "-Vx7");
    assertThat(bare.exitCode()).isEqualTo(2);
    assertThat(bare.output()).contains("after --");

    quillstone("takedown", "--dir", cluster.folder(), "--", "-Vx7").expectSuccess();
    assertThat(api.get("/archive/_takedown/-Vx7?timeout=20s").status()).isEqualTo(200);
  }

  @Test
  void anArgumentIsUtf8InTheCLocaleAndIsRefusedIfItIsNot() {
    assertThat(takeDownInTheCLocale("caf\\303\\251").expectSuccess())
        .contains("café is taken down");
    assertThat(api.get("/archive/_takedown/caf%C3%A9?timeout=20s").status()).isEqualTo(200);

    var latin1 = takeDownInTheCLocale("caf\\351");
    assertThat(latin1.exitCode()).isEqualTo(2);
    assertThat(latin1.output()).contains("not text in this locale");
  }

  private static Program.Result takeDownInTheCLocale(String idInOctal) {
    return Program.run(
        "sh",
        "-c",
        "LC_ALL=C \"$0\" takedown --dir \"$1\" \"$(printf \"$2\")\"",
        Program.HOME.resolve("bin/quillstone"),
        cluster.folder(),
        idInOctal);
  }

  @Test
  void loadStopsEarlyInAFileOfAnotherKind() throws IOException {
    Path file = Files.writeString(scratch.resolve("table.csv"), "d1,Order\n".repeat(10_000));

    var result = quillstone("load", "--dir", cluster.folder(), file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("line 20: no line of").doesNotContain("line 21");
  }

  @Test
  void loadSaysWhatToDoWhenABulkGetsNoAnswer() throws IOException {
    // A repeated id starts a new bulk, so the failure is met in the middle of the file.
    Path file = Files.writeString(scratch.resolve("same.ndjson"), "{\"id\": \"f1\"}\n".repeat(3));

    var result = quillstone("load", "--url", "http://127.0.0.1:" + FreePorts.block(), file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("0 loaded", "a bulk got no answer, so run this again");
  }

  @Test
  void storedDocumentsAreClosedToOtherUsers() throws IOException {
    Path backup = scratch.resolve("backup");
    quillstone("backup", "--dir", cluster.folder(), backup).expectSuccess();

    for (Path folder : List.of(backup, cluster.folder().resolve("n1"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .endsWith("---");
    }
  }

  @Test
  void theDemoRemovesNoFileOfTheUsers() throws IOException {
    Files.writeString(scratch.resolve("demo-documents.ndjson"), "");
    Path own = Files.writeString(scratch.resolve("notes.txt"), "mine");

    var result = quillstone("demo", "--dir", scratch);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("notes.txt is not the demo's");
    assertThat(own).hasContent("mine");
  }

  @ParameterizedTest
  @ValueSource(strings = {"data=\"/srv/q\"", "data=/srv/q # fast disk", "data=~/q", "data="})
  void aSettingThatWouldNameAnotherFolderIsRefused(String line) throws IOException {
    Path file = Files.writeString(scratch.resolve("node.properties"), line);

    var result = quillstone("node", "--config", file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("[" + line + "]: give a value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"east,", "east\u00A0", "\"east\"", "East"})
  void planRefusesASecondSpellingOfARack(String rack) throws IOException {
    Path hosts = Files.writeString(scratch.resolve("hosts"), "a east\nb west\nc " + rack + "\n");

    var result = quillstone("cluster", "plan", "--hosts", hosts, "--out", scratch, "--data", "/d");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).containsPattern("line 3: .* rack ");
  }

  @Test
  void loadKeepsTheLastLineOfARepeatedId() throws IOException {
    Path file = scratch.resolve("repeats.ndjson");
    Files.writeString(
        file,
        IntStream.range(0, 300)
            .mapToObj(i -> "{\"id\": \"b" + i % 10 + "\", \"line\": " + i + "}\n")
            .collect(Collectors.joining()));

    quillstone("load", "--dir", cluster.folder(), file).expectSuccess();

    for (int i = 0; i < 10; i++) {
      assertThat(api.get("/archive/_doc/b" + i).json().at("/_source/line").asInt())
          .isEqualTo(290 + i);
    }
  }

  @Test
  void aFilingOfFiveMegabytesIsOrdinary() throws IOException {
    String body = "the court finds as follows ".repeat(200_000) + "narwhal";
    Path file =
        Files.writeString(
            scratch.resolve("long.ndjson"), "{\"id\": \"long\", \"body\": \"" + body + "\"}");

    quillstone("load", "--dir", cluster.folder(), file).expectSuccess();

    assertThat(api.match("narwhal", "10s").hits())
        .singleElement()
        .matches(hit -> hit.at("/_source/body").asText().equals(body));
  }

  @Test
  void searchPrintsATitleAsText() {
    api.put("c1", "ocelot \u001b[2J title");

    String output =
        quillstone("search", "--dir", cluster.folder(), "--timeout=10s", "ocelot").expectSuccess();

    assertThat(output).contains("c1  ocelot  [2J title", "1 hits from 12 of 12 shards");
  }

  @Test
  void statusListsEveryNode() {
    assertThat(quillstone("status", "--dir", cluster.folder()).expectSuccess())
        .contains("green", "n1", "n2", "n3");
  }

  @Test
  void aRestartCannotChangeTheShardCountOrStartANodeTwice() {
    var resharded = quillstone("cluster", "up", "--dir", cluster.folder(), "--shards", 13);
    var twice = quillstone("cluster", "start-node", "--dir", cluster.folder(), "n1");

    assertThat(resharded.exitCode()).isEqualTo(1);
    assertThat(resharded.output()).contains("has --shards 12");
    assertThat(twice.exitCode()).isEqualTo(1);
    assertThat(twice.output()).contains("n1 is already running");
  }

  @Test
  void planPutsTheControllersInThreeRacks() throws IOException {
    Path hosts =
        Files.writeString(scratch.resolve("hosts"), "a east\nb east\n\nc west\nd north\nd north\n");

    quillstone(
            "cluster",
            "plan",
            "--hosts",
            hosts,
            "--out",
            scratch,
            "--data",
            "/srv/data",
            "--coordinators",
            1)
        .expectSuccess();

    assertThat(scratch.resolve("d_2.properties"))
        .content()
        .contains("controllers=a=a:9401,c=c:9401,d=d:9401", "listen=d:9403", "data=/srv/data/d_2");
    assertThat(scratch.resolve("coordinators.txt")).hasContent("https://d:9402");
  }

  @Test
  void planKeepsToRolesThatTheListGives() throws IOException {
    Path hosts =
        Files.writeString(
            scratch.resolve("hosts"), "a r1\nb r2\nc r3\nd r4\ne r5\nfront r1 coordinator\n");

    quillstone("cluster", "plan", "--hosts", hosts, "--out", scratch, "--data", "/srv/data")
        .expectSuccess();

    assertThat(scratch.resolve("e.properties"))
        .content()
        .contains("roles=data,controller\n", "founding-nodes=5");
    assertThat(scratch.resolve("front.properties")).content().contains("roles=coordinator\n");
    assertThat(scratch.resolve("coordinators.txt")).hasContent("https://front:9400");
  }
}
