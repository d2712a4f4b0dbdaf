package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import quillstone.api.document.Timeouts;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.HttpServer;
import quillstone.http.Response;
import quillstone.http.Route;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/** Ties the Java client to the words of a refusal, whose type is that of any overload. */
class DoubtedClientTest {
  @Test
  void aWriteGoesElsewhereIfANodeDoubtsItsClient() throws IOException {
    assertThat(statusOfPutAfter(Timeouts.abandoned())).isEqualTo(201);
  }

  @Test
  void itDoesNotAfterAnOverload() throws IOException {
    assertThat(statusOfPutAfter(ApiException.overloaded("too many writes"))).isEqualTo(429);
  }

  private static int statusOfPutAfter(ApiException refusal) throws IOException {
    var refused = new AtomicBoolean();
    Route.Handler handler =
        _ ->
            CompletableFuture.completedFuture(
                refused.getAndSet(true) ? Response.json(201, _ -> {}) : refusal.toResponse());
    var settings = HttpServer.Settings.open(new Address("127.0.0.1", 0));
    try (var threads = new SocketThreads("clients", 1);
        var one = new HttpServer(settings, threads, new SimpleMeterRegistry());
        var other = new HttpServer(settings, threads, new SimpleMeterRegistry())) {
      for (HttpServer server : List.of(one, other)) {
        server.serve(
            List.of(
                Route.of("PUT", "/archive/_doc/a", Access.WRITE, handler).takingAnyParameter()));
        server.ready();
      }
      try (var client = new Client(ClientOptions.of(List.of(uriOf(one), uriOf(other))))) {
        return client.put("a", "{}".getBytes(UTF_8)).join().status();
      }
    }
  }

  private static URI uriOf(HttpServer server) {
    return URI.create("http://127.0.0.1:" + server.port());
  }
}
