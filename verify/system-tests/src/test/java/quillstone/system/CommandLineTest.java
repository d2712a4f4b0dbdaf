package quillstone.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.cli.text.LockFile;
import quillstone.client.Request;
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

    assertThat(takedown("--include-absent", "--file", file).expectSuccess())
        .contains("4 taken down");

    for (int i = 1; i <= 4; i++) {
      assertThat(api.get("/archive/_takedown/end-" + i + "?timeout=20s").status()).isEqualTo(200);
    }
  }

  @Test
  void inputAfterAGzipMemberIsReadOrRefused() throws IOException {
    Path file = scratch.resolve("ids.gz");
    appendGzipped(file, "gz-1\n");
    appendGzipped(file, "gz-2\n");
    assertThat(takedown("--include-absent", "--file", file).expectSuccess())
        .contains("2 taken down");

    Files.writeString(file, "gz-3\n", StandardOpenOption.APPEND);
    var result = takedown("--include-absent", "--file", file);

    assertThat(result.output()).contains("cannot read past");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static void appendGzipped(Path file, String text) throws IOException {
    try (var out =
        new GZIPOutputStream(
            Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
      out.write(text.getBytes(UTF_8));
    }
  }

  @Test
  void takedownLeavesALineWhoseReasonItWouldDrop() throws IOException {
    Path file = Files.writeString(scratch.resolve("ids"), "{\"_id\": \"r1\", \"reason\": 2027}\n");

    assertThat(takedown("--include-absent", "--file", file).output()).contains("put it in quotes");
    assertThat(api.get("/archive/_takedown/r1?timeout=20s").status()).isEqualTo(404);
  }

  @Test
  void anExportWaitsForAnotherAndKeepsWhatThatOneWrote() throws IOException {
    Path list = scratch.resolve("list.ndjson");
    Path said = scratch.resolve("said");
    String export = "\"$0\" receipts --dir \"$1\" --out \"$2\" >\"$3\" 2>&1";
    CompletableFuture<Program.Result> older;
    try (var _ = new LockFile(scratch.resolve(".list.ndjson.lock"))) {
      older =
          CompletableFuture.supplyAsync(
              () ->
                  Program.run(
                      "bash",
                      "-c",
                      export,
                      Program.HOME.resolve("bin/quillstone"),
                      cluster.folder(),
                      list,
                      said));
      await()
          .atMost(RunningCluster.PATIENCE)
          .until(
              () ->
                  older.isDone()
                      || (Files.exists(said) && Files.readString(said).contains("Waiting")));
      Files.writeString(list, "{\"_id\": \"newer\"}\n");
    }

    assertThat(older.join().exitCode()).isEqualTo(1);
    assertThat(list).content().contains("newer");
  }

  @Test
  void searchExcludesTheWordV() {
    api.post("/archive/_doc/henry5?timeout=30s", "{\"title\":\"Henry V\"}");
    api.post("/archive/_doc/henry6?timeout=30s", "{\"title\":\"Henry VI\"}");

    assertThat(
            quillstone("search", "--dir", cluster.folder(), "henry", "--timeout=10s", "-V")
                .expectSuccess())
        .contains("henry6")
        .doesNotContain("henry5");
  }

  @Test
  void searchReadsConnectorsIfAsked() {
    api.post("/archive/_doc/tram?timeout=30s", "{\"title\":\"A negligent tramway\"}");

    assertThat(
            quillstone(
                    "search",
                    "--dir",
                    cluster.folder(),
                    "--timeout=10s",
                    "--connectors",
                    "neglig! /s tramway")
                .expectSuccess())
        .contains("A negligent tramway");
  }

  @Test
  void searchPrintsTheNumbersOfADocumentAsTheyAre() {
    api.post(
        "/archive/_doc/n1?timeout=30s", "{\"title\":\"Ocelot\",\"sum\":123456789012345678.91}");

    assertThat(
            quillstone("search", "--dir", cluster.folder(), "--timeout=10s", "--json", "ocelot")
                .expectSuccess())
        .contains("123456789012345678.91");
  }

  @Test
  void takedownTakesDownWhatExistsAndListsTheRest() throws IOException {
    List.of("e1", "e2", "e3", "e4", "e5, Jr.").forEach(id -> api.put(Request.escape(id), "tapir"));
    api.takedown("e6");
    Path file =
        Files.writeString(
            scratch.resolve("ids.csv"),
            """
            id
            e1
            e2,Sealed
            “e3”
            {"_index": "other", "_id": "e4"}
            e5, Jr.
            e6
            e7
            {"_id": "e1", "_index": "archive"}
            {"_id":
            """);

    var result = takedown("--file", file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .contains(
            "line 1: the id [id] looks like a heading",
            "line 3: the id [e2,Sealed] has a comma",
            "line 4: the id [“e3”] starts with a quote",
            "line 5: its _index is \"other\"",
            "line 8: no document has the id [e7]",
            "line 10: not one JSON object",
            "4 taken down",
            "6 failed");
    assertThat(api.match("tapir", "10s").ids()).containsExactlyInAnyOrder("e2", "e3", "e4");
    assertThat(api.put("e7", "loaded later").status()).isEqualTo(201);
    assertThat(takedown("e1", "e2").expectSuccess())
        .contains("e1 is taken down, as it was already.", "e2 is taken down.\n");
  }

  @Test
  void takedownNeverTakesAStrayLineForAnAbsentId() throws IOException {
    List<String> stray =
        List.of(
            "\"d1\"",
            "d1\tsealed",
            "d1\u00A0",
            "\u200Bd1",
            "d1,",
            "d1;why",
            "‘d1’",
            "# d1",
            "de\u0301",
            "ID");
    Path file = Files.write(scratch.resolve("ids"), stray);
    Files.writeString(file, "later\n{\"_id\": \"later, too\"}\n", StandardOpenOption.APPEND);

    var result = takedown("--include-absent", "--file", file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("2 taken down, of which 2 had no document, 10 failed");
    for (String id : stray) {
      assertThat(api.put(Request.escape(id), "free").status()).as(id).isEqualTo(201);
    }
    assertThat(api.put("later", "too late").status()).isEqualTo(410);
  }

  @Test
  void takedownHoldsArgumentsToTheRulesOfLines() {
    var result = takedown("spared", "d2\r");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("no document has the id [spared]", "invisible character");
    assertThat(api.get("/archive/_takedown/spared?timeout=20s").status()).isEqualTo(404);
  }

  private static Program.Result takedown(Object... arguments) {
    return quillstone(
        Stream.concat(Stream.of("takedown", "--dir", cluster.folder()), Stream.of(arguments))
            .toArray());
  }

  @Test
  void anIdThatStartsLikeAnOptionIsNotPassedOver() {
    var bare = quillstone("takedown", "--dir", cluster.folder(), "-Vx7");
    assertThat(bare.exitCode()).isEqualTo(2);
    assertThat(bare.output()).contains("after --");

    takedown("--include-absent", "--", "-Vx7").expectSuccess();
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
        "LC_ALL=C \"$0\" takedown --include-absent --dir \"$1\" \"$(printf \"$2\")\"",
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
  void loadCountsAsLoadedOnlyWhatAWordWillFind() throws IOException {
    Path file =
        Files.writeString(
            scratch.resolve("courts.json"),
            """
            [{"id": "cv-7", "title": "narwhal north"}, {"id": "cv-7", "title": "narwhal south"},
             {"id": "cv-8", "kind": "filing", "text": "narwhal"},
             {"_id": "cv-9", "_source": {"body": "narwhal", "published": 19200105}}]
            """);

    assertThat(quillstone("load", "--dir", cluster.folder(), file).expectSuccess())
        .contains(
            "line 1, record 2: overwrites an earlier record with the id [cv-7]",
            "line 2, record 3: no word finds this document",
            "2 loaded, 1 stored with no word to find them by, 1 overwritten");
    assertThat(api.get("/archive/_search?timeout=20s&q=narwhal").ids())
        .containsExactlyInAnyOrder("cv-7", "cv-9");
  }

  @Test
  void loadFailsIfAllTheTextIsInOtherFields() throws IOException {
    Path file = Files.writeString(scratch.resolve("a.json"), "{\"id\":\"t1\",\"text\":\"a\"}");

    var result = quillstone("load", "--dir", cluster.folder(), file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("0 loaded", "the mapping lacks the fields [text]");
  }

  @Test
  void aSlowSearchIsLoggedWithoutItsWords() throws IOException {
    String late = "{\"kind\": \"slow_shards\", \"share\": 1, \"delay_ms\": 200}";
    String search =
        "/archive/_search?timeout=20s&q=title:%22marlowe+vane%22+kind:marlowe*+_id:marlowe";
    Path log = cluster.folder().resolve("n1.log");
    cluster.names().forEach(node -> cluster.http(node).post("/_faults", late));
    try {
      await()
          .atMost(RunningCluster.PATIENCE)
          .until(
              () ->
                  api.get(search).status() == 200
                      && Files.readString(log).contains("phrase(title, 2)"));
    } finally {
      cluster.names().forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
    }

    assertThat(log).content().contains("wildcard(kind)").doesNotContain("marlowe");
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
  @CsvSource({"a north, is in east above", "A east, was spelled a above", "Host Rack, a heading"})
  void planRefusesALineThatIsNotAnotherMachineOrNode(String line, String cause) throws IOException {
    Path hosts = Files.writeString(scratch.resolve("hosts"), "a east\nb west\n" + line + "\n");

    var result = quillstone("cluster", "plan", "--hosts", hosts, "--out", scratch, "--data", "/d");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("line 3: ", cause);
  }

  @Test
  void planReadsAMappingWithAByteOrderMark() throws IOException {
    Path hosts = Files.writeString(scratch.resolve("hosts"), "a east\nb west\nc north\n");
    String json = "\uFEFF{\"properties\":\r\n{\"title\":{\"type\":\"text\"}}}\r\n";
    Path mapping = Files.writeString(scratch.resolve("fields.json"), json);

    quillstone(
            "cluster",
            "plan",
            "--insecure",
            "--hosts",
            hosts,
            "--mapping",
            mapping,
            "--out",
            scratch,
            "--data",
            "/d")
        .expectSuccess();

    assertThat(scratch.resolve("a.properties")).content().contains("mapping=mapping.json");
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
    String body = "the court finds as follows ".repeat(200_000) + "beluga";
    Path file =
        Files.writeString(
            scratch.resolve("long.ndjson"), "{\"id\": \"long\", \"body\": \"" + body + "\"}");

    quillstone("load", "--dir", cluster.folder(), file).expectSuccess();

    assertThat(api.match("beluga", "10s").hits())
        .singleElement()
        .matches(hit -> hit.at("/_source/body").asText().equals(body));
  }

  @Test
  void searchPrintsATitleAsText() {
    api.put("c1", "margay \u001b[2J title");

    String output =
        quillstone("search", "--dir", cluster.folder(), "--timeout=10s", "margay").expectSuccess();

    assertThat(output).contains("c1  margay  [2J title", "1 hits from 12 of 12 shards");
  }

  @Test
  void searchWantsEveryWordInSomeFieldAndNoneWithAMinus() {
    api.post("/archive/_doc/m1?timeout=30s", "{\"title\":\"Lynx\",\"body\":\"a puma § 7\"}");
    api.put("m2", "lynx puma jaguar");
    api.put("m3", "lynx");

    assertThat(found("lynx", "puma", "§", "-jaguar")).containsExactly("m1");
    assertThat(found("lynx", "-habeas", "-Virginia", "-puma")).containsExactly("m3");
    assertThat(found("title:lynx", "jaguar", "OR", "puma")).containsExactlyInAnyOrder("m1", "m2");
    assertThat(found("--", "lynx NOT puma")).containsExactly("m3");
    assertThat(found("jaguar", "OR", "“a puma”")).containsExactlyInAnyOrder("m1", "m2");
    assertThat(quillstone("search", "--dir", cluster.folder(), "--sise", "lynx").exitCode())
        .isNotZero();
  }

  @Test
  void searchHonoursAFieldsNameOrRefusesIt() {
    api.post("/archive/_doc/f1?timeout=30s", "{\"title\":\"Serval\",\"kind\":\"Sealed\"}");
    api.post(
        "/archive/_doc/f2?timeout=30s", "{\"body\":\"Serval: 9/11 at 10:30\",\"sealed\":true}");

    assertThat(found("serval", "-kind:Sealed")).containsExactly("f2");
    assertThat(found("title:serval")).containsExactly("f1");
    assertThat(found("Serval:", "9/11", "10:30")).containsExactly("f2");
    for (String unmapped : List.of("-sealed:true", "titel:serval")) {
      assertThat(quillstone("search", "--dir", cluster.folder(), "serval", unmapped).exitCode())
          .isEqualTo(1);
    }
  }

  private static List<String> found(String... words) {
    var command =
        new ArrayList<Object>(
            List.of("search", "--dir", cluster.folder(), "--timeout=10s", "--json"));
    command.addAll(List.of(words));
    return new Http.Reply(200, quillstone(command.toArray()).expectSuccess()).ids();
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
