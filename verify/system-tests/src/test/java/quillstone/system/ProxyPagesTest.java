package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Commands behind a proxy that tidies paths, and answers each at first with pages of its own. */
class ProxyPagesTest {
  private static final List<Integer> PAGES = List.of(503, 502, 504);
  private static final Map<String, String> ANSWERS =
      Map.of(
          "/archive", "{\"archive\":{}}",
          "/_mapping", "{\"archive\":{}}",
          "/archive/_takedowns/origin", "{\"cluster_uuid\":\"c\",\"restored_from\":[]}",
          "/archive/_takedowns",
              "{\"receipts\":[],\"next\":null,\"seal\":{\"cluster_uuid\":\"c\"}}",
          "/archive/_mget", "{\"docs\":[{\"found\":false}]}",
          "/archive/_search", "{\"hits\":{\"hits\":[]}}",
          "/archive/_takedown?id=a", "{\"_id\":\"a\",\"found\":true}");

  private final Map<String, String> answers = new ConcurrentHashMap<>(ANSWERS);
  private final Map<String, Integer> tries = new ConcurrentHashMap<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();

  ProxyPagesTest() throws IOException {
    server.createContext("/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void anExportOutlastsThem() {
    assertThat(quillstone("receipts", url).expectSuccess()).contains("cluster_uuid");
  }

  @Test
  void soDoesATakedown() {
    assertThat(quillstone("takedown", "a", url).expectSuccess()).contains("a is taken down");
  }

  @Test
  void theReceiptOfAnotherIdDoesNotCount() {
    answers.put("/archive/_takedown?id=/a", "{\"_id\":\"a\",\"found\":true}");

    assertThat(quillstone("takedown", "/a", url).output()).contains("no document has the id [/a]");
  }

  @Test
  void aTakedownOfAnIdWithASlashCanBeRepeated() {
    answers.put("/archive/_takedown?id=/b", "{\"_id\":\"/b\",\"found\":true}");

    assertThat(quillstone("takedown", "/b", url).output()).contains("/b is taken down");
  }

  @Test
  void aReceiptThatIsRefusedHoldsUpNoOtherId() {
    answers.put("/archive/_mget", "{\"docs\":[{\"found\":false},{\"found\":false}]}");

    assertThat(quillstone("takedown", "barred", "a", url).output())
        .contains("a is taken down", "[barred] was left", "404");
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().replace("//", "/");
      if (path.endsWith("/_takedown")) {
        path += "?" + exchange.getRequestURI().getQuery();
      }
      if (!answers.containsKey(path)) {
        exchange.sendResponseHeaders(404, 0);
        exchange.getResponseBody().write("<html>".getBytes(UTF_8));
        return;
      }
      int earlier = tries.merge(path, 1, Integer::sum) - 1;
      boolean page = earlier < PAGES.size();
      exchange.sendResponseHeaders(page ? PAGES.get(earlier) : 200, 0);
      exchange.getResponseBody().write((page ? "<html>" : answers.get(path)).getBytes(UTF_8));
    }
  }
}
