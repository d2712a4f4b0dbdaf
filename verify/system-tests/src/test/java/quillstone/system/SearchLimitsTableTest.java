package quillstone.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;
import quillstone.system.limits.RequestSweep;

/**
 * Each limit of a search at its maximum, against the worst documents, on a small heap. Whatever the
 * answer is, no node exits, and the search threads then fall idle.
 */
class SearchLimitsTableTest {
  /** What a search gets if it has all the time that it needs. */
  enum Alone {
    ANSWERED,
    REJECTED,
    /** It would take minutes or more, so it is only sent with a short timeout. */
    ENDLESS
  }

  record Case(String name, Alone alone, String body) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final int HEAP_MB = Integer.getInteger("heap", 512);
  private static final int COPIES = 8;
  private static final int MAX_BODY_CHARS = 2_000_000;

  /** Of the 100 ticks in a second. Searches of the node's own take a few now and then. */
  private static final int IDLE_TICKS = 2;

  private static RunningCluster cluster;
  private static Http http;
  private static int loaded;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    String keywords = each(997, "'k%d':{'type':'keyword'}"::formatted);
    String fields = "'title':{'type':'text'},'body':{'type':'text'},'n':{'type':'long'},";
    Path mapping =
        Files.writeString(
            folder.resolve("mapping.json"), json("{'properties':{" + fields + keywords + "}}"));
    // With one shard a search is one job, however many threads the machine has to split it between.
    cluster =
        new RunningCluster(
            folder.resolve("cluster"), 3, 1, "--heap", HEAP_MB + "m", "--mapping", mapping);
    http = cluster.http("n1");

