package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.cli.client.Patience;
import quillstone.system.harness.MappingAnswer;
import quillstone.system.harness.Program;

/** What a command does when one of its bulks is too large for a proxy, or hangs. */
class BulksOfCommandsTest {
  private static final int BODY_LIMIT = 2_000;

  private final AtomicBoolean hangsOnce = new AtomicBoolean();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  @TempDir Path folder;

  BulksOfCommandsTest() throws IOException {
    server.createContext("/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aLoadSplitsABulkAndNamesTheLineThatIsTooLong() throws IOException {
    Path file = file("{\"id\":\"long\",\"body\":\"" + "x".repeat(BODY_LIMIT) + "\"}\n", "id");
    server.createContext("/archive", MappingAnswer.withTextField("reason"));
    server.createContext("/archive/_bulk", this::answer);

    assertThat(run("load", file).output()).contains("line 1: ", "413", "200 loaded, 1 failed");
  }

  @Test
  void aLoadSaysWhatToDoWhenABulkGetsNoAnswer() throws IOException {
    server.createContext("/archive", MappingAnswer.withTextField("reason"));
    server.createContext("/archive/_bulk", HttpExchange::close);
    // A repeated id starts a new bulk, so the failure is met in the middle of the file.
    Path file = Files.writeString(folder.resolve("same.ndjson"), "{\"id\": \"f1\"}\n".repeat(3));

    var result = run("load", file);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("0 loaded", "a bulk got no answer, so run this again");
  }

  @Test
  void aTakedownSplitsABulk() throws IOException {
    assertThat(run("takedown", "--include-absent", "--file", file("", "_id")).expectSuccess())
        .contains("200 taken down");
  }

  @Test
  void aTakedownIsTriedAgainAfterABulkHasHungForLong() throws IOException {
    hangsOnce.set(true);
    Path file = Files.writeString(folder.resolve("ids"), "filing-7\n");

    assertThat(run("takedown", "--include-absent", "--file", file).expectSuccess())
        .contains("1 taken down");
  }

  @Test
  void aTakedownDoesNotWaitForMinutesAtAFrozenNode() throws IOException {
    var frozen = new AtomicBoolean(true);
    server.createContext(
        "/archive/_bulk",
        exchange -> {
          if (!frozen.getAndSet(false)) {
            answer(exchange);
          }
        });
    Path file = Files.writeString(folder.resolve("ids"), "filing-7\n");
    long startNanos = System.nanoTime();

    assertThat(run("takedown", "--include-absent", "--file", file).expectSuccess())
        .contains("1 taken down");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofMinutes(3));
  }

  private Path file(String first, String idField) throws IOException {
    String line = "{\"" + idField + "\":\"d%d\",\"reason\":\"" + "x".repeat(300) + "\"}\n";
    return Files.writeString(
        folder.resolve("lines.ndjson"),
        first + IntStream.range(0, 200).mapToObj(line::formatted).collect(joining()));
  }

  private Program.Result run(Object... command) {
    String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
    return quillstone(Stream.concat(Stream.of(command), Stream.of(url)).toArray());
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String sent = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (!sent.isEmpty() && hangsOnce.getAndSet(false)) {
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, Patience.LIMIT.toSeconds() + 1, TimeUnit.SECONDS)
            .join();
        return;
      }
      String items =
          sent.lines()
              .filter(line -> line.startsWith("{\"index\"") || line.startsWith("{\"takedown\""))
              .map(
                  line ->
                      line.substring(0, line.indexOf(':')) + ":{\"status\":200,\"was_live\":true}}")
              .collect(joining(",", "{\"items\":[", "]}"));
      boolean fits = sent.length() <= BODY_LIMIT;
      byte[] body = (fits ? items : "<html>Too large</html>").getBytes(UTF_8);
      exchange.sendResponseHeaders(fits ? 200 : 413, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
