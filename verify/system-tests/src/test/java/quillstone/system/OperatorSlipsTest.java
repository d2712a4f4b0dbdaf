package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.system.harness.Program.quillstone;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** A command succeeds only on the right cluster's word, and an ordinary slip revives nothing. */
class OperatorSlipsTest {
  @TempDir Path folder;

  @Test
  void aFolderNeverStandsForAnotherClusterThatHasTakenItsPorts() throws IOException {
    Path a = folder.resolve("a");
    Path b = folder.resolve("b");
    int port = FreePorts.block();
    create(a, port).close();

    try (var other = create(b, port)) {
      assertThat(other.http("n1").put("filing-7", "sealed").status()).isEqualTo(201);

      expectFailure(quillstone("cluster", "up", "--dir", a), "is in use");
      expectFailure(quillstone("takedown", "--dir", a, "filing-7"), "is not running");
      try (var ofA = new Client(ClusterFile.clientOptions(a))) {
        assertThatThrownBy(ofA.takedown("filing-7", "")::join)
            .hasMessageContaining("another cluster");
      }
      assertThat(other.http("n1").match("sealed", "20s").ids()).containsExactly("filing-7");
    } finally {
      quillstone("cluster", "down", "--dir", a).expectSuccess();
    }
  }

  @Test
  void settingsAreCheckedBeforeTheyAreKeptAndAMappingIsReadOnce() throws IOException {
    Path dir = folder.resolve("c");
    String mapping = "{\"properties\": {\"docket\": {\"type\": \"keyword\"}}}";
    String up = "\"$0\" cluster up --dir \"$1\" --port $2 --heap 512m --mapping <(echo \"$3\")";
    Program.run(
            "bash",
            "-c",
            up,
            Program.HOME.resolve("bin/quillstone"),
            dir,
            FreePorts.block(),
            mapping)
        .expectSuccess();
    try {
      String before = Files.readString(dir.resolve("n1.properties"));
      for (String slip :
          List.of(
              "erase-within-second=600",
              "tick-ms=soon",
              "name=n1",
              "controllers=n1=nowhere",
              "repair-after-seconds=0",
              "credentials=mistyped")) {
        assertThat(quillstone("cluster", "up", "--dir", dir, "--set", slip).exitCode())
            .as(slip)
            .isEqualTo(1);
      }
      assertThat(dir.resolve("n1.properties")).hasContent(before);

      // An earlier release took this file, which a new cluster would refuse.
      Path kept =
          Files.writeString(
              dir.resolve("mapping.json"),
              "{\"settings\":{\"mapping.total_fields.limit\":5},\"mappings\":{\"dynamic\":true}}");
      quillstone("cluster", "down", "--dir", dir).expectSuccess();
      quillstone("cluster", "up", "--dir", dir, "--mapping", kept).expectSuccess();
    } finally {
      quillstone("cluster", "down", "--dir", dir).expectSuccess();
    }

    Files.delete(dir.resolve("mapping.json"));
    try (var cluster = RunningCluster.reopen(dir)) {
      assertThat(cluster.http("n1").get("/_mapping").text()).contains("docket");
    }
  }

  @Test
  void drainTakesNoRefusalForAnEmptyNode() throws IOException {
    String two = "200{\"replicas\":2}";
    String noHandler = "400{\"error\":{\"reason\":\"no handler found\"},\"status\":400}";

    assertThat(
            drainAnswered(two, two, noHandler, "200{\"replicas\":1}", "200{\"replicas\":0}")
                .expectSuccess())
        .contains("has 1 replicas left", "holds no replicas");
    expectFailure(drainAnswered(two, two, "200{}"), "no count of replicas");
  }

