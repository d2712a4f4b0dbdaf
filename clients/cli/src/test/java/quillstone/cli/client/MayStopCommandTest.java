package quillstone.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MayStopCommandTest {
  @Test
  void aRequestThatGetsNoAnswerIsSentAgain() throws Exception {
    var asked = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (!exchange.getRequestMethod().equals("PUT") || asked.incrementAndGet() > 1) {
              exchange.sendResponseHeaders(200, 2);
              exchange.getResponseBody().write(new byte[] {'{', '}'});
            }
          }
        });
    server.start();
    try {
      var command = new MayStopCommand();
      command.node = "n1";
      command.connection.urls =
          List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));

      assertThat(command.call()).isZero();
      assertThat(asked).hasValue(2);
    } finally {
      server.stop(0);
    }
  }
}
