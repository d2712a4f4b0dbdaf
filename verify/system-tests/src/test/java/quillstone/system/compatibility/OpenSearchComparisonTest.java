package quillstone.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RealText;

/**
 * Sends the same requests to OpenSearch with one shard and to us with 16, and compares the replies.
 * docs/internals/testing.md gives the command.
 */
class OpenSearchComparisonTest {
  private static final Path REQUESTS =
      Program.HOME.resolve("verify/system-tests/src/test/resources/comparison-requests.txt");
  private static final String SEARCH = "POST /@/_search?";

  /** So that both give 20 hits and an exact count, on fresh statistics and with time to spare. */
  private static final String ALIKE =
      "search_type=dfs_query_then_fetch&timeout=1m&track_total_hits=true&size=20&_source=title";

  /** A word for a number or a date. OpenSearch lets it pass where it has no need of that clause. */
  private static final Pattern REFUSED_BY_US =
      Pattern.compile("is not a number|or epoch milliseconds|wildcards need a text");

  /** OpenSearch cannot round up a week's date, or an hour with AM or PM. */
  private static final Pattern REFUSED_BY_THEM =
      Pattern.compile("failed to parse date field \\[[^]]*(W37|AM)");

  private static final Pattern MARK = Pattern.compile("</?em>|[\\[\\]]");

  @Test
  void everyDifferenceIsDeliberate(@TempDir Path folder) throws IOException {
    var lines = new ArrayList<>(realQueries());
    lines.addAll(Files.readAllLines(REQUESTS));
    lines.removeIf(line -> line.isBlank() || line.startsWith("#"));
    var surprises = new ArrayList<String>();
    try (var both = new SideBySide(folder, 16, 1)) {
      both.load(documents());
      for (String line : lines) {
        boolean deliberate = line.startsWith("!");
        String request = deliberate ? line.substring(1) : line;
        List<String> differences =
            Differences.between(send(both.theirs, request), send(both.ours, request));
        if (differences.isEmpty() == deliberate) {
          surprises.add(line + "\n    " + (deliberate ? "is now alike" : differences.getFirst()));
        }
      }
    }
    surprises.forEach(System.out::println);
    System.out.printf("%d requests, %d surprises%n", lines.size(), surprises.size());
    assertThat(surprises.size()).isZero();
  }

  /** {@code -Dseed} and {@code -Drequests} choose others. */
  @Test
  void generatedSearchesGetTheSameAnswerOrAKnownRefusal(@TempDir Path folder) throws IOException {
    var generator = new RequestGenerator(Long.getLong("seed", 1));
    compare(folder, generator::next, Integer.getInteger("requests", 10_000));
  }

  @Test
  void soDoIntervalsAndSpans(@TempDir Path folder) throws IOException {
    var generator = new ProximityGenerator(Long.getLong("seed", 1));
    compare(folder, generator::next, Integer.getInteger("requests", 3000));
  }

  @Test
  void soDoesMoreLikeThis(@TempDir Path folder) throws IOException {
    var generator = new LikenessGenerator(new Random(Long.getLong("seed", 1)), documents());
    compare(folder, generator::next, Integer.getInteger("requests", 1000));
  }

  private static void compare(Path folder, Supplier<String> generator, int requests)
      throws IOException {
    List<String> lines = Stream.generate(generator).distinct().limit(requests).toList();
    var answered = new AtomicInteger();
    List<String> surprises;
    try (var both = new SideBySide(folder, 16, 1)) {
      both.load(documents());
      surprises =
          lines.stream()
              .gather(Gatherers.mapConcurrent(6, line -> surprise(both, line, answered)))
              .flatMap(Optional::stream)
              .toList();
    }
    surprises.stream().sorted(Comparator.comparingInt(String::length)).forEach(System.out::println);
    System.out.printf(
        "%d generated, %d answered by both, %d surprises%n",
        requests, answered.get(), surprises.size());
    assertThat(surprises.size()).isZero();
    assertThat(answered.get()).isGreaterThan(requests / 2);
  }

