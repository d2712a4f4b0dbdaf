package quillstone.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.client.Client;
import quillstone.client.ClientOptions;

@Timeout(120)
class BulkSenderTest {
  /** What becomes of the coordinator that gets the first bulk. */
  enum Fault {
    DIES,
    FREEZES,
    DIES_BEHIND_A_PROXY,
    LOSES_THE_CONNECTION
  }

  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicReference<HttpServer> struck = new AtomicReference<>();
  private final List<String> stored = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aSilentCoordinatorEndsTheLoadWhenItsPatienceIsSpent() throws IOException {
    try (Client client = clientOf(1, Fault.FREEZES)) {
      var sender = new BulkSender(client, new Tally("loaded"), Duration.ofMillis(300));
      sender.put("a", null, "{}", "line 1", (_, _) -> {});

      assertThatIOException().isThrownBy(sender::close).withMessageContaining("run this again");
    }
  }

  @ParameterizedTest
  @EnumSource
  void theLoadGoesOnThroughAnotherCoordinator(Fault fault) throws IOException {
    try (Client client = clientOf(2, fault);
        BulkSender sender = senderOf(client, fault)) {
      for (String id : List.of("a", "b", "a", "c", "d", "e")) {
        put(sender, id, "{}");
      }
    }

    assertThat(stored).hasSize(6);
  }

  @ParameterizedTest
  @EnumSource
  void anIdIsRewrittenOnlyIfItsUnansweredBulkCanNoLongerLand(Fault fault) throws IOException {
    try (Client client = clientOf(2, fault)) {
      BulkSender sender = senderOf(client, fault);
      put(sender, "a", "{\"draft\":1}");

      if (fault == Fault.DIES) {
        put(sender, "a", "{\"draft\":2}");
        assertThat(stored).containsExactly("{\"draft\":1}", "{\"draft\":2}");
      } else {
        assertThatIOException()
            .isThrownBy(() -> put(sender, "a", "{\"draft\":2}"))
            .withMessageContaining("could yet undo this one");
        assertThat(stored).containsExactly("{\"draft\":1}");
      }
    }
  }

  private static BulkSender senderOf(Client client, Fault fault) {
    Duration silence = fault == Fault.FREEZES ? Duration.ofSeconds(3) : Patience.LIMIT;
    return new BulkSender(client, new Tally("loaded"), silence);
  }

  private static void put(BulkSender sender, String id, String source) throws IOException {
    sender.put(id, null, source, "a line", (_, _) -> {});
    sender.await(id);
  }

  private Client clientOf(int coordinators, Fault fault) throws IOException {
    var urls = new ArrayList<URI>();
    for (int i = 0; i < coordinators; i++) {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", exchange -> serve(server, exchange, fault));
      server.start();
      servers.add(server);
      urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    }
    return new Client(ClientOptions.of(urls));
  }

  private void serve(HttpServer server, HttpExchange exchange, Fault fault) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    boolean first = struck.compareAndSet(null, server);
    if (!server.equals(struck.get()) || (fault == Fault.LOSES_THE_CONNECTION && !first)) {
      body.lines().skip(1).forEach(stored::add);
      reply(exchange, 200, "{\"items\":[{\"index\":{\"status\":201}}]}");
    } else if (fault == Fault.DIES && first) {
      Thread.startVirtualThread(() -> server.stop(0));
    } else if (fault == Fault.DIES_BEHIND_A_PROXY) {
      reply(exchange, 502, "Bad Gateway");
    } else if (fault == Fault.LOSES_THE_CONNECTION) {
      exchange.close();
    }
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
