package quillstone.checker.load;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import quillstone.checker.history.Event;

/**
 * One node's HTTP port. It uses bare connections because a full client may send a request twice,
 * and the history must hold every write that was sent. Thread-safe.
 */
public final class Endpoint {
  private static final int CONNECT_MILLIS = 2000;
  private static final int MAX_IN_FLIGHT = 400;
  private static final long SHUN_NANOS = Duration.ofMillis(200).toNanos();

  private final URI url;
  private final Deque<DefaultBHttpClientConnection> idle = new ConcurrentLinkedDeque<>();
  private final AtomicInteger inFlight = new AtomicInteger();
  private volatile long failedAtNanos = System.nanoTime() - SHUN_NANOS;

  /** A request. */
  public record Call(String method, String path, String body) {}

  /** A response, or {@link Event#NO_REPLY} or {@link Event#NOT_SENT} with no body. */
  public record Reply(int status, String body, boolean noStore) {}

  public Endpoint(String url) {
    this.url = URI.create(url);
  }

  public String url() {
    return url.toString();
  }

  /** False while the node has as many requests as it should be given, or has just failed one. */
  boolean hasRoom() {
    return inFlight.get() < MAX_IN_FLIGHT && System.nanoTime() - failedAtNanos >= SHUN_NANOS;
  }

  public Reply send(Call call, Duration patience) {
    inFlight.incrementAndGet();
    var connection = idle.pollFirst();
    try {
      if (connection == null) {
        connection = connect();
      }
      connection.setSocketTimeout(Timeout.of(patience));
      return exchange(connection, call);
    } catch (IOException | HttpException e) {
      failedAtNanos = System.nanoTime();
      int status = connection == null ? Event.NOT_SENT : Event.NO_REPLY;
      // The idle ones have most likely died with it.
      for (var dead = connection; dead != null; dead = idle.pollFirst()) {
        dead.close(CloseMode.IMMEDIATE);
      }
      return new Reply(status, "", /* noStore= */ false);
    } finally {
      inFlight.decrementAndGet();
    }
  }

  private DefaultBHttpClientConnection connect() throws IOException {
    var socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), CONNECT_MILLIS);
      var connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
      connection.bind(socket);
      return connection;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  private Reply exchange(DefaultBHttpClientConnection connection, Call call)
      throws IOException, HttpException {
    byte[] body = call.body().getBytes(StandardCharsets.UTF_8);
    var request = new BasicClassicHttpRequest(call.method(), call.path());
    request.addHeader("Host", url.getAuthority());
    request.addHeader("Content-Type", "application/json");
    request.addHeader("Content-Length", body.length);
    request.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
    connection.sendRequestHeader(request);
    connection.sendRequestEntity(request);
    connection.flush();
    ClassicHttpResponse response = connection.receiveResponseHeader();
    if (response == null) {
      throw new IOException("The connection was closed.");
    }
    connection.receiveResponseEntity(response);
    String text = EntityUtils.toString(response.getEntity(), StandardCharsets.UTF_8);
    if (response.containsHeader("Connection")
        && response.getFirstHeader("Connection").getValue().equalsIgnoreCase("close")) {
      connection.close(CloseMode.IMMEDIATE);
    } else {
      idle.addFirst(connection);
    }
    Header caching = response.getFirstHeader("Cache-Control");
    return new Reply(
        response.getCode(), text, caching != null && caching.getValue().contains("no-store"));
  }
}
