package quillstone.security;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import quillstone.http.Access;
import quillstone.http.Authenticator;
import quillstone.http.HttpServer;
import quillstone.http.Route;
import quillstone.model.cluster.NodeId;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/** An HTTPS server on one event loop, whose only route is {@code POST /_write}. */
final class ServedOverTls implements AutoCloseable {
  final SocketThreads threads;
  final HttpServer server;
  private final SSLSocketFactory clients;
  private final List<Socket> sockets = new ArrayList<>();

  ServedOverTls(Path folder, boolean epoll, Route.Handler handler) throws IOException {
    var keyring = new Keyring(folder.resolve("credentials"));
    keyring.createIfAbsent();
    keyring.addNode("n1", "127.0.0.1");
    var secrets = NodeCredentials.read(keyring.nodeFolder("n1"), new NodeId("n1"));
    var settings =
        HttpServer.Settings.open(new Address("127.0.0.1", 0))
            .secured(secrets.https(), Authenticator.NONE);
    threads = new SocketThreads("test", 1, epoll);
    server = new HttpServer(settings, threads, new SimpleMeterRegistry());
    server.serve(List.of(Route.of("POST", "/_write", Access.WRITE, handler)));
    server.ready();
    var client =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(keyring.authorityCertificate().toFile())
                .build();
    clients = client.context().getSocketFactory();
  }

  Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    sockets.add(socket);
    return socket;
  }

  /** Closing what it returns leaves the socket open. */
  SSLSocket secure(Socket socket, String version) throws IOException {
    var secured = (SSLSocket) clients.createSocket(socket, "127.0.0.1", server.port(), false);
    secured.setEnabledProtocols(new String[] {version});
    return secured;
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    threads.close();
  }
}
