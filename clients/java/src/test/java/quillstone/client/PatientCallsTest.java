package quillstone.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PatientCallsTest {
  private final MockTicker time = Ticker.newMockTicker();
  private final EmbeddedChannel timers = EmbeddedChannel.builder().ticker(time).build();
  private final List<Node> nodes = List.of(new Node(), new Node());
  private final Router router = new Router(2, true, new SplittableRandom(1));
  private final PatientCalls patient = new PatientCalls();

  @Test
  void aBulkWaitsWhileThoseBeforeItAreStored() {
    var bulks = Stream.generate(() -> bulkTo(0)).limit(20).toList();

    while (!nodes.getFirst().out.isEmpty()) {
      pass(20);
      answer(nodes.getFirst().out.removeFirst());
    }

    assertThat(bulks).allSatisfy(bulk -> assertThat(bulk).isCompleted());
  }

  @Test
  void itFailsOnceItsCoordinatorHasBeenSilentForTheTimeout() {
    var _ = List.of(bulkTo(0), bulkTo(1));
    var behind = bulkTo(0);
    pass(20);
    answer(nodes.getFirst().out.removeFirst());
    nodes.getLast().out.getFirst().moved();
    pass(29);
    answer(nodes.getLast().out.removeFirst());
    assertThat(behind).isNotDone();

    pass(1);

    assertThat(behind).isCompletedExceptionally();
  }

  @Test
  void laterBulksDoNotKeepOneOnADeadConnection() {
    var lost = bulkTo(0);

    for (int second = 0; second < 40; second++) {
      var _ = bulkTo(0);
      answer(nodes.getFirst().out.removeLast());
      pass(1);
    }

    assertThat(lost).isCompletedExceptionally();
  }

  @Test
  void aBulkThatIsStillQueuedComesAgainWithTheTimeThatItHasWaited() {
    byte[] queued =
        "{\"error\":{\"type\":\"still_queued_exception\"},\"status\":429}".getBytes(UTF_8);
    List<Exchange> out = nodes.getFirst().out;
    var bulk = bulkTo(0);

    for (int tries = 1; tries <= 10; tries++) {
      pass(15);
      out.removeFirst().answered(new Response(429, queued));
      assertThat(out)
          .extracting(Exchange::elapsedNanos)
          .containsExactly(SECONDS.toNanos(15L * tries));
    }
    pass(29);
    assertThat(bulk).isNotDone();
    pass(1);

    assertThat(bulk).isCompletedExceptionally();
  }

  private CompletableFuture<Response> bulkTo(int node) {
    var result = new CompletableFuture<Response>();
    var bulk = Request.write("POST", "/_bulk", new byte[0]);
    var call =
        new Call(bulk, Call.allBut(node, 2), result, router, null, nodes, timers.eventLoop());
    call.timeOnlySilence(patient);
    call.start();
    return result;
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      time.advance(1, SECONDS);
      timers.runPendingTasks();
    }
  }

  private static void answer(Exchange exchange) {
    exchange.answered(new Response(200, new byte[0]));
  }

  private static final class Node implements Transport {
    final List<Exchange> out = new ArrayList<>();

    @Override
    public URI address() {
      return URI.create("http://127.0.0.1");
    }

    @Override
    public void send(Exchange exchange) {
      out.add(exchange);
    }

    @Override
    public void abandon(Exchange exchange, String reason) {
      out.remove(exchange);
      exchange.failed(reason, true);
    }

    @Override
    public boolean withdraw(Exchange exchange) {
      return false;
    }
  }
}
