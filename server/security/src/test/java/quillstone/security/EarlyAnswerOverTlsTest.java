package quillstone.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.http.Access;
import quillstone.http.Authenticator;
import quillstone.http.HttpServer;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/** An early 200 over HTTP/1.0, which nginx speaks, must not pass for whole if its node stops. */
class EarlyAnswerOverTlsTest {
  private final SocketThreads threads = new SocketThreads("test", 1);
  private final HttpServer server;
  private final Socket socket;
  private final BufferedReader answer;
  private final List<String> head;

  EarlyAnswerOverTlsTest(@TempDir Path folder) throws IOException {
    var keyring = new Keyring(folder.resolve("credentials"));
    keyring.createIfAbsent();
    keyring.addNode("n1", "127.0.0.1");
    var secrets = NodeCredentials.read(keyring.nodeFolder("n1"), new NodeId("n1"));
    var settings =
        HttpServer.Settings.open(new Address("127.0.0.1", 0))
            .secured(secrets.https(), Authenticator.NONE);
    server = new HttpServer(settings, threads, new SimpleMeterRegistry());
    Route.Handler neverEnds =
        request -> request.sender().keepWaiting().thenCompose(_ -> new CompletableFuture<>());
    server.serve(List.of(Route.of("POST", "/_slow", Access.WRITE, neverEnds)));
    server.ready();
    var client =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(keyring.authorityCertificate().toFile())
                .build();
    socket =
        client
            .context()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write("POST /_slow HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
    answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    head = answer.lines().takeWhile(line -> !line.isEmpty()).toList();
  }

  @AfterEach
  void close() throws IOException {
    socket.close();
    server.close();
    threads.close();
  }

  @Test
  void aNodeThatStopsLeavesOutTheLastChunk() {
    assertThat(head.getFirst()).contains("200");

    server.close();

    assertThat(answer.lines().toList()).containsOnly("1", " ");
  }

  /** Over TLS, nginx 1.22 takes even a reset for the end of the body. */
  @Test
  void theAnswerSaysWhereItEnds() {
    assertThat(head).anyMatch(line -> line.matches("(?i)(content-length|transfer-encoding):.*"));
  }
}
