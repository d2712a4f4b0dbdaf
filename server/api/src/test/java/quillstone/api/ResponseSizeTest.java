package quillstone.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import quillstone.api.RawClient.Reply;
import quillstone.http.HttpServer.Settings;

class ResponseSizeTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int VALUES = 10_000;

  @AutoClose private final Served served;

  ResponseSizeTest() throws IOException {
    served =
        Served.ready(
            s -> new Settings(s.address(), null, s.authenticator(), 9, LIMIT_BYTES, s.stall()));
    String values = IntStream.range(0, VALUES).mapToObj("'v%d'"::formatted).collect(joining(","));
    served.client.call("PUT /archive/_doc/many", "{'kind':[" + values + "]}");
    served.client.call("PUT /archive/_doc/one", "{'kind':'v77'}");
  }

  @Test
  void aResponsePastTheLimitIsRefusedAndOneWithinItIsNot() throws IOException {
    Reply refused = served.client.call("POST /_msearch", searchShowing(VALUES).repeat(4));

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.reason()).contains("would pass this node's limit of 1048576 bytes");
    Reply answered = served.client.call("POST /_msearch", searchShowing(VALUES));
    assertThat(answered.at("/responses/0/aggregations/k/buckets")).hasSize(VALUES);
  }

  @Test
  void bucketsThatAreNotShownCountTowardsNoLimitOfAnMsearch() throws IOException {
    Reply reply = served.client.call("POST /_msearch", searchShowing(1).repeat(128));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.at("/responses"))
        .hasSize(128)
        .allSatisfy(
            item -> {
              assertThat(item.at("/aggregations/k/buckets"))
                  .hasToString("[{\"key\":\"v77\",\"doc_count\":2}]");
              assertThat(item.at("/aggregations/k/sum_other_doc_count").asInt())
                  .isEqualTo(VALUES - 1);
            });
  }

  private static String searchShowing(int buckets) {
    return "{}\n{'timeout':'1m','size':0,'aggs':{'k':{'terms':{'field':'kind','size':%d}}}}\n"
        .formatted(buckets);
  }

  @Test
  void anAnswerThatIndentingTakesPastTheLimitIsRefused() throws IOException {
    String nested = "{'a':".repeat(90) + "1" + "}".repeat(90);
    served.client.call("PUT /archive/_doc/deep", "{'notes':[" + (nested + ",").repeat(200) + "1]}");

    assertThat(served.client.call("GET /archive/_doc/deep").status()).isEqualTo(200);
    assertThat(served.client.call("GET /archive/_doc/deep?pretty&timeout=1m").reason())
        .contains("would pass this node's limit");
  }

  @Test
  void anItemOfAnMsearchThatFailsForAnyCauseFailsAlone() throws IOException {
    String unforeseen = "{}\n{'size':%d}\n".formatted(MemoryArchive.UNFORESEEN_SIZE);

    Reply reply = served.client.call("POST /_msearch", searchShowing(VALUES) + unforeseen);

    assertThat(reply.at("/responses").findValuesAsText("status")).containsExactly("200", "500");
  }
}
