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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.cli.cluster.ClusterFile;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.system.harness.Http;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** A backup's bundles may be larger than the bodies that a proxy takes. */
class RestoreBehindAProxyTest {
  private static final int LONG_BYTES = 5_000;

  @TempDir Path folder;

  @Test
  void aBundleGoesInPiecesAndCountsOnlyOnceAllAreWritten() throws IOException {
    List<String> ids = IntStream.range(0, 200).mapToObj(i -> "d" + i).toList();
    try (var cluster = new RunningCluster(folder.resolve("from"), 3, 1)) {
      Path documents =
          Files.write(
              folder.resolve("documents.ndjson"),
              ids.stream().map(RestoreBehindAProxyTest::source).toList());
      quillstone("load", "--dir", cluster.folder(), documents).expectSuccess();
      Path gone = Files.write(folder.resolve("gone"), ids.subList(100, 200));
      quillstone("takedown", "--dir", cluster.folder(), "--file", gone).expectSuccess();
      quillstone("backup", "--dir", cluster.folder(), folder.resolve("backup")).expectSuccess();
    }

    try (var cluster = new RunningCluster(folder.resolve("to"), 3, 2, "--restoring");
        var client = new Client(ClusterFile.clientOptions(cluster.folder()))) {
      Http api = cluster.http("n1");

      Program.Result stopped = restoreThroughProxy(client, LONG_BYTES);

      assertThat(stopped.exitCode()).isEqualTo(1);
      assertThat(stopped.output()).contains("[d77]", "proxy", "413");
      assertThat(api.send("DELETE", "/_cluster/restoring", "").text()).contains("not finished");

      assertThat(restoreThroughProxy(client, LONG_BYTES + 200).expectSuccess())
          .contains("200 restored");
      assertThat(api.match("opinion", "20s").ids())
          .containsExactlyInAnyOrderElementsOf(ids.subList(0, 100));
      assertThat(api.put("d199", "again").status()).isEqualTo(410);
    }
  }

  private static String source(String id) {
    String scan = "x".repeat(id.equals("d77") ? LONG_BYTES : 100);
    return "{\"id\":\"%s\",\"body\":\"opinion\",\"scan\":\"%s\"}".formatted(id, scan);
  }

  private Program.Result restoreThroughProxy(Client client, int limitBytes) throws IOException {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", exchange -> relay(exchange, client, limitBytes));
    proxy.start();
    try {
      String url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
      return quillstone(
          "restore", url, folder.resolve("backup"), "--no-takedowns-since-backup", "--resume");
    } finally {
      proxy.stop(0);
    }
  }

  private static void relay(HttpExchange exchange, Client client, int limitBytes)
      throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > limitBytes) {
        exchange.sendResponseHeaders(413, 0);
        exchange.getResponseBody().write("<html>Too large</html>".getBytes(UTF_8));
        return;
      }
      String target = exchange.getRequestURI().toString();
      Response answer =
          client.send(Request.write(exchange.getRequestMethod(), target, body)).join();
      exchange.sendResponseHeaders(answer.status(), 0);
      exchange.getResponseBody().write(answer.body());
    }
  }
}
