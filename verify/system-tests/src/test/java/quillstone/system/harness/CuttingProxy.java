package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;

/** Passes a command's requests on to a node, and stops the command at an exact step. */
public final class CuttingProxy implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final URI node;
  private final String afterMethod;
  private final String refused;
  private boolean armed;

  /** Once it has passed on a request of that method, it refuses each whose target has that text. */
  public CuttingProxy(URI node, String afterMethod, String refused) throws IOException {
    this.node = node;
    this.afterMethod = afterMethod;
    this.refused = refused;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::pass);
    server.start();
  }

  public String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void pass(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString();
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (armed && target.contains(refused)) {
      answer(exchange, 400, "{\"error\":{\"reason\":\"cut short\"}}".getBytes(UTF_8));
      return;
    }
    armed |= exchange.getRequestMethod().equals(afterMethod);
    var request =
        HttpRequest.newBuilder(node.resolve(target))
            .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body))
            .build();
    var response = client.sendAsync(request, BodyHandlers.ofByteArray()).join();
    answer(exchange, response.statusCode(), response.body());
  }

  private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
    client.close();
  }
}
