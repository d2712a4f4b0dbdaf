package quillstone.system.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quillstone.system.harness.Http;

/** A request whose answer may be too large to keep. Apostrophes in its body stand for quotes. */
final class SweptRequest {
  /** Its status is 0 if the connection broke. */
  record Outcome(int status, String beginning, long bytes, Duration took) {
    /** An {@code _msearch} is judged by its first search. */
    boolean isPastALimit() {
      return status == 400 || status == 413 || beginning.contains("\"status\":400");
    }

    @Override
    public String toString() {
      return "%d, %d bytes in %d ms: %s".formatted(status, bytes, took.toMillis(), beginning);
    }
  }

  private static final int KEPT_BYTES = 500;
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String method;
  private final String path;
  private final byte[] body;

  SweptRequest(String method, String path, String body) {
    this.method = method;
    this.path = path;
    this.body = body.replace('\'', '"').getBytes(UTF_8);
  }

  static String each(int count, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(joining(","));
  }

  boolean isSearch() {
    return path.endsWith("search");
  }

  boolean isChange() {
    return method.equals("PUT");
  }

  /** Only a search is given the timeout. Others have their defaults. */
  Outcome send(Http node, Duration timeout) {
    String parameters = isSearch() ? "?timeout=" + timeout.toMillis() + "ms" : "";
    var request =
        HttpRequest.newBuilder(URI.create(node.url() + path + parameters))
            .method(method, BodyPublishers.ofByteArray(body))
            .build();
    long startNanos = System.nanoTime();
    try {
      var response = CLIENT.send(request, BodyHandlers.ofInputStream());
      try (InputStream answer = response.body()) {
        byte[] beginning = answer.readNBytes(KEPT_BYTES);
        long bytes = beginning.length + answer.transferTo(OutputStream.nullOutputStream());
        String text = new String(beginning, UTF_8).strip();
        return new Outcome(response.statusCode(), text, bytes, since(startNanos));
      }
    } catch (IOException e) {
      return new Outcome(0, e.toString(), 0, since(startNanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Outcome(0, e.toString(), 0, since(startNanos));
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
