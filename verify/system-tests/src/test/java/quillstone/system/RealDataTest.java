package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.system.harness.Http;
import quillstone.system.harness.RealText;
import quillstone.system.harness.RunningCluster;

/**
 * Real documents and queries on 1,000 shards, against one index that Lucene's own code builds and
 * searches.
 */
class RealDataTest {
  private final Analyzer analyzer = Analyzers.of(Mapping.Analysis.FOLDED);

  @Test
  void theTopTwentyEqualsThatOfOnePlainLuceneIndex(@TempDir Path folder) throws IOException {
    List<Path> files = RealText.files();
    List<JsonNode> documents = RealText.documents();
    var lucene = new IndexSearcher(index(documents));

    try (var cluster = new RunningCluster(folder, 6, 1000)) {
      String loaded =
          quillstone(Stream.concat(Stream.of("load", "--dir", folder), files.stream()).toArray())
              .expectSuccess();
      assertThat(loaded).contains("11,300 loaded");

      List<Http> coordinators = cluster.names().stream().map(cluster::http).toList();
      List<String> queries = RealText.queries();
      assertThat(queries).hasSizeGreaterThan(10_000);
      queries.parallelStream()
          .forEach(
              query ->
                  assertThat(ours(coordinators.get(query.length() % 6), query))
                      .as(query)
                      .isEqualTo(theirs(lucene, documents, query)));
    }
  }

  private static List<String> ours(Http api, String query) {
    var body = Http.JSON.createObjectNode().put("timeout", "60s").put("_source", false);
    body.putObject("query")
        .putObject("query_string")
        .put("query", query)
        .put("default_field", "body");
    Http.Reply reply =
        api.post("/archive/_search?search_type=dfs_query_then_fetch", body.toString());
    assertThat(reply.status()).as("%s: %s", query, reply.text()).isEqualTo(200);
    assertThat(reply.partial()).isFalse();
    return reply.hits().stream()
        .map(hit -> hit.get("_id").asText() + " " + hit.get("_score").floatValue())
        .toList();
  }

  private List<String> theirs(IndexSearcher lucene, List<JsonNode> documents, String query) {
    try {
      return Stream.of(lucene.search(new QueryParser("body", analyzer).parse(query), 20).scoreDocs)
          .map(hit -> documents.get(hit.doc).get("id").asText() + " " + hit.score)
          .toList();
    } catch (IOException | ParseException e) {
      throw new AssertionError(query, e);
    }
  }

  private DirectoryReader index(List<JsonNode> documents) throws IOException {
    var config =
        new IndexWriterConfig(analyzer)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setRAMBufferSizeMB(512);
    try (var writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
      for (JsonNode document : documents) {
        writer.addDocument(
            List.of(new TextField("body", document.get("body").asText(), Field.Store.NO)));
      }
      return DirectoryReader.open(writer);
    }
  }
}
