package quillstone.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.store.disk.DecodedFiles;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** A node that is killed under writes comes back right, with segments that are old or damaged. */
class DamagedSegmentsTest {
  private static final int DOCUMENTS = 3000;

  private static final int REVISED = 500;
  private static final String RANKED = "quillstone_search_shard_searches_total";

  @TempDir Path folder;

  @Test
  void oldOrDamagedSegmentsChangeNoAnswerAndAreErased() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("c"), 3, 6, "--erase-within-seconds", 2)) {
      Http api = cluster.http("n1");
      Path index = cluster.data("n3").resolve("index");
      Path old = Files.createDirectory(folder.resolve("old"));
      assertThat(api.put("sealed", "xqsecret draft").status()).isEqualTo(201);
      putAll(api, DOCUMENTS, "draft");
      try (var clerk = new Clerk(api)) {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> copySegments(index, old));
        putAll(api, REVISED, "final");
        assertThat(api.takedown("sealed").status()).isEqualTo(200);
        await().atMost(PATIENCE).ignoreExceptions().until(() -> isErased(api));
        cluster.kill("n3");
        assertThat(DecodedFiles.text(index)).doesNotContain("xqsecret");

        for (Path file : segmentsIn(index)) {
          Files.delete(file);
        }
        Files.delete(old.resolve("manifest"));
        Program.run("cp", "-a", old + "/.", index).expectSuccess();
        restart(cluster, clerk);
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .until(() -> !DecodedFiles.text(index).contains("xqsecret"));

        await().atMost(PATIENCE).until(() -> !segmentsIn(index).isEmpty());
        cluster.kill("n3");
        assertThat(segmentsIn(index)).isNotEmpty();
        for (Path file : segmentsIn(index)) {
          byte[] bytes = Files.readAllBytes(file);
          Files.write(file, new String(bytes, ISO_8859_1).replace('a', 'b').getBytes(ISO_8859_1));
        }
        restart(cluster, clerk);
        clerk.stopAndCheck(cluster.http("n3"));
      }
    }
  }

  @Test
  void threeReplicasDamagedInDifferentPlacesLoseNothing() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("c"), 3, 6, "--erase-within-seconds", 8)) {
      Http api = cluster.http("n1");
      // In one bulk, so that the segments which get damaged have documents of every shard.
      var bodies = new LinkedHashMap<String, String>();
      for (String id : List.of("n1", "n2", "n3", "sealed")) {
        bodies.put(id, "draft xq" + id + " filler".repeat(70));
      }
      ids(0, REVISED).forEach(id -> bodies.put(id, "draft"));
      putAll(api, List.copyOf(bodies.keySet()), bodies::get);
      for (String node : cluster.names()) {
        Path index = cluster.data(node).resolve("index");
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .until(() -> DecodedFiles.text(index).contains("xqsealed"));
      }
      assertThat(api.takedown("sealed").status()).isEqualTo(200);
      await().atMost(PATIENCE).ignoreExceptions().until(() -> isErased(api));
      assertThat(api.put("late", "draft").status()).isEqualTo(201);
      assertThat(api.takedown("d0").status()).isEqualTo(200);
      cluster.names().forEach(cluster::kill);

      for (String node : cluster.names()) {
        for (Path file : segmentsIn(cluster.data(node).resolve("index"))) {
          String bytes = Files.readString(file, ISO_8859_1);
          Files.writeString(file, bytes.replace("draft xq" + node, "spoilt  xx"), ISO_8859_1);
        }
      }
      Files.delete(cluster.data("n3").resolve("index/manifest"));
      cluster.names().forEach(cluster::launch);
      await().atMost(PATIENCE).until(() -> awaitsOverrideEverywhere(cluster));
      quillstone("override", "trust", "--dir", cluster.folder(), "n1").expectSuccess();
      cluster.awaitGreen("n1");

      assertThat(api.post("/archive/_count?timeout=20s", "{}").json().required("count").asInt())
          .isEqualTo(3 + REVISED);
      for (String id : List.of("n1", "n2", "n3", "late")) {
        assertThat(api.get("/archive/_doc/" + id + "?timeout=20s").text()).contains("draft");
      }
      assertThat(api.put("d0", "again").status()).isEqualTo(410);
      await()
          .atMost(PATIENCE)
          .until(() -> api.get("/archive/_takedown/d0?timeout=20s").json().hasNonNull("erased"));
      for (String node : cluster.names()) {
        assertThat(DecodedFiles.text(cluster.data(node).resolve("index"))).doesNotContain("spoilt");
      }
    }
  }

  private static boolean awaitsOverrideEverywhere(RunningCluster cluster) {
    List<String> status = quillstone("status", "--dir", cluster.folder()).output().lines().toList();
    return cluster.names().stream()
        .allMatch(
            node ->
                status.stream()
                    .anyMatch(line -> line.contains(node + ": shards 0-5: no replica can show")));
  }

  /** Checks answers until the node has taken part in some. */
  private static void restart(RunningCluster cluster, Clerk clerk) {
    clerk.awaitRounds(20);
    cluster.start("n3");
    Http node = cluster.http("n3");
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              assertThat(node.match("draft xqsecret", "20s").ids())
                  .containsExactlyInAnyOrderElementsOf(ids(REVISED, DOCUMENTS));
              assertThat(node.match("final", "20s").ids())
                  .containsExactlyInAnyOrderElementsOf(ids(0, REVISED));
              return node.metric(RANKED) > 300;
            });
  }

  /** Returns whether the copies have the secret. */
  private static boolean copySegments(Path from, Path to) throws IOException {
    for (Path file : segmentsIn(from)) {
      Files.write(to.resolve(file.getFileName()), Files.readAllBytes(file));
    }
    // Only to decode them: the node keeps its own.
    Files.write(to.resolve("manifest"), Files.readAllBytes(from.resolve("manifest")));
    return !segmentsIn(to).isEmpty() && DecodedFiles.text(to).contains("xqsecret");
  }

  private static List<Path> segmentsIn(Path path) throws IOException {
    try (var files = Files.list(path)) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
  }

  private static boolean isErased(Http api) {
    return api.get("/archive/_takedown/sealed?timeout=20s").json().hasNonNull("erased");
  }

  private static void putAll(Http api, int count, String word) {
    putAll(api, ids(0, count), _ -> word);
  }

  private static void putAll(Http api, List<String> ids, UnaryOperator<String> body) {
    String bulk =
        ids.stream()
            .map(
                id ->
                    "{\"index\":{\"_id\":\"%s\"}}\n{\"body\":\"%s\"}\n"
                        .formatted(id, body.apply(id)))
            .collect(joining());
    Http.Reply reply = api.post("/archive/_bulk?timeout=60s", bulk);
    assertThat(reply.json().required("errors").asBoolean()).isFalse();
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "d" + i).toList();
  }
}
