package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * The routings and the standby that release db8e610e stored go on in this build. {@code
 * released/make-routings-sample.sh} made the sample, which is never made again.
 */
class ReleasedRoutingsTest {
  /** The ids that begin with the first are in segments, and the others only in the log. */
  private static final List<String> AGES = List.of("early", "late");

  @TempDir Path sample;
  private JsonCalls calls;

  @BeforeEach
  void unpack() {
    Program.run("tar", "-xf", "src/test/resources/released/db8e610e-routings.tar.xz", "-C", sample)
        .expectSuccess();
  }

  @Test
  void aClusterKeepsItsRoutingsAndVersions() throws IOException {
    try (var cluster = reopen("cluster")) {
      calls = new JsonCalls(cluster.http("n1"));

      for (String age : AGES) {
        assertThat(textOf(age + "-plain?routing=b")).as("it answers to any").isEqualTo("plain");
        expectRoutingsAndVersionsToHold(age);
      }
    }
  }

  @Test
  void aBackupIsRestoredWithItsRoutingsAndTheStandbysTakedowns() throws IOException {
    try (var cluster = reopen("second-site")) {
      calls = new JsonCalls(cluster.http("n1"));
      String url = calls.http().url();

      quillstone(
              "restore",
              "--url",
              url,
              "--collection",
              "dockets",
              sample.resolve("backup"),
              "--takedowns-from",
              url)
          .expectSuccess();

      assertThat(textOf("early-plain?routing=b")).isEqualTo("plain");
      assertThat(status("GET", "late-plain?routing=b")).isEqualTo(404);
      assertThat(status("PUT", "late-plain?routing=b")).isEqualTo(410);
      AGES.forEach(this::expectRoutingsAndVersionsToHold);
    }
  }

  private RunningCluster reopen(String name) throws IOException {
    var cluster = RunningCluster.reopen(ReleasedDataTest.relocate(sample.resolve(name)));
    cluster.awaitGreen("n1");
    return cluster;
  }

  private void expectRoutingsAndVersionsToHold(String age) {
    assertThat(textOf(age + "-routed?routing=a")).isEqualTo("edited");
    assertThat(status("GET", age + "-routed?routing=b")).isEqualTo(404);
    assertThat(status("PUT", age + "-routed?routing=b")).isEqualTo(409);
    assertThat(status("PUT", age + "-routed?routing=a")).isEqualTo(200);
    assertThat(textOf(age + "-routed?routing=a")).isEqualTo("new");

    String external = "?routing=a&version_type=external&version=";
    assertThat(status("PUT", age + "-versioned" + external + 7)).isEqualTo(409);
    assertThat(textOf(age + "-versioned?routing=a")).isEqualTo("versioned");
    assertThat(status("PUT", age + "-versioned" + external + 8)).isEqualTo(200);
    assertThat(textOf(age + "-versioned?routing=a")).isEqualTo("new");
    assertThat(status("PUT", age + "-deleted" + external + 9)).isEqualTo(409);
    assertThat(status("PUT", age + "-deleted" + external + 10)).isEqualTo(201);

    assertThat(status("PUT", age + "-sealed?routing=a")).isEqualTo(410);
  }

  private int status(String method, String target) {
    String body = method.equals("PUT") ? "{'text': 'new'}" : "";
    return calls.send(method + " /dockets/_doc/" + target + "&timeout=20s", body).status();
  }

  private String textOf(String target) {
    return calls
        .ok("GET /dockets/_doc/" + target + "&timeout=20s", "")
        .at("/_source/text")
        .asText();
  }
}
