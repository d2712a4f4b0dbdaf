package quillstone.system;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** Each of these requests asks for more than a node's whole heap, and no node may stop. */
class HeavyRequestsTest {
  private static RunningCluster cluster;
  private final Http http = cluster.http("n1");

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new RunningCluster(folder, 3, 4, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @AfterEach
  void everyNodeStillTakesWrites() {
    for (String node : cluster.names()) {
      assertThat(cluster.http(node).put("small", "text").status()).isIn(200, 201);
    }
  }

  @Test
  void aDocumentOfMillionsOfDifferentWordsIsRefused() {
    String words = each(2_000_000, word -> Integer.toString(word, 36), " ");

    assertThat(put("words", "{\"body\":\"" + words + "\"}").status()).isEqualTo(400);
  }

  @Test
  void theLargestDocumentsThatTheHeapAllowsAreIndexedAndLargerOnesRefused() {
    String largest = "{\"body\":\"" + "a ".repeat(6_700_000) + "\"}";
    for (int i = 0; i < 2; i++) {
      assertThat(put("largest" + i, largest).status()).isEqualTo(201);
    }

    String larger = "{\"index\":{}}\n{\"body\":\"" + "a ".repeat(11_900_000) + "\"}\n";
    assertThat(http.post("/archive/_bulk", larger).json().findValuesAsText("status"))
        .containsExactly("413");
  }

  @Test
  void loadSkipsALineThatIsLongerThanAWholeBulkMayBe(@TempDir Path folder) throws IOException {
    String longest = "{\"id\":\"longest\",\"x\":\"" + "x".repeat((32 << 20) - 30) + "\"}\n";
    Path file = folder.resolve("long.ndjson");
    Files.writeString(
        file, longest + each(20_000, "{\"id\":\"after%d\",\"kind\":\"a\"}\n"::formatted, ""));

    var result = quillstone("load", "--dir", cluster.folder(), file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .contains("line 1: ", "413")
        .containsPattern("20,?000 loaded, 1 failed");
  }

  @Test
  void readsOfManyLargeDocumentsAreRefused() {
    String source = "{\"kind\":\"large\",\"unindexed\":\"" + "x".repeat(12 << 20) + "\"}";
    for (int i = 0; i < 48; i++) {
      assertThat(put("large" + i, source).status()).isEqualTo(201);
    }
    String ids = each(48, "\"large%d\""::formatted, ",");

    assertThat(http.get("/archive/_search?q=kind:large&size=48&timeout=30s").text())
        .contains("more than 100 MiB of text");
    assertThat(http.post("/archive/_mget?timeout=30s", "{\"ids\":[" + ids + "]}").status())
        .isEqualTo(400);
  }

  @Test
  void manySearchesWithManyBucketsAreAnsweredOrRefused() {
    String values = each(30_000, "\"v%d\""::formatted, ",");
    assertThat(put("values", "{\"source\":[" + values + "]}").status()).isEqualTo(201);
    String aggs = each(16, "\"a%d\":{\"terms\":{\"field\":\"source\"}}"::formatted, ",");
    String search = "{}\n{\"timeout\":\"5s\",\"size\":0,\"aggs\":{" + aggs + "}}\n";

    long startNanos = System.nanoTime();
    Http.Reply reply = http.post("/archive/_msearch", search.repeat(256));
    Duration took = Duration.ofNanos(System.nanoTime() - startNanos);

    // Only 160 buckets of each search are written, but a slow machine may have no time left.
    if (reply.status() == 200) {
      assertThat(reply.json().required("responses")).hasSize(256);
    } else {
      assertThat(reply.status()).isEqualTo(429);
      assertThat(reply.text()).contains("the response is too large to write in the time left");
      assertThat(took).as("its time had really run out").isGreaterThan(Duration.ofSeconds(4));
    }
  }

  @Test
  void bulksThatCostManyTimesTheirSizeAreAllTakenAndTakedownsPassThem() {
    var bulks = new ArrayList<CompletableFuture<Http.Reply>>();
    for (int client = 0; client < 6; client++) {
      String bulk = tablesOfNumbers(client, 200);
      Http node = cluster.http(client < 5 ? "n1" : "n2");
      bulks.add(supplyAsync(() -> node.post("/archive/_bulk", bulk), Thread::startVirtualThread));
    }
    await()
        .pollInterval(Duration.ofMillis(10))
        .until(() -> http.metric("quillstone_coordinator_held_bytes") > 20 << 20);

    assertThat(http.takedown("sealed").status()).isEqualTo(200);
    assertThat(http.metric("quillstone_coordinator_held_bytes"))
        .as("the puts that were there before it still wait")
        .isGreaterThan(10 << 20);

    for (var bulk : bulks) {
      assertThat(bulk.join().json().required("items").findValuesAsText("status"))
          .hasSize(200)
          .containsOnly("201");
    }
  }

  /** Each document has 40 KB, and 5,000 numbers that no other has. */
  private static String tablesOfNumbers(int client, int documents) {
    return each(
        documents,
        table -> {
          int first = 1_000_000 + 5_000 * (client * documents + table);
          String numbers = each(5_000, cell -> Integer.toString(first + cell), " ");
          return "{\"index\":{}}\n{\"body\":\"" + numbers + "\"}\n";
        },
        "");
  }

  private Http.Reply put(String id, String source) {
    return http.send("PUT", "/archive/_doc/" + id + "?timeout=60s", source);
  }

  private static String each(int count, IntFunction<String> text, String separator) {
    return IntStream.range(0, count).mapToObj(text).collect(joining(separator));
  }
}
