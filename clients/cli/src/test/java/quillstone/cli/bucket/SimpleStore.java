package quillstone.cli.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** One bucket in memory, with no uploads in parts, that heeds only the conditions it is told to. */
final class SimpleStore implements AutoCloseable {
  static final String BUCKET = "offsite";

  private static final String WRITER = "x-amz-meta-quillstone-writer";

  private record Stored(byte[] content, String tag, String writer, Instant modified) {}

  /** Hears the method and key of each request, before it takes effect. It may hold that up. */
  volatile Consumer<String> onRequest = _ -> {};

  /** A request that matches this gets 403. */
  volatile String denied = "";

  private final Set<String> heeded;
  private final TreeMap<String, Stored> objects = new TreeMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");

  SimpleStore(String... heeded) throws IOException {
    this.heeded = Set.of(heeded);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.setExecutor(threads);
    server.start();
  }

  ObjectStore client() throws IOException {
    return ObjectStore.open(
        URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
        "us-east-1",
        StaticCredentialsProvider.create(AwsBasicCredentials.create("clerk", "secret")),
        new Location.InBucket(BUCKET, ""));
  }

  synchronized @Nullable String textOf(String key) {
    Stored stored = objects.get(key);
    return stored == null ? null : new String(stored.content, UTF_8);
  }

  synchronized List<String> keys() {
    return List.copyOf(objects.keySet());
  }

  synchronized void age(Duration by) {
    now = now.plus(by);
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String key = exchange.getRequestURI().getPath().replaceFirst("/" + BUCKET + "/?", "");
      String request = exchange.getRequestMethod() + " " + key;
      onRequest.accept(request);
      if (request.matches(denied)) {
        exchange.sendResponseHeaders(403, -1);
      } else {
        apply(exchange, key, body);
      }
    }
  }

  private synchronized void apply(HttpExchange exchange, String key, byte[] body)
      throws IOException {
    Stored stored = objects.get(key);
    if (key.isEmpty()) {
      reply(exchange, listing(exchange.getRequestURI().getQuery()).getBytes(UTF_8));
    } else if (exchange.getRequestMethod().equals("PUT")) {
      exchange.sendResponseHeaders(put(exchange, key, body), -1);
    } else if (exchange.getRequestMethod().equals("DELETE")) {
      objects.remove(key);
      exchange.sendResponseHeaders(204, -1);
    } else if (stored == null) {
      exchange.sendResponseHeaders(404, -1);
    } else {
      exchange.getResponseHeaders().add("ETag", stored.tag);
      exchange.getResponseHeaders().add(WRITER, stored.writer);
      reply(exchange, stored.content);
    }
  }

  private int put(HttpExchange exchange, String key, byte[] body) {
    Headers headers = exchange.getRequestHeaders();
    Stored stored = objects.get(key);
    String wanted = heeded.contains("If-Match") ? headers.getFirst("If-Match") : null;
    if (wanted != null && (stored == null || !stored.tag.equals(wanted))) {
      return stored == null ? 404 : 412;
    }
    if (heeded.contains("If-None-Match")
        && headers.containsKey("If-None-Match")
        && stored != null) {
      return 412;
    }
    byte[] md5 = Base64.getDecoder().decode(headers.getFirst("Content-MD5"));
    String tag = '"' + HexFormat.of().formatHex(md5) + '"';
    objects.put(key, new Stored(body, tag, headers.getFirst(WRITER), now));
    exchange.getResponseHeaders().add("ETag", tag);
    return 200;
  }

  private String listing(@Nullable String query) {
    String prefix =
        Stream.of(String.valueOf(query).split("&", -1))
            .filter(each -> each.startsWith("prefix="))
            .map(each -> each.substring("prefix=".length()))
            .findFirst()
            .orElse("");
    var xml = new StringBuilder("<ListBucketResult>");
    objects.forEach(
        (key, stored) -> {
          if (key.startsWith(prefix)) {
            xml.append(
                "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>"
                    .formatted(key, stored.content.length, stored.modified));
          }
        });
    return xml.append("</ListBucketResult>").toString();
  }

  private static void reply(HttpExchange exchange, byte[] body) throws IOException {
    boolean bare = exchange.getRequestMethod().equals("HEAD") || body.length == 0;
    exchange.sendResponseHeaders(200, bare ? -1 : body.length);
    if (!bare) {
      exchange.getResponseBody().write(body);
    }
  }
}
