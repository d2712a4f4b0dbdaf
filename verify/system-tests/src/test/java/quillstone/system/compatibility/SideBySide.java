package quillstone.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/**
 * A new cluster of ours, and a new index of the same name and mapping on the OpenSearch at {@code
 * -Dopensearch=URL}. Closing it removes both.
 */
final class SideBySide implements AutoCloseable {
  static final String INDEX = "quillstone-comparison";

  private static final String MAPPING =
      """
      {"dynamic": "false", "properties": {
        "title": {"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 30}}},
        "body": {"type": "text", "analyzer": "english", "fields": {"exact": {"type": "text"}}},
        "kind": {"type": "keyword"}, "source": {"type": "keyword"}, "published": {"type": "date"},
        "pages": {"type": "long"}, "tags": {"type": "keyword"}, "notes": {"type": "text"},
        "court": {"properties": {"fee": {"type": "double"}, "name": {"type": "keyword"}}}}}
      """;
  private static final String SIMILARITY =
      "\"similarity\": {\"default\": {\"type\": \"BM25\", \"k1\": 0.9, \"b\": 0.4}}";

  final Http theirs;
  final Http ours;
  private final RunningCluster cluster;

  SideBySide(Path folder, int ourShards, int theirShards) throws IOException {
    String url = System.getProperty("opensearch");
    assumeTrue(url != null, "give -Dopensearch=URL to run beside OpenSearch");
    theirs = new Http(url);
    // The English analyzer is in a module that a bare OpenSearch server lacks.
    boolean english =
        theirs.post("/_analyze", "{\"analyzer\": \"english\", \"text\": \"a\"}").status() == 200;
    String mapping = english ? MAPPING : MAPPING.replace("english", "standard");
    String creation = "{\"mappings\": %s, \"settings\": {%s}}";
    Path file =
        Files.writeString(folder.resolve("mapping.json"), creation.formatted(mapping, SIMILARITY));
    String layout = ", \"number_of_replicas\": 2, \"number_of_shards\": " + theirShards;
    if (theirShards == 1) {
      // Merging only neighbours keeps the order of loading, by which OpenSearch breaks ties.
      layout += ", \"merge.policy\": \"log_byte_size\", \"refresh_interval\": -1";
    }
    Http.Reply created =
        theirs.send("PUT", "/" + INDEX, creation.formatted(mapping, SIMILARITY + layout));
    assertThat(created.status()).as(created.text()).isEqualTo(200);
    cluster =
        new RunningCluster(
            folder.resolve("cluster"), 3, ourShards, "--collection", INDEX, "--mapping", file);
    ours = cluster.http("n1");
  }

  /** Loads documents that have an {@code id}, in order, and merges OpenSearch's segments. */
  void load(List<? extends JsonNode> documents) {
    for (var batch : documents.stream().gather(Gatherers.windowFixed(200)).toList()) {
      var bulk = new StringBuilder();
      for (JsonNode document : batch) {
        ObjectNode action = Http.JSON.createObjectNode();
        action.putObject("index").set("_id", document.get("id"));
        bulk.append(action).append('\n').append(document).append('\n');
      }
      for (Http engine : List.of(theirs, ours)) {
        Http.Reply reply = engine.post("/" + INDEX + "/_bulk?timeout=1m", bulk.toString());
        assertThat(reply.text()).contains("\"errors\":false");
      }
    }
    assertThat(theirs.post("/" + INDEX + "/_refresh", "").status()).isEqualTo(200);
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      assertThat(theirs.send("DELETE", "/" + INDEX, "").status()).isEqualTo(200);
    }
  }
}
