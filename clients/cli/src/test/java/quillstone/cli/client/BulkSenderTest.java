package quillstone.cli.client;

import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quillstone.client.Client;
import quillstone.client.ClientOptions;

class BulkSenderTest {
  @Test
  @Timeout(120)
  void aSilentCoordinatorEndsTheLoadWhenItsPatienceIsSpent() throws IOException {
    var frozen = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    frozen.createContext("/", _ -> {});
    frozen.start();
    var address = URI.create("http://127.0.0.1:" + frozen.getAddress().getPort());
    try (var client = new Client(ClientOptions.of(List.of(address)))) {
      var sender = new BulkSender(client, new Tally("loaded"), Duration.ofMillis(300));
      sender.put("a", null, "{}", "line 1", (_, _) -> {});

      assertThatIOException().isThrownBy(sender::close).withMessageContaining("run this again");
    } finally {
      frozen.stop(0);
    }
  }
}
