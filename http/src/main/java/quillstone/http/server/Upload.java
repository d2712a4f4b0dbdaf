package quillstone.http.server;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.util.Locale;
import java.util.OptionalLong;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A request's body as it arrives, within its limit and the node's budget. The event loop owns it,
 * and lends it to a worker for {@link #bytes}.
 */
final class Upload {
  private static final int INFLATE_STEP_BYTES = 64 << 10;

  /** A line of a bulk becomes objects of about this size, beside its own bytes. */
  private static final int LINE_BYTES = 256;

  /** No bulk has more lines that become objects. */
  private static final int MOST_LINES = 200_000;

  /** Inflating cannot wait for room, so compressed bytes take room for this many times as much. */
  private static final int GZIP_RATIO = 5;

  private final Resources resources;
  private final Runnable onRoom;
  private final long limitBytes;
  private final boolean gzip;

  /** Grows in blocks, so that the event loop never copies or clears a large array. */
  private final ByteArrayBuilder blocks;

  private UploadBudget.@Nullable Share share;
  private boolean modest;
  private long lines;
  private OptionalLong firstWaitNanos = OptionalLong.empty();

  /** The listener hears, on any thread, when the upload no longer {@link #mustWait}. */
  Upload(HttpRequest head, int routeLimitBytes, Resources resources, Runnable onRoom) {
    this.resources = resources;
    this.onRoom = onRoom;
    this.limitBytes = Math.min(routeLimitBytes, resources.largeUploads.capacity());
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
    this.modest = declaredBytes <= Limits.MODEST_REQUEST_BYTES;
    this.blocks = new ByteArrayBuilder((int) Math.min(declaredBytes, Limits.SMALL_REQUEST_BYTES));
  }

  void add(ByteBuf chunk, boolean last) {
    append(ByteBufUtil.getBytes(chunk), gzip, !last);
    if (firstWaitNanos.isEmpty() && mustWait()) {
      firstWaitNanos = OptionalLong.of(System.nanoTime());
    }
  }

  /** When it first had to wait. Its sender may by then have handed all of it to the network. */
  OptionalLong firstWaitNanos() {
    return firstWaitNanos;
  }

  /** Whether the node has no room for more of it yet. */
  boolean mustWait() {
    return share != null && share.mustWait();
  }

  boolean isModest() {
    return modest;
  }

  /** Whether {@link #bytes}, and parsing them, would be too much for an event loop. */
  boolean isLarge() {
    return gzip || share != null;
  }

  /** The whole body, decompressed. Call it once. */
  byte[] bytes() {
    byte[] sent = drain();
    if (!gzip || sent.length == 0) {
      return sent;
    }
    // The JDK's own reader takes anything unreadable after a member for the end of the input.
    try (var in =
        GzipCompressorInputStream.builder()
            .setByteArray(sent)
            .setDecompressConcatenated(true)
            .get()) {
      byte[] step;
      do {
        step = in.readNBytes(INFLATE_STEP_BYTES);
        append(step, /* compressed= */ false, /* moreToRead= */ false);
      } while (step.length > 0);
    } catch (IOException e) {
      throw ApiException.badRequest(
          "the body is not valid gzip: " + requireNonNullElse(e.getMessage(), "it is cut off"));
    }
    return drain();
  }

  /** Gives the budget back, once nothing refers to the bytes any more. */
  void release() {
    if (share != null) {
      share.release();
      share = null;
    }
  }

  private void append(byte[] bytes, boolean compressed, boolean moreToRead) {
    long total = (long) blocks.size() + bytes.length;
    requireWithinLimit(total);
    if (!compressed) {
      for (byte each : bytes) {
        lines += each == '\n' ? 1 : 0;
      }
    }
    if (total > Limits.SMALL_REQUEST_BYTES) {
      long costBytes = (compressed ? GZIP_RATIO : 1) * total;
      hold(costBytes + LINE_BYTES * Math.min(lines, MOST_LINES), moreToRead);
    }
    blocks.write(bytes, 0, bytes.length);
  }

  private void hold(long costBytes, boolean moreToRead) {
    if (modest && costBytes > Limits.MODEST_REQUEST_BYTES) {
      modest = false;
      release();
    }
    if (share == null) {
      share = (modest ? resources.modestUploads : resources.largeUploads).open(onRoom);
    }
    share.growTo(costBytes, moreToRead);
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
