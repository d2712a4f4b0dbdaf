package quillstone.http.server;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/**
 * A request's body as it arrives, within its limit and the node's budget. The event loop owns it,
 * and lends it to a worker for {@link #bytes}.
 */
final class Upload {
  private static final int INFLATE_STEP_BYTES = 64 << 10;

  private final ByteBudget budget;
  private final long limitBytes;
  private final boolean gzip;

  /** Grows in blocks, so that the event loop never copies or clears a large array. */
  private final ByteArrayBuilder blocks;

  private long heldBytes;

  Upload(HttpRequest head, int routeLimitBytes, ByteBudget budget) {
    this.budget = budget;
    this.limitBytes = Math.min(routeLimitBytes, budget.capacity());
    String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    this.gzip =
        switch (encoding.toLowerCase(Locale.ROOT)) {
          case "identity" -> false;
          case "gzip", "x-gzip" -> true;
          default ->
              throw new ApiException(
                  415,
                  "unsupported_media_type_exception",
                  "Content-Encoding [" + encoding + "] is not supported: use gzip or none");
        };
    long declaredBytes = HttpUtil.getContentLength(head, 0L);
    requireWithinLimit(declaredBytes);
    this.blocks = new ByteArrayBuilder((int) Math.min(declaredBytes, Limits.SMALL_REQUEST_BYTES));
  }

  void add(ByteBuf chunk) {
    append(ByteBufUtil.getBytes(chunk));
  }

  /** Whether {@link #bytes}, and parsing them, would be too much for an event loop. */
  boolean isLarge() {
    return gzip || heldBytes > 0;
  }

  /** The whole body, decompressed. Call it once. */
  byte[] bytes() {
    byte[] sent = drain();
    if (!gzip || sent.length == 0) {
      return sent;
    }
    try (var in = new GZIPInputStream(new ByteArrayInputStream(sent), Limits.SMALL_REQUEST_BYTES)) {
      byte[] step;
      do {
        step = in.readNBytes(INFLATE_STEP_BYTES);
        append(step);
      } while (step.length > 0);
    } catch (IOException e) {
      throw ApiException.badRequest("the body is not valid gzip: " + e.getMessage());
    }
    return drain();
  }

  /** Gives the budget back, once nothing refers to the bytes any more. */
  void release() {
    if (heldBytes > 0) {
      budget.giveBack(heldBytes);
      heldBytes = 0;
    }
  }

  private void append(byte[] bytes) {
    long total = (long) blocks.size() + bytes.length;
    requireWithinLimit(total);
    if (total > Limits.SMALL_REQUEST_BYTES && total > heldBytes) {
      budget.take(total - heldBytes);
      heldBytes = total;
    }
    blocks.write(bytes, 0, bytes.length);
  }

  private byte[] drain() {
    byte[] bytes = blocks.toByteArray();
    blocks.reset();
    return bytes;
  }

  private void requireWithinLimit(long bytes) {
    if (bytes > limitBytes) {
      throw ApiException.tooLarge("this request's body", limitBytes);
    }
  }
}