  private static Optional<String> surprise(SideBySide both, String line, AtomicInteger answered) {
    Http.Reply theirs = send(both.theirs, line);
    Http.Reply ours = send(both.ours, line);
    if (theirs.status() == 200 && ours.status() == 200) {
      answered.incrementAndGet();
    }
    if ((ours.status() == 400 && REFUSED_BY_US.matcher(ours.text()).find())
        || (ours.status() == 200 && REFUSED_BY_THEM.matcher(theirs.text()).find())) {
      return Optional.empty();
    }
    JsonNode theirBody = theirs.json();
    JsonNode ourBody = ours.json();
    if (!line.contains("number_of_fragments")) {
      cutAtEveryFullStop(theirBody.at("/hits/hits"), ourBody.at("/hits/hits"));
    }
    return Differences.between(
            new Http.Reply(theirs.status(), theirBody.toString()),
            new Http.Reply(ours.status(), ourBody.toString()))
        .stream()
        .findFirst()
        .map(it -> line + "\n    " + it);
  }

  /** The two end a sentence at different full stops, but must agree on the marked text between. */
  private static void cutAtEveryFullStop(JsonNode theirHits, JsonNode ourHits) {
    for (int i = 0; i < ourHits.size(); i++) {
      List<JsonNode> pair = List.of(theirHits.path(i), ourHits.path(i));
      if (pair.stream().anyMatch(hit -> hit.at("/highlight/title").toString().contains("."))) {
        for (JsonNode hit : pair) {
          if (hit.path("highlight") instanceof ObjectNode fields) {
            List<JsonNode> snippets = fields.path("title").valueStream().toList();
            var pieces = fields.putArray("title");
            snippets.stream()
                .flatMap(snippet -> Stream.of(snippet.asText().split("\\.")))
                .filter(MARK.asPredicate())
                .forEach(piece -> pieces.add(piece.strip()));
          }
        }
      }
    }
  }

  /** See the head of the file of requests for the forms of a line. */
  private static Http.Reply send(Http engine, String line) {
    String request = line.replace('\'', '"').replace("\\n", "\n");
    if (request.startsWith("{")) {
      request = SEARCH + ALIKE + " {\"query\":" + request + "}";
    } else if (request.startsWith("\"")) {
      request = SEARCH + "timeout=1m&track_total_hits=true {" + request + "}";
    }
    String[] parts = (request + " ").split(" ", 3);
    String body = parts[2].substring(0, Math.max(0, parts[2].length() - 1));
    return engine.send(
        parts[0], parts[1].replace("@", SideBySide.INDEX), body.replace("@", SideBySide.INDEX));
  }

  /** Every third real query as a query string, and a tenth of those in the other forms too. */
  private static List<String> realQueries() throws IOException {
    List<String> texts =
        RealText.queries().stream().filter(text -> !text.matches(".*['@].*")).toList();
    var lines = new ArrayList<String>();
    for (int i = 0; i < texts.size(); i += 3) {
      ObjectNode options = Http.JSON.createObjectNode().put("query", texts.get(i));
      options.putArray("fields").add("title^2").add("body");
      for (String type :
          i % 10 == 0
              ? List.of("query_string", "simple_query_string", "multi_match")
              : List.of("query_string")) {
        lines.add("{\"" + type + "\":" + options + "}");
      }
    }
    return lines;
  }

  /** A fifth of the real documents in order of id, with seeded values for the other fields. */
  private static List<ObjectNode> documents() throws IOException {
    var random = new Random(1);
    var documents = new ArrayList<ObjectNode>();
    for (var real : RealText.documents()) {
      if (random.nextInt(5) == 0) {
        ObjectNode document = real.deepCopy();
        if (random.nextInt(10) > 0) {
          document.put("pages", random.nextInt(200) - 20);
          document.putArray("tags").add("t" + random.nextInt(5)).add("t" + random.nextInt(40));
          document.putArray("notes").add("first note").add("second remark " + random.nextInt(9));
          document
              .putObject("court")
              .put("fee", random.nextInt(400) / 8.0)
              .put("name", "c" + random.nextInt(3));
        }
        documents.add(document);
      }
    }
    documents.sort(Comparator.comparing(document -> document.get("id").asText()));
    return documents;
  }
}
