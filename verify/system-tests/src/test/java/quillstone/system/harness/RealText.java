package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** The sample of real documents and queries beside the checkout. Without it, a test is skipped. */
public final class RealText {
  private RealText() {}

  public static List<Path> files() throws IOException {
    try (var all = Files.list(folder())) {
      return all.filter(file -> file.toString().endsWith(".ndjson.gz")).sorted().toList();
    }
  }

  /** In order of id, so that Lucene's own tie break is by id. */
  public static List<JsonNode> documents() throws IOException {
    var documents = new ArrayList<JsonNode>();
    for (Path file : files()) {
      try (var in = new GZIPInputStream(Files.newInputStream(file))) {
        for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
          documents.add(Http.JSON.readTree(line));
        }
      }
    }
    documents.sort(Comparator.comparing(document -> document.get("id").asText()));
    return documents;
  }

  /** In Lucene's syntax: all but the fuzzy ones, which Quillstone lacks. */
  public static List<String> queries() throws IOException {
    var queries = new ArrayList<String>();
    for (String file : List.of("queries-search-benchmark-game.txt", "queries-luceneutil.txt")) {
      queries.addAll(Files.readAllLines(folder().resolve(file)));
    }
    queries.removeIf(query -> query.matches(".*[^\"]~.*"));
    return queries;
  }

  private static Path folder() {
    Path folder = Program.HOME.resolveSibling("shared/data");
    assumeTrue(Files.isDirectory(folder), "the sample of real documents is not at " + folder);
    return folder;
  }
}
