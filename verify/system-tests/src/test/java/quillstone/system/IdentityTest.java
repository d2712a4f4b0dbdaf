package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Processes that turn up under the name, or at the address, of one of a cluster's nodes. */
class IdentityTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private static RunningCluster ours;
  private static Clerk clerk;

  @TempDir Path scratch;

  @BeforeAll
  static void start(@TempDir Path folder) {
    ours = new RunningCluster(folder, 4, 12, "--heap", "512m");
    clerk = new Clerk(ours.http("n1"));
  }

  @AfterAll
  static void stop() throws IOException {
    try {
      clerk.stopAndCheck(ours.http("n3"));
    } finally {
      ours.close();
    }
  }

  /** Every node has all roles, so our writes, searches and Raft's calls all go to that address. */
  @Test
  void anotherClusterAtTheAddressOfAStoppedNodeIsUnaffectedAndCanForm() throws IOException {
    try (var theirs = new RunningCluster(scratch, 3, 12, "--heap", "512m")) {
      List<String> kept = IntStream.range(0, 40).mapToObj(i -> "shared-" + i).toList();
      kept.forEach(id -> assertThat(theirs.http("n1").put(id, "theirs").status()).isEqualTo(201));

      ours.stop("n3");
      theirs.stop("n3");
      String former = theirs.setting("n3", "listen");
      String vacated = ours.setting("n3", "listen");
      theirs.set("n3", "listen", vacated);
      theirs.start("n3");
      theirs.awaitGreen("n1");
      String takedowns =
          kept.stream().map("{\"takedown\": {\"_id\": \"%s\"}}\n"::formatted).collect(joining());
      Http.Reply bulk = ours.http("n1").post("/archive/_bulk?timeout=20s", takedowns);
      assertThat(bulk.json().get("errors").asBoolean()).as(bulk.text()).isFalse();
      clerk.awaitRounds(60);

      // Their n3 is now in every majority.
      theirs.stop("n2");
      for (String id : kept) {
        assertThat(theirs.http("n3").get("/archive/_doc/" + id + "?timeout=20s").status())
            .isEqualTo(200);
      }
      assertThat(theirs.http("n3").match("theirs filing", "20s").ids()).hasSameElementsAs(kept);

      quillstone("cluster", "down", "--dir", scratch).expectSuccess();
      for (String node : NODES) {
        IOUtils.rm(theirs.data(node));
        theirs.set(
            node, "controllers", theirs.setting(node, "controllers").replace(former, vacated));
      }
      theirs.launch("n3");
      clerk.awaitRounds(200);
      NODES.subList(0, 2).forEach(theirs::launch);
      theirs.awaitGreen("n3");
      assertThat(theirs.http("n3").put("new", "theirs").status()).isEqualTo(201);
      assertThat(theirs.http("n3").match("theirs filing", "20s").ids()).containsExactly("new");

      // The folder of one cluster, with the controllers of the other.
      theirs.stop("n3");
      Program.Result mixed = runAs("n4", foreignFolder(theirs));
      assertThat(mixed.exitCode()).isEqualTo(1);
      assertThat(mixed.output()).contains("belongs to cluster");
    }
    ours.start("n3");
    ours.awaitGreen("n1");
  }

  @Test
  void aSecondProcessUnderALiveNodesNameStopsAndTheFirstGoesOn() throws IOException {
    for (String node : List.of("n4", "n1")) {
      Program.Result second = runAs(node, scratch.resolve(node));

      assertThat(second.exitCode()).as(second.output()).isEqualTo(1);
      assertThat(second.output())
          .contains("another process goes by the name " + node, ours.setting(node, "listen"));
      assertThat(ours.http(node).put("after-" + node, "after").status()).isEqualTo(201);
      clerk.awaitRounds(10);
    }
    ours.awaitGreen("n1");
  }

  private Path foreignFolder(RunningCluster theirs) throws IOException {
    Path folder = Files.createDirectories(scratch.resolve("mixed"));
    Files.move(theirs.data("n3").resolve("membership"), folder.resolve("membership"));
    return folder;
  }

  /** Runs a process with the node's settings, on other ports, for half a minute at most. */
  private static Program.Result runAs(String node, Path data) {
    int port = FreePorts.block();
    return Program.run(
        "timeout",
        "30",
        Program.HOME.resolve("bin/quillstone"),
        "node",
        "--config=" + ours.settings(node),
        "--data=" + data,
        "--http=127.0.0.1:" + port,
        "--listen=127.0.0.1:" + (port + 1));
  }
}
