package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.schema.Mapping;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;
import quillstone.testkit.search.OddDocuments;

/** Odd but valid documents, on nodes whose locale has digits of its own. */
class OddDocumentsTest {
  private static final String ARABIC = "-Duser.language=ar -Duser.country=EG";

  @TempDir Path folder;

  @Test
  void theyAreStoredReplayedAndRestoredWhole() throws IOException {
    var odd = new OddDocuments(new SplittableRandom(1), Mapping.DEFAULT);
    var sources = new ArrayList<>(List.of("{\"title\":[\"-\",\"-\"]}"));
    while (sources.size() < 100) {
      sources.add(new String(odd.source(), UTF_8));
    }
    Path from = folder.resolve("from");
    Path backup = folder.resolve("backup");
    try (var cluster = upInArabic(from)) {
      for (int i = 0; i < sources.size(); i++) {
        Http.Reply put = cluster.http("n1").send("PUT", target(i), sources.get(i));
        assertThat(put.status()).as(put.text()).isEqualTo(201);
      }
      cluster.kill("n3");
      cluster.start("n3");
      assertHolds(cluster, sources);
      quillstone("backup", backup, "--dir", from).expectSuccess();
    }
    try (var cluster =
        new RunningCluster(folder.resolve("to"), 3, 2, "--restoring", "--heap", "512m")) {
      quillstone("restore", backup, "--no-takedowns-since-backup", "--dir", cluster.folder())
          .expectSuccess();
      assertHolds(cluster, sources);
    }
  }

  private static RunningCluster upInArabic(Path folder) {
    Program.run(
            "env",
            "JDK_JAVA_OPTIONS=" + ARABIC,
            Program.HOME.resolve("bin/quillstone"),
            "cluster",
            "up",
            "--dir=" + folder,
            "--nodes=3",
            "--shards=3",
            "--heap=512m",
            "--faults",
            "--port=" + FreePorts.block())
        .expectSuccess();
    return RunningCluster.reopen(folder);
  }

  private static void assertHolds(RunningCluster cluster, List<String> sources) {
    cluster.awaitGreen("n3");
    Http api = cluster.http("n3");
    for (int i = 0; i < sources.size(); i++) {
      assertThat(api.get(target(i)).text()).contains("\"_source\":" + sources.get(i));
    }
    assertThat(api.get("/archive/_count?timeout=20s").json().get("count").asInt())
        .isEqualTo(sources.size());
  }

  private static String target(int document) {
    return "/archive/_doc/d" + document + "?timeout=20s";
  }
}
