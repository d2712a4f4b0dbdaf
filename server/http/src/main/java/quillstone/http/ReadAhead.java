package quillstone.http;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what one connection holds of requests beyond {@link Limits#PIPELINE_DEPTH}. It reads those
 * to empty its socket, since only that shows that later writes are new. Owned by the connection's
 * event loop.
 */
final class ReadAhead {
  /** What a request's objects take, beside its text. */
  private static final int REQUEST_BYTES = 2 << 10;

  private static final int HEADER_BYTES = 128;

  private final AtomicLong roomOfNode;
  private long heldBytes;

  ReadAhead(AtomicLong roomOfNode) {
    this.roomOfNode = roomOfNode;
  }

  boolean hasRoom() {
    return heldBytes < Limits.READ_AHEAD_BYTES && roomOfNode.get() > 0;
  }

  /** Charges a piece of its request to the exchange. */
  void hold(Exchange exchange, HttpObject piece) {
    long bytes = piece instanceof HttpContent body ? body.content().readableBytes() : 0;
    if (piece instanceof HttpRequest head) {
      bytes += REQUEST_BYTES + head.uri().length();
      for (Map.Entry<String, String> header : head.headers()) {
        bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
      }
    }
    add(exchange, bytes);
  }

  void release(Exchange exchange) {
    if (exchange.readAheadBytes > 0) {
      add(exchange, -exchange.readAheadBytes);
    }
  }

  private void add(Exchange exchange, long bytes) {
    exchange.readAheadBytes += bytes;
    heldBytes += bytes;
    roomOfNode.addAndGet(-bytes);
  }
}
