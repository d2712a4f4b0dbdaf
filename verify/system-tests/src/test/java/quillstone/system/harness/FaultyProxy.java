package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Stands between a browser and a node, and holds or replaces the answers that a test names. */
public final class FaultyProxy implements AutoCloseable {
  public static final Http.Reply BAD_GATEWAY = new Http.Reply(502, "<html>Bad Gateway</html>");

  /** Gives the answer to one request. The request is made only if it calls {@code forward}. */
  public interface Fault {
    Http.Reply answer(Supplier<Http.Reply> forward);
  }

  /** What stands behind it. The key is empty if the request has none. */
  public interface Node {
    Http.Reply send(String key, String method, String target, String body);
  }

  private final Node node;
  private final String prefix;
  private final HttpServer server;
  private final Map<String, Fault> faults = new ConcurrentHashMap<>();
  private final List<String> paths = new CopyOnWriteArrayList<>();

  public FaultyProxy(Http node) throws IOException {
    this(node, "");
  }

  /** Serves the node under a path such as {@code /search}, and nothing elsewhere. */
  public FaultyProxy(Http node, String prefix) throws IOException {
    this((_, method, target, body) -> node.send(method, target, body), prefix);
  }

  public FaultyProxy(Node node, String prefix) throws IOException {
    this.node = node;
    this.prefix = prefix;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(prefix + "/", this::relay);
    server.start();
  }

  public String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + prefix;
  }

  public void set(String path, Fault fault) {
    faults.put(path, fault);
  }

  public void edit(String path, UnaryOperator<String> text) {
    set(path, forward -> new Http.Reply(200, text.apply(forward.get().text())));
  }

  /** Holds the node's answers to this path until the returned future is completed. */
  public CompletableFuture<Boolean> hold(String path) {
    var release = new CompletableFuture<Boolean>();
    set(
        path,
        forward -> {
          Http.Reply reply = forward.get();
          release.join();
          return reply;
        });
    return release;
  }

  public void heal() {
    faults.clear();
  }

  public long requestsTo(String path) {
    return paths.stream().filter(path::equals).count();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void relay(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().substring(prefix.length());
      String target = exchange.getRequestURI().toString().substring(prefix.length());
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String key =
          Objects.toString(exchange.getRequestHeaders().getFirst("Authorization"), "")
              .replace("ApiKey ", "");
      paths.add(path);
      Http.Reply reply =
          faults
              .getOrDefault(path, Supplier::get)
              .answer(() -> node.send(key, exchange.getRequestMethod(), target, body));
      String type = path.endsWith(".js") ? "javascript" : path.endsWith(".css") ? "css" : "html";
      exchange.getResponseHeaders().add("Content-Type", "text/" + type + "; charset=UTF-8");
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.text().getBytes(UTF_8));
    }
  }
}
