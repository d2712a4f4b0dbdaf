package quillstone.testkit.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;

/** A sample of real documents and queries, which is kept beside the checkout and may be absent. */
public final class RealText {
  public static final Path FOLDER =
      Path.of(System.getProperty("quillstone.home", "."), "..", "shared", "data");

  private RealText() {}

  public static boolean isPresent() {
    return Files.isDirectory(FOLDER);
  }

  /** A put of each document. */
  public static List<Change> documents(int shardCount) throws IOException {
    var json = new ObjectMapper();
    var documents = new ArrayList<Change>();
    for (Path file : files(".ndjson.gz")) {
      var text = new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8);
      try (var lines = new BufferedReader(text)) {
        for (String line; (line = lines.readLine()) != null; ) {
          var source = (ObjectNode) json.readTree(line);
          Key key = Key.of(source.remove("id").asText(), shardCount);
          var version = new Version(false, 0, new Stamp(1, 1, documents.size()));
          documents.add(new Change(key, version, json.writeValueAsBytes(source)));
        }
      }
    }
    return documents;
  }

  /** In Lucene's classic syntax. */
  public static List<String> queries() throws IOException {
    var queries = new ArrayList<>(Files.readAllLines(FOLDER.resolve("queries-luceneutil.txt")));
    queries.addAll(Files.readAllLines(FOLDER.resolve("queries-search-benchmark-game.txt")));
    return queries;
  }

  private static List<Path> files(String suffix) throws IOException {
    try (var files = Files.list(FOLDER)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