    load(2, _ -> "{'title':'table','body':'" + "0 ".repeat(5_000_000) + "total'}");
    load(1, _ -> "{'title':'unspaced','body':'" + "0-".repeat(3_000_000) + "total'}");
    load(
        1,
        _ ->
            "{'title':'keys','cells':{"
                + each(1_000_000, i -> "'" + Integer.toString(i, 36) + "':0")
                + "}}");
    String level = "'" + ".".repeat(1024) + "':{";
    load(
        1,
        _ ->
            "{'title':'dots',"
                + level.repeat(98)
                + each(10_000, "'k%d':0"::formatted)
                + "}".repeat(99));
    load(20, _ -> "{'title':'values','n':[" + each(99_000, Integer::toString) + "]}");
    load(600, i -> "{'title':'long','k0':'" + i + "\u2019" + "x".repeat(32_000) + "'}");
    load(20_000, i -> "{'title':'short','k1':'v" + i % 2000 + "'}");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  static Stream<Case> cases() {
    String zeros = "0 ".repeat(1024);
    String dots = "{'query':{'match':{'title':'dots'}},'_source':";
    return Stream.of(
        query("the longest exact phrase", Alone.ENDLESS, phrase(zeros, 0)),
        query("the longest phrase with slop", Alone.ENDLESS, phrase(zeros, 1_000_000)),
        query("a short phrase", Alone.ANSWERED, phrase("0 0 0", 0)),
        query("the most phrases", Alone.ENDLESS, any(512, i -> phrase("0 total", i))),
        query(
            "the most ids clauses",
            Alone.ANSWERED,
            any(1024, i -> "{'ids':{'values':'d" + (1000 + i) + "','boost':" + (i + 1) + "}}")),
        query(
            "the most ids",
            Alone.ANSWERED,
            "{'ids':{'values':[" + each(65_536, "'d%d'"::formatted) + "]}}"),
        query(
            "the most terms clauses",
            Alone.ANSWERED,
            any(1024, i -> "{'terms':{'k1':[" + each(9, j -> "'v" + (i + j) + "'") + "]}}")),
        query(
            "the most ranges",
            Alone.ENDLESS,
            any(1024, i -> "{'range':{'n':{'gte':" + (90_000 + i) + "}}}")),
        query(
            "the most patterns",
            Alone.ENDLESS,
            any(256, i -> "{'wildcard':{'k0':'" + i + "*x???????'}}")),
        query(
            "the most fuzzy terms",
            Alone.ANSWERED,
            any(256, i -> "{'fuzzy':{'k1':{'value':'v" + i + "','fuzziness':2}}}")),
        query(
            "the longest fuzzy terms",
            Alone.ANSWERED,
            any(256, i -> "{'fuzzy':{'k0':'" + "\u6cd5".repeat(253) + i + "'}}")),
        query(
            "the most numbers",
            Alone.ANSWERED,
            "{'terms':{'n':[" + each(65_000, i -> "" + 2 * i) + "]}}"),
        query(
            "the longest text in every field",
            Alone.REJECTED,
            "{'multi_match':{'query':'" + "-".repeat(MAX_BODY_CHARS) + "'}}"),
        query(
            "the most text in every field",
            Alone.ANSWERED,
            "{'multi_match':{'query':'" + "-".repeat(15_900) + "'}}"),
        query(
            "the most clauses in every field",
            Alone.REJECTED,
            any(60_000, _ -> "{'multi_match':{'query':'a'}}")),
        query(
            "every field's existence, many times",
            Alone.REJECTED,
            any(60_000, _ -> "{'exists':{'field':'*'}}")),
        query(
            "the longest minimum",
            Alone.REJECTED,
            "{'match':{'title':{'query':'a b','minimum_should_match':'1<2"
                + " ".repeat(MAX_BODY_CHARS)
                + "3<4'}}}"),
        new Case(
            "the most sort keys, of the longest keywords",
            Alone.REJECTED,
            "{'size':10000,'_source':false,'sort':[" + each(8, _ -> "'k0'") + "]}"),
        new Case(
            "the most sort keys, of the most values",
            Alone.ANSWERED,
            "{'size':10000,'_source':false,'sort':[" + each(8, _ -> "'n'") + "]}"),
        highlight(
            "a whole table marked",
            Alone.REJECTED,
            "{'match':{'body':'0'}}",
            "'number_of_fragments':0"),
        highlight(
            "the most snippets of a table",
            Alone.ANSWERED,
            "{'match':{'body':'0'}}",
            "'number_of_fragments':100,'fragment_size':10000"),
        highlight(
            "snippets of a phrase that ends a table", Alone.ANSWERED, phrase("0 total", 5), ""),
        highlight(
            "snippets of the longest phrase with slop",
            Alone.ENDLESS,
            "{'bool':{'must':{'match':{'title':'table'}},'should':"
                + phrase("0 ".repeat(1000) + "absent", 1000)
                + "}}",
            ""),
        new Case(
            "the most patterns to highlight",
            Alone.REJECTED,
            "{'highlight':{'fields':[" + each(100_000, _ -> "{'*':{}}") + "]}}"),
        new Case(
            "a filter of the most keys",
            Alone.ANSWERED,
            "{'query':{'match':{'title':'keys'}},'_source':['title','cells.a']}"),
        new Case("a filter of the deepest keys", Alone.ANSWERED, dots + "['title']}"),
        new Case(
            "the most and longest paths, of the deepest keys",
            Alone.ANSWERED,
            dots
                + "["
                + each(256, i -> "'*" + ".".repeat(125) + i + ".".repeat(125) + "*'")
                + "]}"));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void isAnsweredOrRefusedAndThenOver(Case each) throws IOException {
    String body = json(each.body);
    if (each.alone != Alone.ENDLESS) {
      Http.Reply reply = http.post("/archive/_search?timeout=100s", body);

      assertThat(reply.status())
          .as(reply.text().substring(0, Math.min(300, reply.text().length())))
          .isEqualTo(each.alone == Alone.ANSWERED ? 200 : 400);
      assertThat(reply.status() == 200 && reply.partial()).as("partial").isFalse();
    }
    int copies = Math.clamp(MAX_BODY_CHARS / body.length(), 1, COPIES);
    Http.Reply many =
        http.post(
            "/archive/_msearch?timeout=1s&allow_partial_search_results=true",
            ("{}\n" + body + "\n").repeat(copies));

    assertThat(many.status()).isIn(200, 429);
    for (JsonNode item : many.json().path("responses")) {
      assertThat(item.required("status").asInt()).isIn(200, 400, 429);
    }
    for (String node : cluster.names()) {
      awaitIdle(cluster.pid(node));
      assertThat(cluster.http(node).get("/archive/_count?q=title:short&timeout=30s").text())
          .contains("\"count\":20000");
    }
  }

  @TestFactory
  Stream<DynamicTest> sweepsSeveralLimitsAtOnce() {
    var sweep = new RequestSweep(cluster, HEAP_MB);
    return RequestSweep.seeds()
        .mapToObj(
            seed ->
                dynamicTest(
                    "seed " + seed,
                    () -> {
                      sweep.run(seed);
                      for (String node : cluster.names()) {
                        awaitIdle(cluster.pid(node));
                      }
                    }));
  }

  /** The slack is for a busy machine. Unstopped, the endless searches take far longer. */
  private static void awaitIdle(long pid) throws IOException {
    long[] last = {searchTicks(pid)};
    await("idle search threads")
        .pollInterval(Duration.ofMillis(150))
        .atMost(Duration.ofSeconds(10))
        .until(
            () -> {
              long before = last[0];
              last[0] = searchTicks(pid);
              return last[0] - before <= IDLE_TICKS;
            });
  }

  private static long searchTicks(long pid) throws IOException {
    List<Path> threads;
    try (Stream<Path> listed = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      threads = listed.toList();
    }
    long ticks = 0;
    int found = 0;
    for (Path thread : threads) {
      String[] stat = statOf(thread).split(" ", -1);
      if (stat.length > 1 && stat[1].startsWith("(index-search")) {
        ticks += Long.parseLong(stat[13]) + Long.parseLong(stat[14]);
        found++;
      }
    }
    assertThat(found).as("search threads").isPositive();
    return ticks;
  }

  private static String statOf(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"));
    } catch (IOException _) {
      return ""; // The thread has ended.
    }
  }

  private static void load(int count, IntFunction<String> source) {
    var bulk = new StringBuilder();
    for (int i = 0; i < count; i++) {
      bulk.append("{'index':{'_id':'d" + loaded++ + "'}}\n").append(source.apply(i)).append('\n');
      if (bulk.length() > MAX_BODY_CHARS || i == count - 1) {
        String reply = http.post("/archive/_bulk", json(bulk.toString())).text();
        assertThat(reply).contains("\"errors\":false");
        bulk.setLength(0);
      }
    }
  }

  private static Case query(String name, Alone alone, String query) {
    return new Case(name, alone, "{'_source':false,'query':" + query + "}");
  }

  private static Case highlight(String name, Alone alone, String query, String options) {
    return new Case(
        name,
        alone,
        "{'_source':false,'query':" + query + ",'highlight':{'fields':{'*':{" + options + "}}}}");
  }

  private static String phrase(String words, int slop) {
    return "{'match_phrase':{'body':{'query':'" + words + "','slop':" + slop + "}}}";
  }

  private static String any(int count, IntFunction<String> clause) {
    return "{'bool':{'should':[" + each(count, clause) + "]}}";
  }

  private static String each(int count, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(joining(","));
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }
}
