package quillstone.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * What a mapping's options mean. Each line of a file of cases is {@code REQUEST ==> ANSWER}, with
 * OpenSearch's answer after a second arrow where that is another. A request is a search's body,
 * {@code PUT ID SOURCE}, or {@code ANALYZE BODY}.
 */
class MappingCasesTest {
  private static final Path CASES =
      Program.HOME.resolve("verify/system-tests/src/test/resources/mappings");
  private static final String INDEX = "quillstone-mapping-cases";

  private static RunningCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 1, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"types", "analyzers"})
  void weGiveTheListedAnswers(String name) throws IOException {
    checkInNewIndex(name, cluster.http("n1"), false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"types", "analyzers"})
  void soDoesOpenSearch(String name) throws IOException {
    checkInNewIndex(name, openSearch(), true);
  }

  @Test
  void weAnswerTheCallsOnIndices() throws IOException {
    CallScript.check(CASES.resolve("indices.txt"), cluster.http("n1"), false);
  }

  @Test
  void andSoDoesOpenSearch() throws IOException {
    CallScript.check(CASES.resolve("indices.txt"), openSearch(), true);
  }

  private static Http openSearch() {
    String url = System.getProperty("opensearch");
    assumeTrue(url != null, "give -Dopensearch=URL to run beside OpenSearch");
    return new Http(url);
  }

  private static void checkInNewIndex(String name, Http engine, boolean isOpenSearch)
      throws IOException {
    var created = engine.send("PUT", "/" + INDEX, Files.readString(CASES.resolve(name + ".json")));
    assertThat(created.status()).as(created.text()).isEqualTo(200);
    try {
      check(name, engine, isOpenSearch);
    } finally {
      engine.send("DELETE", "/" + INDEX, "");
    }
  }

  private static void check(String name, Http engine, boolean isOpenSearch) throws IOException {
    var softly = new SoftAssertions();
    for (String line : Files.readAllLines(CASES.resolve(name + ".txt"))) {
      if (!line.startsWith("#")) {
        String[] parts = line.split(" ==> ", -1);
        softly
            .assertThat(answer(engine, parts[0]))
            .as(parts[0])
            .isEqualTo(parts[isOpenSearch ? parts.length - 1 : 1]);
      }
    }
    softly.assertAll();
  }

  private static String answer(Http engine, String request) {
    if (request.startsWith("PUT ")) {
      String[] parts = request.split(" ", 3);
      String target = "/%s/_doc/%s?refresh=true&timeout=20s".formatted(INDEX, parts[1]);
      return Integer.toString(engine.send("PUT", target, parts[2]).status());
    }
    Http.Reply reply =
        request.startsWith("ANALYZE ")
            ? engine.post("/" + INDEX + "/_analyze", request.substring("ANALYZE ".length()))
            : engine.post("/" + INDEX + "/_search?timeout=20s", request);
    if (reply.status() != 200) {
      return Integer.toString(reply.status());
    }
    var found = new ArrayList<String>();
    for (JsonNode hit : reply.json().at("/hits/hits")) {
      found.add(hit.get("_id").asText() + hit.path("sort") + hit.path("highlight"));
    }
    if (!request.contains("\"sort\"")) {
      Collections.sort(found);
    }
    for (JsonNode bucket : reply.json().at("/aggregations/a/buckets")) {
      String spelled =
          bucket.has("key_as_string") ? "/" + bucket.get("key_as_string").asText() : "";
      found.add(bucket.get("key").asText() + spelled + "=" + bucket.get("doc_count"));
    }
    for (JsonNode token : reply.json().path("tokens")) {
      found.add(
          "%s@%s:%s-%s"
              .formatted(
                  token.get("token").asText(),
                  token.get("position"),
                  token.get("start_offset"),
                  token.get("end_offset")));
    }
    return found.isEmpty() ? "-" : String.join(" ", found);
  }
}
