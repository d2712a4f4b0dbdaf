package quillstone.system.limits;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.RunningCluster;

/** Small requests for huge answers. A node that runs out of heap exits, and so fails the test. */
class LargeAnswersTest {
  @AutoClose private final RunningCluster cluster;
  private final Http http;

  LargeAnswersTest(@TempDir Path folder) {
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1, "--heap", "512m");
    http = cluster.http("n1");
  }

  @Test
  void theEmptyBucketsOfAnMsearchAreCharged() {
    create("fees", "'fee':{'type':'long'}");
    String search =
        "{}\n{'timeout':'60s','size':0,'aggs':{'h':{'histogram':{'field':'fee','interval':1,"
            + "'extended_bounds':{'min':0,'max':50000}},'aggs':{'s':{'sum':{'field':'fee'}}}}}}\n";
    assertTooLarge(send("POST", "/fees/_msearch", search.repeat(250)));
    assertThat(
            send("POST", "/fees/_msearch", search)
                .json()
                .at("/responses/0/aggregations/h/buckets")
                .size())
        .isEqualTo(50_001);
  }

  @Test
  void theFieldsOfManyIndicesAreCharged() {
    for (int i = 0; i < 100; i++) {
      create("tenant-" + i, each(900, "'t" + i + "_%d':{'type':'keyword'}"));
    }
    assertTooLarge(http.get("/tenant-*/_field_caps?fields=t*&include_unmapped=true"));
    assertThat(http.get("/tenant-*/_field_caps?fields=t*").json().get("fields").size())
        .isEqualTo(90_000);

    assertThat(send("PUT", "/tenant-7/_doc/1?timeout=60s", "{'t7_3':'x'}").status()).isEqualTo(201);
    Http.Reply many =
        send("POST", "/tenant-*/_msearch?timeout=60s", "{}\n{'fields':['t*']}\n".repeat(25));
    assertThat(many.json().findValues("t7_3")).hasSize(2 * 25);
  }

  @Test
  void innerHitsThatWaitForOthersAreCharged() {
    create("cases", "'text':{'type':'text'},'case':{'type':'keyword'}");
    String source = "{'case':'x','text':'" + "transcript ".repeat(280_000) + "'}";
    for (int i = 0; i < 10; i++) {
      assertThat(send("PUT", "/cases/_doc/" + i + "?timeout=60s", source).status()).isEqualTo(201);
    }
    String search =
        "{'collapse':{'field':'case','inner_hits':[" + each(4, "{'name':'i%d','size':10}") + "]}}";
    for (int round = 0; round < 5; round++) {
      var calls =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> send("POST", "/cases/_search?timeout=10s", search),
                          Thread::startVirtualThread))
              .limit(12)
              .toList();
      calls.forEach(call -> assertThat(call.join().status()).isIn(200, 400, 429, 503));
    }
    assertThat(http.get("/cases/_count?timeout=60s").json().path("count").asInt()).isEqualTo(10);
  }

  @Test
  void aPageOfManyIndicesIsNotChargedForTheHitsThatItDoesNotShow() {
    String source = "{'text':'" + "transcript ".repeat(280_000) + "'}";
    for (int i = 0; i < 12; i++) {
      create("year-" + i, "'text':{'type':'text'}");
      assertThat(send("PUT", "/year-" + i + "/_doc/1?timeout=60s", source).status()).isEqualTo(201);
    }

    assertThat(http.get("/year-*/_search?size=1&timeout=60s").status()).isEqualTo(200);
  }

  @Test
  void theHitsOfManyIndicesAreNotAllHeldAtOnce() {
    String put = "{'index':{}}\n{'text':'" + "-".repeat(3_000_000) + "'}\n";
    for (int i = 0; i < 40; i++) {
      create("year-" + i, "'text':{'type':'text','index':false}");
      for (int id = 0; id < 5; id++) {
        assertThat(send("POST", "/year-" + i + "/_bulk?timeout=60s", put).status()).isEqualTo(200);
      }
    }

    assertThat(http.get("/year-*/_search?size=5&timeout=20s").status()).isIn(200, 429, 503);
    assertThat(http.get("/year-*/_count?timeout=60s").json().path("count").asInt()).isEqualTo(200);
  }

  private static void assertTooLarge(Http.Reply reply) {
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("would pass this node's limit");
  }

  private void create(String index, String fields) {
    assertThat(
            send(
                    "PUT",
                    "/" + index + "?timeout=60s",
                    "{'mappings':{'properties':{" + fields + "}}}")
                .status())
        .isEqualTo(200);
  }

  private static String each(int count, String form) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(joining(","));
  }

  private Http.Reply send(String method, String path, String body) {
    return http.send(method, path, body.replace('\'', '"'));
  }
}
