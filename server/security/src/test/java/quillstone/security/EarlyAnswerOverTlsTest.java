package quillstone.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.http.Route;

/** An early 200 over HTTP/1.0, which nginx speaks, must not pass for whole if its node stops. */
class EarlyAnswerOverTlsTest {
  private final ServedOverTls served;
  private final BufferedReader answer;
  private final List<String> head;

  EarlyAnswerOverTlsTest(@TempDir Path folder) throws IOException {
    Route.Handler neverEnds =
        request -> request.sender().keepWaiting().thenCompose(_ -> new CompletableFuture<>());
    served = new ServedOverTls(folder, Epoll.isAvailable(), neverEnds);
    Socket socket = served.secure(served.connect(), "TLSv1.3");
    socket.getOutputStream().write("POST /_write HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
    answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    head = answer.lines().takeWhile(line -> !line.isEmpty()).toList();
  }

  @AfterEach
  void close() throws IOException {
    served.close();
  }

  @Test
  void aNodeThatStopsLeavesOutTheLastChunk() {
    assertThat(head.getFirst()).contains("200");

    served.server.close();

    assertThat(answer.lines().toList()).containsOnly("1", " ");
  }

  /** Over TLS, nginx 1.22 takes even a reset for the end of the body. */
  @Test
  void theAnswerSaysWhereItEnds() {
    assertThat(head).anyMatch(line -> line.matches("(?i)(content-length|transfer-encoding):.*"));
  }
}
