package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import quillstone.http.Access;
import quillstone.http.Lane;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Finding;

/** What a request holds before it has an answer. */
class HeldMemoryTest {
  @AutoClose private final Served served = Served.ready();

  HeldMemoryTest() throws IOException {}

  @Test
  void aReadThatSaysNothingOfItsMemoryIsChargedAsAReportAndShutsOutNoOther() throws IOException {
    int fitting = 6;
    var answer = new CompletableFuture<Response>();
    served.server.weighReportsBy(() -> HeapShare.REPORTS.bytes() / fitting);
    served.server.serve(
        List.of(
            Route.of("GET", "/_slow", Access.READ, _ -> answer),
            Route.of("GET", "/_quick", Access.READ, Route.Handler.now(_ -> Response.text("")))));
    var clients = new ArrayList<RawClient>();
    for (int i = 0; i < fitting; i++) {
      clients.add(served.connect());
      clients.getLast().send("GET /_slow", new byte[0]);
    }
    Served.awaitUntil(() -> served.running() == fitting);

    served.client.send("GET /_slow", new byte[0]);
    Served.awaitUntil(() -> served.client.hasInput());
    assertThat(served.client.read().status()).isEqualTo(429);
    assertThat(served.client.call("GET /_quick").status()).isEqualTo(200);
    assertThat(served.client.call("GET /archive/_doc/1").status()).isEqualTo(404);

    answer.complete(Response.acknowledged());
    for (RawClient client : clients) {
      assertThat(client.read().status()).isEqualTo(200);
      client.close();
    }
    assertThat(served.client.call("GET /_slow").status()).isEqualTo(200);
  }

  @Test
  void aLongBodysTreeIsCountedUntilItsAnswer() throws IOException {
    var answer = new CompletableFuture<Response>();
    served.server.serve(List.of(Route.of("POST", "/_slow", Access.READ, _ -> answer)));
    long before = HeapAccount.OF_PROCESS.lentTo(HeapShare.TREES);

    served.client.send("POST /_slow", ("[" + "{},".repeat(10_000) + "{}]").getBytes(UTF_8));
    Served.awaitUntil(() -> HeapAccount.OF_PROCESS.lentTo(HeapShare.TREES) > before + 800_000);
    answer.complete(Response.acknowledged());

    assertThat(served.client.read().status()).isEqualTo(200);
    assertThat(HeapAccount.OF_PROCESS.lentTo(HeapShare.TREES)).isLessThanOrEqualTo(before);
  }

  @Test
  void smallSearchesThatWaitAreBoundedByTheirTreesAndShutOutNoPlainOne() throws IOException {
    var answer = new CompletableFuture<Response>();
    var begun = new AtomicInteger();
    Route.Handler waiting =
        _ -> {
          begun.incrementAndGet();
          return answer;
        };
    served.server.serve(
        List.of(Route.of("POST", "/_slow", Access.READ, waiting).in(Lane.SEARCHES)));
    byte[] body = ("[" + "1,".repeat(8_000) + "1]").getBytes(UTF_8);
    long most = HeapShare.TREES.bytes() / (80 * 8_000) + 1;
    var clients = new ArrayList<RawClient>();
    do {
      RawClient client = served.connect();
      clients.add(client);
      client.send("POST /_slow", body);
      Served.awaitUntil(() -> begun.get() == clients.size() || client.hasInput());
    } while (begun.get() == clients.size() && clients.size() <= most);

    assertThat((long) begun.get()).isBetween(most / 2, most);
    assertThat(clients.getLast().read().status()).isEqualTo(429);
    assertThat(served.client.call("GET /archive/_search").status()).isEqualTo(200);

    answer.complete(Response.acknowledged());
    assertThat(served.client.call("POST /_slow", body).status()).isEqualTo(200);
    for (RawClient client : clients) {
      client.close();
    }
  }

  @Test
  void aFindingIsChargedWhileItWaitsToBecomeAResult() throws IOException {
    int keyBytes = 8 << 20;
    var counts = new FacetCounts(false, new byte[keyBytes], new int[] {keyBytes}, new long[] {1});
    int tooMany = (int) (HeapShare.GATHERED_FINDINGS.bytes() / keyBytes) + 1;
    var ranked = new Finding.Ranked(List.of(), 1, true, Collections.nCopies(tooMany, counts));
    served.collection.forcedAnswer =
        completedFuture(new Answer.Found(ranked, new Coverage(8, ShardSet.range(0, 8))));

    RawClient.Reply reply = served.client.call("GET /archive/_count");

    assertThat(reply.status()).isEqualTo(429);
    assertThat(reply.reason()).contains("too many large results");
  }
}
