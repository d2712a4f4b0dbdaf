package quillstone.http;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import quillstone.model.runtime.Allowance;

/**
 * Bounds what one connection has read of pipelined requests that it would rather have left in the
 * socket. Owned by the connection's event loop.
 */
final class ReadAhead {
  /** What a request's objects take, beside its text. */
  private static final int REQUEST_BYTES = 2 << 10;

  private static final int HEADER_BYTES = 128;

  private final long limitBytes;
  private final Allowance roomOfNode;
  private long heldBytes;

  ReadAhead(long limitBytes, Allowance roomOfNode) {
    this.limitBytes = limitBytes;
    this.roomOfNode = roomOfNode;
  }

  boolean isEmpty() {
    return heldBytes == 0;
  }

  boolean hasRoom() {
    return heldBytes < limitBytes && roomOfNode.heldBytes() < roomOfNode.roomBytes();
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
    roomOfNode.take(bytes);
  }
}
