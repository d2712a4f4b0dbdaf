package quillstone.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.http.Response;
import quillstone.http.Sender;
import quillstone.transport.thread.SocketThreads;

/** A client may end TLS and keep its socket open, as Python's asyncio does. */
class HangUpOverTlsTest {
  private static final byte START_OF_A_HANDSHAKE = 0x16;

  @ParameterizedTest
  @CsvSource({
    "TLSv1.3, true, 0",
    "TLSv1.2, true, 0",
    "TLSv1.3, false, 0",
    "TLSv1.3, true, 500",
    "TLSv1.3, false, 500"
  })
  void aCloseOfTlsThatLiesUnreadIsAHangUp(
      String version, boolean epoll, int requestsBehind, @TempDir Path folder) throws IOException {
    var asked = new CompletableFuture<Sender>();
    var others = new ArrayList<Socket>();
    try (var served =
        new ServedOverTls(
            folder,
            epoll && Epoll.isAvailable(),
            request -> {
              asked.complete(request.sender());
              var answer = new CompletableFuture<Response>();
              request.sender().onHangUp(() -> answer.complete(Response.acknowledged()));
              return answer;
            })) {
      while (others.size() < 4 * SocketThreads.SOCKETS_PER_ROUND) {
        others.add(served.connect());
      }
      SSLSocket client = served.secure(served.connect(), version);
      client.getOutputStream().write("POST /_write HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      Sender sender = asked.join();
      assertThat(sender.stillWaits(0).join()).isTrue();

      var release = new CompletableFuture<Void>();
      var held = new CompletableFuture<Void>();
      served
          .threads
          .group()
          .execute(
              () -> {
                held.complete(null);
                release.join();
              });
      held.join();
      // The loop takes several rounds to get to the close.
      for (Socket other : others) {
        other.getOutputStream().write(START_OF_A_HANDSHAKE);
      }
      String behind = "GET / HTTP/1.1\r\n\r\n".repeat(requestsBehind);
      client.getOutputStream().write(behind.getBytes(US_ASCII));
      client.shutdownOutput();
      CompletableFuture<Boolean> waits = sender.stillWaits(0);
      release.complete(null);

      assertThat(waits.join()).isFalse();
      assertThat(sender.hasHungUp()).isTrue();
    }
  }
}
