package quillstone.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SearchType;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch._types.aggregations.CalendarInterval;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** The official Java and npm clients, unmodified, on a real cluster. */
class StockClientsTest {
  private static final String INDEX = "archive";
  private static final String PATIENT = "30s";

  private static RunningCluster cluster;
  private static OpenSearchTransport transport;
  private static OpenSearchClient client;

  /** A document, as an application would model it. */
  public record Filing(String title, String body, String kind, String published) {}

  @BeforeAll
  static void start(@TempDir Path folder) throws URISyntaxException {
    cluster = new RunningCluster(folder, 3, 8);
    transport = transportTo("n1");
    client = new OpenSearchClient(transport);
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = cluster) {
      transport.close();
    }
  }

  @Test
  void theJavaClientReadsTheStatus() throws IOException {
    assertThat(client.ping().value()).isTrue();
    assertThat(client.info().version().distribution()).isEqualTo("opensearch");
    assertThat(client.cluster().health(h -> h.waitForStatus(HealthStatus.Green)).activeShards())
        .isEqualTo(24);
    assertThat(client.cat().shards().valueBody()).hasSize(24);
    assertThat(client.cat().nodes().valueBody()).hasSize(3);
    assertThat(client.indices().exists(e -> e.index(INDEX)).value()).isTrue();
    assertThat(client.indices().exists(e -> e.index("other")).value()).isFalse();
    assertThat(client.indices().getMapping(m -> m.index(INDEX)).get(INDEX).mappings().properties())
        .containsKeys("title", "published");
  }

  @Test
  void theJavaClientIndexesGetsAndDeletes() throws IOException {
    var filing = new Filing("Motion", "to quash", "single", "2020-01-01");
    String id = "docket 7/é+1";
    assertThat(client.index(i -> i.index(INDEX).id(id).document(filing)).result())
        .isEqualTo(Result.Created);
    assertThat(client.indices().refresh(r -> r.index(INDEX)).shards().failed()).isZero();
    assertThat(client.get(g -> g.index(INDEX).id(id), Filing.class).source()).isEqualTo(filing);
    assertThat(client.mget(m -> m.index(INDEX).ids(id, "none"), Filing.class).docs())
        .extracting(doc -> doc.result().found())
        .containsExactly(true, false);
    assertThat(client.delete(d -> d.index(INDEX).id(id)).result()).isEqualTo(Result.Deleted);
    assertThat(client.delete(d -> d.index(INDEX).id(id)).result()).isEqualTo(Result.NotFound);
    assertThat(client.exists(e -> e.index(INDEX).id(id)).value()).isFalse();
    var undated = new Filing("Motion", "to quash", "single", "someday");
    assertThatThrownBy(() -> client.index(i -> i.index(INDEX).id(id).document(undated)))
        .isInstanceOf(OpenSearchException.class)
        .hasMessageContaining("[published]");
  }

  @Test
  void theJavaClientLoadsSearchesAndPages() throws IOException {
    var bulk = new BulkRequest.Builder().index(INDEX).timeout(t -> t.time(PATIENT));
    for (int i = 10; i < 60; i++) {
      var filing = new Filing("Order " + i, "The record is sealed.", "java", "20" + i + "-06-01");
      String id = "java-" + i;
      bulk.operations(op -> op.index(put -> put.id(id).document(filing)));
    }
    bulk.operations(op -> op.delete(delete -> delete.id("java-59")));
    assertThat(client.bulk(bulk.build()).errors()).isFalse();

    Query sealed =
        Query.of(
            q ->
                q.bool(
                    b ->
                        b.must(m -> m.queryString(s -> s.query("seal*").fields("title^2", "body")))
                            .filter(f -> f.term(t -> t.field("kind").value(FieldValue.of("java"))))
                            .filter(
                                f -> f.range(r -> r.field("published").gte(JsonData.of("2020"))))));
    var found =
        client.search(
            search(sealed)
                .trackTotalHits(t -> t.enabled(true))
                .highlight(h -> h.fields("body", f -> f))
                .aggregations("kinds", a -> a.terms(t -> t.field("kind")))
                .aggregations(
                    "years",
                    a ->
                        a.dateHistogram(
                            d -> d.field("published").calendarInterval(CalendarInterval.Year)))
                .build(),
            Filing.class);
    assertThat(found.hits().total().value()).isEqualTo(39);
    assertThat(found.hits().hits().getFirst().highlight().get("body"))
        .containsExactly("The record is <em>sealed</em>.");
    assertThat(found.aggregations().get("kinds").sterms().buckets().array().getFirst().docCount())
        .isEqualTo(39);
    assertThat(found.aggregations().get("years").dateHistogram().buckets().array()).hasSize(39);
    assertThat(pageThrough(sealed)).hasSize(39).startsWith("java-58").endsWith("java-20");
    var many =
        client.msearch(
            m ->
                m.searches(
                    s -> s.header(h -> h.index(INDEX)).body(b -> b.query(sealed).timeout(PATIENT))),
            Filing.class);
    assertThat(many.responses().getFirst().result().hits().hits()).hasSize(20);
  }

  @Test
  void pagingByScoreShowsEveryTieOnceWhileTheStatisticsMove() throws Exception {
    var reprints = IntStream.range(10, 70).mapToObj(i -> "wire-" + i).toList();
    for (String id : reprints) {
      var reprint = new Filing("Wire", "zorblax lands", "wire", "2020-01-01");
      client.index(i -> i.index(INDEX).id(id).document(reprint).timeout(t -> t.time(PATIENT)));
    }
    Query words =
        Query.of(q -> q.multiMatch(m -> m.query("zorblax lands").fields("title", "body")));
    var seen = new ArrayList<String>();
    List<Hit<Filing>> page = List.of();
    for (int turn = 0; turn < 7; turn++) {
      var next =
          search(words)
              .size(10)
              .searchType(turn % 2 == 0 ? SearchType.DfsQueryThenFetch : SearchType.QueryThenFetch)
              .sort(s -> s.score(score -> score.order(SortOrder.Desc)))
              .sort(s -> s.field(f -> f.field("_id")));
      if (turn > 0) {
        next.searchAfter(page.getLast().sort());
      }
      try (var other = transportTo("n" + (turn % 3 + 1))) {
        page = new OpenSearchClient(other).search(next.build(), Filing.class).hits().hits();
      }
      page.forEach(hit -> seen.add(hit.id()));
      // An unrelated put raises every score. Then the cursor's own document goes.
      var unrelated = new Filing("Other", "an unrelated story", "wire", "2020-01-01");
      client.index(i -> i.index(INDEX).document(unrelated).timeout(t -> t.time(PATIENT)));
      client.delete(d -> d.index(INDEX).id(seen.getLast()).timeout(t -> t.time(PATIENT)));
    }
    assertThat(seen).isEqualTo(reprints);
  }

  @Test
  void theNpmClientIndexesLoadsSearchesPagesAndDeletes(@TempDir Path folder) throws IOException {
    assumeTrue(Program.run("bash", "-c", "command -v npm").exitCode() == 0, "npm is not installed");
    Path project = Program.HOME.resolve("system-tests/src/test/npm");
    for (String file : List.of("package.json", "package-lock.json", "client.mjs")) {
      Files.copy(project.resolve(file), folder.resolve(file));
    }
    Program.run("npm", "ci", "--prefix", folder, "--ignore-scripts", "--no-audit").expectSuccess();
    Program.run("node", folder.resolve("client.mjs"), cluster.http("n2").url()).expectSuccess();
  }

  private static OpenSearchTransport transportTo(String node) throws URISyntaxException {
    return ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.http(node).url()))
        .setMapper(new JacksonJsonpMapper())
        .build();
  }

  private static SearchRequest.Builder search(Query query) {
    return new SearchRequest.Builder().index(INDEX).query(query).timeout(PATIENT);
  }

  private static List<String> pageThrough(Query query) throws IOException {
    var ids = new ArrayList<String>();
    List<Hit<Filing>> page = List.of();
    do {
      var next =
          search(query).size(7).sort(s -> s.field(f -> f.field("published").order(SortOrder.Desc)));
      if (!page.isEmpty()) {
        next.searchAfter(page.getLast().sort());
      }
      page = client.search(next.build(), Filing.class).hits().hits();
      page.forEach(hit -> ids.add(hit.id()));
    } while (!page.isEmpty());
    return ids;
  }
}
