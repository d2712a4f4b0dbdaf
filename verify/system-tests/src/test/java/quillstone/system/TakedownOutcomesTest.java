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
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;

/** The command {@code takedown} tries every id, and says what became of each. */
class TakedownOutcomesTest {
  private static final int HANG_UP = 0;
  private static final int BAD_GATEWAY = 502;

  /** The statuses that each id gets in turn. A final 400 spares the test the command's patience. */
  private final Map<String, Queue<Integer>> statuses =
      Map.of(
          "a", new ArrayDeque<>(List.of(500, 200)),
          "b", new ArrayDeque<>(List.of(HANG_UP, 400)),
          "c", new ArrayDeque<>(List.of(503, 400)),
          "d", new ArrayDeque<>(List.of(200)),
          "e", new ArrayDeque<>(List.of(HANG_UP, BAD_GATEWAY, 200)),
          "f", new ArrayDeque<>(List.of(500, 400)));

  @Test
  void noArgumentStopsTheOthers() throws IOException {
    var result = takedown("a", "b", "c", "d", "e", "f");

    assertThat(result.output())
        .contains(
            "a is taken down.\n",
            "argument 2: [b] may or may not be taken down",
            "argument 3: [c] was left",
            "d is taken down. No document had that id.",
            "e is taken down.\n",
            "argument 6: [f] may or may not be taken down");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void noLineStopsTheOthers(@TempDir Path folder) throws IOException {
    var result = takedown("--file", Files.writeString(folder.resolve("ids"), "a\nb\nc\nd\ne\nf\n"));

    assertThat(result.output())
        .contains(
            "line 2: [b] may or may not be taken down",
            "line 3: [c] was left",
            "3 taken down, of which 1 had no document, 1 failed, 2 of unknown outcome");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private Program.Result takedown(Object... arguments) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    try {
      String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
      return quillstone(
          Stream.concat(Stream.of("takedown", "--include-absent", url), Stream.of(arguments))
              .toArray());
    } finally {
      server.stop(0);
    }
  }

  /** These ids each have a lane of their own, so a bulk has just one. */
  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String sent = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    boolean bulk = path.endsWith("/_bulk");
    String id =
        bulk
            ? new Http.Reply(200, sent).json().at("/takedown/_id").asText()
            : path.substring(path.lastIndexOf('/') + 1);
    int status = statuses.get(id).remove();
    if (status == BAD_GATEWAY) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write("<html>Bad Gateway</html>".getBytes(UTF_8));
    } else if (status != HANG_UP) {
      String result =
          "{\"status\":%d,%s}"
              .formatted(
                  status,
                  status == 200
                      ? "\"was_live\":false"
                      : "\"error\":{\"type\":\"t\",\"reason\":\"no\"}");
      exchange.sendResponseHeaders(bulk ? 200 : status, 0);
      exchange
          .getResponseBody()
          .write((bulk ? "{\"items\":[{\"takedown\":" + result + "}]}" : result).getBytes(UTF_8));
    }
    exchange.close();
  }
}
