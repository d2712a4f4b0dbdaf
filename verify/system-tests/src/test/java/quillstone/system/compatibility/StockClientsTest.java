package quillstone.system.compatibility;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
import org.opensearch.client.opensearch.core.search.Pit;
import org.opensearch.client.opensearch.core.search.SearchResult;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import org.opensearch.client.transport.httpclient5.ResponseException;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** The official Java, npm and Python clients, unmodified, on a real cluster. */
class StockClientsTest {
  private static final String INDEX = "archive";
  private static final String PATIENT = "30s";
  private static final String PYTHON =
      System.getenv().getOrDefault("QUILLSTONE_TEST_PYTHON", "python3");

  @TempDir static Path npmProject;

  private static RunningCluster cluster;
  private static OpenSearchTransport transport;
  private static OpenSearchClient client;

  /** A document, as an application would model it. */
  public record Filing(String title, String body, String kind, String published) {}

  @BeforeAll
  static void start(@TempDir Path folder) {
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
    assertThat(client.indices().stats(s -> s.index(INDEX)).indices()).containsOnlyKeys(INDEX);
    assertThat(client.nodes().stats().nodes()).containsOnlyKeys("n1", "n2", "n3");
    assertThat(client.nodes().info().nodes().get("n1").http().publishAddress()).contains(":");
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
  void theJavaClientScrollsThroughSlicesWithEachPageFromAnotherNode() throws IOException {
    var ids = IntStream.range(10, 50).mapToObj(i -> "export-" + i).toList();
    var bulk = new BulkRequest.Builder().index(INDEX).timeout(t -> t.time(PATIENT));
    var filing = new Filing("Export", "exported", "export", "2020-01-01");
    ids.forEach(id -> bulk.operations(op -> op.index(put -> put.id(id).document(filing))));
    assertThat(client.bulk(bulk.build()).errors()).isFalse();
    Query exported = Query.of(q -> q.term(t -> t.field("kind").value(FieldValue.of("export"))));

    var seen = new ArrayList<String>();
    for (int slice : List.of(0, 1)) {
      var opening = search(exported).size(3).scroll(t -> t.time("1m"));
      SearchResult<Filing> page =
          client.search(opening.slice(s -> s.id(slice).max(2)).build(), Filing.class);
      for (int turn = 0; !page.hits().hits().isEmpty(); turn++) {
        page.hits().hits().forEach(hit -> seen.add(hit.id()));
        String id = page.scrollId();
        try (var other = transportTo("n" + (turn % 3 + 1))) {
          page = new OpenSearchClient(other).scroll(s -> s.scrollId(id), Filing.class);
        }
      }
      String last = page.scrollId();
      assertThat(client.clearScroll(c -> c.scrollId(last)).succeeded()).isTrue();
    }

    assertThat(seen).containsExactlyInAnyOrderElementsOf(ids);
    String first =
        client
            .search(search(exported).size(3).scroll(t -> t.time("1m")).build(), Filing.class)
            .scrollId();
    assertThat(
            Stream.of("n2", "n3")
                .map(node -> cluster.http(node).get("/_search/scroll/" + first).status()))
        .as("a first id is good once, at whichever node")
        .containsExactly(200, 400);
    String pit = client.createPit(c -> c.index(INDEX).keepAlive(t -> t.time("1m"))).pitId();
    assertThat(
            client.search(s -> s.query(exported).pit(Pit.of(p -> p.id(pit))), Filing.class).pitId())
        .isEqualTo(pit);
    assertThat(client.deletePit(d -> d.pitId(pit)).pits()).hasSize(1);
  }

  @Test
  void theJavaClientCreatesReindexesAndDeletesIndices() throws IOException {
    for (String name : List.of("drafts", "finals")) {
      assertThat(client.indices().create(c -> c.index(name)).acknowledged()).isTrue();
    }
    client
        .indices()
        .putSettings(p -> p.index("drafts").settings(s -> s.autoExpandReplicas("0-all")));
    var filing = new Filing("Motion", "to quash", "draft", "2020-01-01");
    client.index(i -> i.index("drafts").id("1").document(filing).timeout(t -> t.time(PATIENT)));
    assertThat(
            client
                .indices()
                .get(g -> g.index("drafts"))
                .get("drafts")
                .mappings()
                .properties()
                .get("published")
                .isDate())
        .isTrue();

    String task =
        client
            .reindex(
                r ->
                    r.source(s -> s.index("drafts"))
                        .dest(d -> d.index("finals"))
                        .waitForCompletion(false))
            .task();
    assertThat(client.tasks().get(g -> g.taskId(task).waitForCompletion(true)).completed())
        .isTrue();
    assertThat(client.tasks().list().nodes()).isEmpty();
    Query drafts =
        Query.of(q -> q.term(t -> t.field("kind.keyword").value(FieldValue.of("draft"))));
    assertThat(client.deleteByQuery(d -> d.index("finals").query(drafts)).deleted()).isEqualTo(1);
    assertThat(client.indices().delete(d -> d.index("drafts", "finals")).acknowledged()).isTrue();
  }

  @Test
  void theNpmClientIndexesLoadsSearchesPagesAndDeletes() throws IOException {
    Program.run("node", npmScript("client.mjs"), cluster.http("n2").url()).expectSuccess();
  }

  @Test
  void searchkitShowsAPageWithFacetsAndSearchesTheirValues() throws IOException {
    Program.run("node", npmScript("searchkit.mjs"), cluster.http("n2").url()).expectSuccess();
  }

  @Test
  void thePythonClientIndexesLoadsSearchesAndDeletes() {
    Program.run(PYTHON, pythonScript("client.py"), cluster.http("n3").url()).expectSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "npm", "python"})
  void noClientSendsAWriteAgainWhoseOutcomeIsUnknown(String language) throws Exception {
    String source = language + "-stalled";
    Callable<Integer> indexOnce = indexOnce(language, source, "n1", "n2", "n3");
    cluster.names().forEach(node -> addFault(node, "{\"kind\": \"disk_stall\"}"));

    int status = untilHealed(indexOnce);

    assertThat(status).isEqualTo(500);
    assertThat(copiesOf(source)).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "npm", "python"})
  void aClientThatIsRefusedByACutOffNodeHasStoredNothing(String language) throws Exception {
    String source = language + "-cut";
    Callable<Integer> indexOnce = indexOnce(language, source, "n1");
    addFault("n1", "{\"kind\": \"cut\", \"peers\": [\"n2\", \"n3\"], \"direction\": \"both\"}");

    int status = untilHealed(indexOnce);

    assertThat(status).isEqualTo(503);
    assertThat(copiesOf(source)).isZero();
  }

  /** A put with no id, by a client on its defaults, which gives the last status that it got. */
  private static Callable<Integer> indexOnce(String language, String source, String... nodes)
      throws IOException {
    if (language.equals("java")) {
      return () -> indexOnceInJava(source, nodes);
    }
    var command = new ArrayList<Object>();
    command.addAll(
        language.equals("npm")
            ? List.of("node", npmScript("index-once.mjs"), source)
            : List.of(PYTHON, pythonScript("index_once.py"), source));
    Stream.of(nodes).forEach(node -> command.add(cluster.http(node).url()));
    return () ->
        Integer.valueOf(Program.run(command.toArray()).expectSuccess().lines().toList().getLast());
  }

  private static int indexOnceInJava(String source, String... nodes) throws IOException {
    try (var own = transportTo(nodes)) {
      new OpenSearchClient(own).index(i -> i.index(INDEX).document(Map.of("source", source)));
      return 201;
    } catch (ResponseException e) {
      return e.status();
    } catch (OpenSearchException e) {
      return e.status();
    }
  }

  private static OpenSearchTransport transportTo(String... nodes) {
    HttpHost[] hosts =
        Stream.of(nodes)
            .map(node -> URI.create(cluster.http(node).url()))
            .map(HttpHost::create)
            .toArray(HttpHost[]::new);
    return ApacheHttpClient5TransportBuilder.builder(hosts)
        .setMapper(new JacksonJsonpMapper())
        .build();
  }

  private static void addFault(String node, String fault) {
    assertThat(cluster.http(node).post("/_faults", fault).status()).isEqualTo(200);
  }

  private static int untilHealed(Callable<Integer> call) throws Exception {
    try {
      return call.call();
    } finally {
      cluster.names().forEach(node -> cluster.http(node).send("DELETE", "/_faults", ""));
      for (String node : cluster.names()) {
        await()
            .atMost(RunningCluster.PATIENCE)
            .until(() -> cluster.http(node).put("healed", "healed").status() < 300);
        cluster.awaitGreen(node);
      }
    }
  }

  private static int copiesOf(String source) {
    var reply =
        cluster.http("n2").get("/archive/_search?timeout=30s&q=source:%22" + source + "%22");
    assertThat(reply.partial()).isFalse();
    return reply.hits().size();
  }

  private static Path npmScript(String name) throws IOException {
    assumeTrue(Program.run("bash", "-c", "command -v npm").exitCode() == 0, "npm is not installed");
    if (!Files.exists(npmProject.resolve("node_modules"))) {
      try (Stream<Path> files =
          Files.list(Program.HOME.resolve("verify/system-tests/src/test/npm"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.copy(file, npmProject.resolve(file.getFileName()), REPLACE_EXISTING);
        }
      }
      Program.run("npm", "ci", "--prefix", npmProject, "--ignore-scripts", "--no-audit")
          .expectSuccess();
    }
    return npmProject.resolve(name);
  }

  private static Path pythonScript(String name) {
    assumeTrue(
        Program.run("env", PYTHON, "-c", "import opensearchpy").exitCode() == 0,
        "set QUILLSTONE_TEST_PYTHON to a Python that has opensearch-py");
    return Program.HOME.resolve("verify/system-tests/src/test/python").resolve(name);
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
