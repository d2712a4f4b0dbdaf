package quillstone.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.client.ClientOptions;

class ReadinessTest {
  @Test
  void itSearchesEveryIndexAndNeverMoreAtOnceThanASearchMayName() throws Exception {
    List<String> names = IntStream.range(0, 450).mapToObj(i -> "café+" + i).toList();
    var searched = new CopyOnWriteArrayList<List<String>>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          String body = "{'coverage':{'missing':''}}";
          if (path.equals("/_alias")) {
            body = names.stream().collect(joining("':{},'", "{'", "':{}}"));
          } else if (path.endsWith("/_search")) {
            searched.add(
                path.equals("/_search") ? names : List.of(path.split("/", -1)[1].split(",", -1)));
          }
          byte[] bytes = body.replace('\'', '"').getBytes(UTF_8);
          exchange.sendResponseHeaders(200, bytes.length);
          exchange.getResponseBody().write(bytes);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var node = new ClusterFile.Entry("n1", "r1", 0, List.of("coordinator"), url, "");
      var cluster = new ClusterFile(ClusterFile.FORMAT, "archive", 1, "", List.of(node));

      new Readiness(Map.of(), ClientOptions.of(cluster.coordinators()), Duration.ofMinutes(1))
          .await(cluster);
    } finally {
      server.stop(0);
    }

    assertThat(searched).allMatch(each -> each.size() <= 200);
    assertThat(searched.stream().flatMap(List::stream)).containsAll(names);
  }
}
