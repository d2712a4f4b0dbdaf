package quillstone.system.compatibility;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quillstone.system.harness.JsonCalls.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/**
 * Random lists of names select what they select in OpenSearch. They leave out the forms in which
 * OpenSearch ignores an exclusion or refuses a needless one, and NamedIndicesTest has those.
 */
class IndexListsTest {
  /** OpenSearch 3.9's answers. */
  private static final Path AGREED = Path.of("src/test/resources/index-lists.txt");

  private static final int CATALOGS = 4;
  private static final int REQUESTS = 150;
  private static final List<String> INDICES = List.of("news-1", "news-2", "wire-1", "wire-2");
  private static final List<String> ALIASES = List.of("news-all", "hold-1", "hold-2");
  private static final List<String> PATTERNS =
      List.of("*", "news-*", "wire-*", "hold-*", "*-1", "*-2", "*all", "none-*");
  private static final List<String> ROUTES =
      List.of("/%s/_search", "/%s", "/%s/_mapping", "/%s/_settings", "/%s/_alias");

  @TempDir Path folder;

  @Test
  void listsSelectWhatOpenSearchSelected() throws IOException {
    try (var cluster = new RunningCluster(folder, 3, 1, "--heap", "512m")) {
      List<String> answers = answersOf(cluster.http("n1"));

      assertThat(answers).containsExactlyElementsOf(Files.readAllLines(AGREED));
    }
  }

  /** Records the answers anew if their file has been deleted. */
  @Test
  void openSearchGivesTheRecordedAnswers() throws IOException {
    String url = System.getProperty("opensearch");
    assumeTrue(url != null, "give -Dopensearch=URL to run beside OpenSearch");
    List<String> answers = answersOf(new Http(url));
    if (Files.notExists(AGREED)) {
      Files.write(AGREED, answers);
    }

    assertThat(answers).containsExactlyElementsOf(Files.readAllLines(AGREED));
  }

  private static List<String> answersOf(Http engine) {
    var answers = new ArrayList<String>();
    for (int seed = 0; seed < CATALOGS; seed++) {
      var random = new Random(seed);
      String prefix = "lists" + seed + ".";
      create(engine, prefix, random);
      for (int i = 0; i < REQUESTS; i++) {
        String target = pick(ROUTES, random).replace("%s", list(prefix, random)) + options(random);
        Http.Reply reply = engine.get(target + (target.contains("_search") ? "&timeout=1m" : ""));
        answers.add((seed + " " + target + " -> " + selected(reply)).replace(prefix, ""));
      }
      INDICES.forEach(name -> change(engine, "DELETE", prefix + name, ""));
    }
    return answers;
  }

  private static void create(Http engine, String prefix, Random random) {
    for (String name : INDICES) {
      String aliases =
          ALIASES.stream()
              .filter(_ -> random.nextInt(3) == 0)
              .map(alias -> "'" + prefix + alias + "': {}")
              .collect(joining(","));
      change(engine, "PUT", prefix + name, "{'aliases': {" + aliases + "}}");
      change(engine, "PUT", prefix + name + "/_doc/1", "{}");
      assertThat(engine.post("/" + prefix + name + "/_refresh", "").status()).isEqualTo(200);
      if (random.nextInt(3) == 0) {
        change(engine, "POST", prefix + name + "/_close", "");
      }
    }
  }

  private static void change(Http engine, String method, String path, String body) {
    Http.Reply reply = engine.send(method, "/" + path + "?timeout=1m", json(body));
    assertThat(reply.status()).as(reply.text()).isBetween(200, 201);
  }

  /** Some patterns, then perhaps an exclusion, and then perhaps a name. */
  private static String list(String prefix, Random random) {
    var parts = new ArrayList<String>();
    for (int left = random.nextInt(3); left > 0; left--) {
      parts.add(prefix + pick(PATTERNS, random));
    }
    if (!parts.isEmpty() && random.nextBoolean()) {
      parts.add("-" + prefix + pick(random.nextBoolean() ? PATTERNS : INDICES, random));
    }
    if (parts.isEmpty() || random.nextInt(3) == 0) {
      parts.add(prefix + pick(pick(List.of(INDICES, ALIASES, List.of("absent")), random), random));
    }
    return String.join(",", parts);
  }

  private static String options(Random random) {
    String states = pick(List.of("open", "closed", "all", "open,closed", "open,hidden"), random);
    return Stream.of(
            "ignore_unavailable=" + random.nextBoolean(),
            "allow_no_indices=" + random.nextBoolean(),
            "expand_wildcards=" + states)
        .filter(_ -> random.nextBoolean())
        .collect(joining("&", "?", ""));
  }

  private static String selected(Http.Reply reply) {
    JsonNode body = reply.json();
    if (reply.status() != 200) {
      return reply.status() == 400 || reply.status() == 404 ? "refused" : reply.text();
    }
    Stream<String> names =
        body.has("hits")
            ? body.at("/hits/hits").findValuesAsText("_index").stream()
            : body.properties().stream().map(Map.Entry::getKey);
    return names.sorted().toList().toString();
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