  @Test
  void noTakedownIsRevivedByALinkADrillOrTheOrderOfARestore() throws IOException {
    Path backup = folder.resolve("backup");
    Path far = Files.createDirectory(folder.resolve("far")).resolve("list.ndjson");
    Path ofDrill = folder.resolve("drill.ndjson");
    try (var real = new RunningCluster(folder.resolve("real"), 3, 3, "--heap", "512m")) {
      Stream.of("kept", "listed", "late").forEach(id -> real.http("n1").put(id, "filing"));
      real.http("n1").takedown("early");
      run(real, "backup", backup).expectSuccess();
      run(real, "receipts", "--out", far).expectSuccess();
      Path link = Files.createSymbolicLink(folder.resolve("list.ndjson"), far);
      run(real, "takedown", "listed").expectSuccess();
      run(real, "receipts", "--out", link).expectSuccess();
      assertThat(far).content().contains("\"listed\"");
      expectFailure(run(real, "receipts", "--out", "/dev/null"), "plain file");
    }
    try (var drill = restoring("drill")) {
      assertThat(run(drill, "restore", backup, "--no-takedowns-since-backup").expectSuccess())
          .contains("1 takedowns from the backup are in place");
      run(drill, "receipts", "--out", ofDrill).expectSuccess();
      expectFailure(
          run(drill, "restore", backup, "--takedowns", ofDrill, "--list-of-successor", "--resume"),
          "has ended");
    }

    try (var next = restoring("next")) {
      expectFailure(run(next, "restore", backup, "--takedowns", ofDrill), "drill");
      run(next, "takedown", "late").expectSuccess();
      run(next, "restore", backup, "--takedowns", far).expectSuccess();

      assertThat(next.http("n1").match("filing", "20s").ids()).containsExactly("kept");
      expectFailure(run(next, "takedown", "mistyped"), "no document has the id");
    }
  }

  @Test
  void takedownWaitsToLearnWhetherTheClusterIsBeingRestored() throws IOException {
    var answers =
        List.of(
            "503{\"error\":{\"type\":\"node_not_ready_exception\"},\"status\":503}",
            "409{\"error\":{\"type\":\"restore_in_progress_exception\"},\"status\":409}",
            "200{\"was_live\":false}");

    assertThat(answered(answers, "takedown", "late").expectSuccess()).contains("is taken down");
  }

  @Test
  void aListOfTakedownsMayBeLargerThanTheCommandsHeap() throws IOException {
    String receipt = "{\"_id\":\"d%d\",\"reason\":\"" + "x".repeat(500_000) + "\"}";
    String seal = "{\"format\":1,\"as_of\":\"2027-01-05T10:00:00Z\",\"receipts\":100}";
    var answers = new ArrayList<String>();
    answers.add("200{\"archive\":{}}");
    answers.add("200{\"archive\":{}}"); // The cluster has no other index.
    answers.add("200{\"cluster_uuid\":\"a\",\"restored_from\":[]}");
    for (int page = 1; page <= 100; page++) {
      answers.add(
          "200{\"receipts\":[%s],\"next\":%s,\"seal\":%s}"
              .formatted(receipt.formatted(page), page < 100 ? "\"0:\"" : "null", seal));
    }
    Path list = folder.resolve("list.ndjson");

    for (int export = 0; export < 2; export++) {
      assertThat(answered(answers, "receipts", "--out", list).expectSuccess())
          .contains("100 receipts");
    }
    assertThat(Files.size(list)).isGreaterThan(50_000_000);
    assertThat(folder.toFile().list()).containsOnly("list.ndjson", ".list.ndjson.lock");
  }

  private RunningCluster restoring(String name) {
    return new RunningCluster(folder.resolve(name), 3, 3, "--heap", "512m", "--restoring");
  }

  private static RunningCluster create(Path dir, int port) {
    quillstone("cluster", "up", "--dir", dir, "--port", port, "--heap", "512m").expectSuccess();
    return RunningCluster.reopen(dir);
  }

  private static Program.Result drainAnswered(String... answers) throws IOException {
    return answered(List.of(answers), "drain", "n4");
  }

  /** Runs a command on a small heap, against a server that gives each status and body in turn. */
  private static Program.Result answered(List<String> answers, Object... command)
      throws IOException {
    var left = new ArrayDeque<>(answers);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String answer = left.remove();
          exchange.sendResponseHeaders(Integer.parseInt(answer.substring(0, 3)), 0);
          exchange.getResponseBody().write(answer.substring(3).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      var line =
          new ArrayList<Object>(
              List.of(
                  "env", "QUILLSTONE_JAVA_OPTS=-Xmx40m", Program.HOME.resolve("bin/quillstone")));
      line.addAll(List.of(command));
      line.add("--url=http://127.0.0.1:" + server.getAddress().getPort());
      return Program.run(line.toArray());
    } finally {
      server.stop(0);
    }
  }

  private static Program.Result run(RunningCluster cluster, Object... arguments) {
    return quillstone(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", cluster.folder())).toArray());
  }

  private static void expectFailure(Program.Result result, String message) {
    assertThat(result.output()).contains(message);
    assertThat(result.exitCode()).isEqualTo(1);
  }
}
