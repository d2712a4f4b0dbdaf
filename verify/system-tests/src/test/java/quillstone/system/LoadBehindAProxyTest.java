package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.MappingAnswer;

/** A proxy has a limit of its own for bodies, and its refusal is not JSON. */
class LoadBehindAProxyTest {
  private static final int LIMIT_BYTES = 10 << 20;

  @Test
  void aLineThatTheProxyRefusesIsNamedAndSkipped(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("long.ndjson");
    Files.writeString(
        file,
        "{\"id\":\"long\",\"x\":\""
            + "x".repeat(LIMIT_BYTES)
            + "\"}\n{\"id\":\"short\",\"x\":\"a\"}\n");
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", MappingAnswer.withTextField("x"));
    proxy.createContext("/archive/_bulk", LoadBehindAProxyTest::answer);
    proxy.start();
    try {
      var result =
          quillstone("load", "--url", "http://127.0.0.1:" + proxy.getAddress().getPort(), file);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.output()).contains("line 1: ", "413", "1 loaded, 1 failed");
    } finally {
      proxy.stop(0);
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean fits = exchange.getRequestBody().readAllBytes().length <= LIMIT_BYTES;
      byte[] body =
          (fits ? "{\"items\":[{\"index\":{\"status\":201}}]}" : "<html>Too large</html>")
              .getBytes(UTF_8);
      exchange.sendResponseHeaders(fits ? 200 : 413, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
