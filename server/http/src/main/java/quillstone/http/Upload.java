package quillstone.http;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A request's body as it arrives, within its limit and the node's budget. The event loop owns it,
 * and lends it to a worker for {@link #inflate} and {@link #bytes}.
 */
final class Upload {
  private static final int INFLATE_STEP_BYTES = 64 << 10;

  /** A line of a bulk becomes objects of about this size, beside its own bytes. */
  private static final int LINE_BYTES = 256;

  /** No bulk has more lines that become objects. */
  private static final int MOST_LINES = 200_000;

  /** Inflating cannot wait for room, so compressed bytes take room for this many times as much. */
  private static final int GZIP_RATIO = 5;

  /** So much of a gzipped bulk is inflated on arrival, to see whether it begins with a put. */
  private static final int PEEK_BYTES = 4 << 10;

  private final Lane routeLane;
  private final BodyScan scan;
  private final TimeoutScan timeouts = new TimeoutScan();

  /** A timeout in the URL overrules any in the body. */
  private final boolean mayNameTimeout;

  private final Resources resources;
  private final Runnable onRoom;
  private final long waitedNanos;
  private final long limitBytes;
  private final boolean gzip;

  /** Grows in blocks, so that the event loop never copies or clears a large array. */
  private final ByteArrayBuilder blocks;

  private UploadBudget.@Nullable Share share;
  private Lane lane;
  private boolean small;
  private boolean peeked;

  /** What the start of a gzipped bulk showed, as {@link BodyScan#laneOfRemovals}. */
  private @Nullable Lane peekedLane = Lane.TAKEDOWNS;

  private boolean inflated;

  /** The listener hears, on any thread, when the upload no longer {@link #mustWait}. */
  Upload(HttpRequest head, HeadCheck.Pass pass, Resources resources, Runnable onRoom) {
    Route route = pass.route();
    this.mayNameTimeout =
        route.timeout() != null
            && route.lane() == Lane.SEARCHES
            && pass.parameters().text("timeout") == null;
    this.routeLane = route.lane();
    this.scan = new BodyScan(routeLane);
    this.resources = resources;
    this.onRoom = onRoom;
    this.waitedNanos = Duration.ofMillis(pass.elapsedMillis()).toNanos();
    this.limitBytes = Math.min(route.maxBodyBytes(), resources.uploads(Lane.BULKS).capacity());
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
    this.small = declaredBytes <= Limits.SMALL_WRITE_BYTES;
    this.lane = laneSoFar();
    this.blocks = new ByteArrayBuilder((int) Math.min(declaredBytes, Limits.SMALL_REQUEST_BYTES));
  }

  void add(ByteBuf chunk, boolean last) {
    append(ByteBufUtil.getBytes(chunk), gzip, !last);
  }

  /** Whether the node has no room for more of it yet. */
  boolean mustWait() {
    return share != null && share.mustWait();
  }

  /** Whether the queue in which it waits has moved since the last call. */
  boolean takeNews() {
    return share != null && share.takeNews();
  }

  /** Whether it holds room for want of which another body waits, or was refused since then. */
  boolean holdsRoomWantedSince(long nanos) {
    return share != null && resources.uploads(lane).wasShortSince(nanos);
  }

  Lane lane() {
    return lane;
  }

  /** As it was sent, until {@link #inflate}. */
  long size() {
    return blocks.size();
  }

  TimeoutScan timeouts() {
    return timeouts;
  }

  /** Whether its {@link #timeouts} are not known before {@link #inflate}. */
  boolean hidesTimeout() {
    return gzip && mayNameTimeout;
  }

  /** Whether {@link #bytes}, and parsing them, would be too much for an event loop. */
  boolean isLarge() {
    return gzip || share != null;
  }

  /** The whole body, decompressed. Call it once. */
  byte[] bytes() {
    inflate();
    return drain();
  }

  /** Decompresses the body, if that is still to be done. */
  void inflate() {
    if (!gzip || inflated || blocks.size() == 0) {
      return;
    }
    inflated = true;
    byte[] sent = drain();
    try (InputStream in = inflating(sent)) {
      byte[] step;
      do {
        step = in.readNBytes(INFLATE_STEP_BYTES);
        append(step, /* compressed= */ false, /* moreToRead= */ false);
      } while (step.length > 0);
    } catch (IOException e) {
      throw ApiException.badRequest(
          "the body is not valid gzip: " + requireNonNullElse(e.getMessage(), "it is cut off"));
    }
  }

  /** Gives the budget back, once nothing refers to the bytes any more. */
  void release() {
    if (share != null) {
      share.release();
      share = null;
    }
  }

  /** The JDK's own reader takes anything unreadable after a member for the end of the input. */
  private static InputStream inflating(byte[] bytes) throws IOException {
    return GzipCompressorInputStream.builder()
        .setByteArray(bytes)
        .setDecompressConcatenated(true)
        .get();
  }

  private void append(byte[] bytes, boolean compressed, boolean moreToRead) {
    long total = (long) blocks.size() + bytes.length;
    requireWithinLimit(total);
    blocks.write(bytes, 0, bytes.length);
    boolean needsRoom = total > Limits.SMALL_REQUEST_BYTES;
    if (!compressed) {
      scan.add(bytes);
      if (mayNameTimeout) {
        timeouts.add(bytes);
      }
    } else if (routeLane == Lane.BULKS && !peeked && (needsRoom || !moreToRead)) {
      peek();
    }
    long costBytes =
        (compressed ? GZIP_RATIO : 1) * total + LINE_BYTES * Math.min(scan.lines(), MOST_LINES);
    small &= costBytes <= Limits.SMALL_WRITE_BYTES;
    if (lane != laneSoFar()) {
      release();
      lane = laneSoFar();
    }
    if (needsRoom) {
      if (share == null) {
        share = resources.uploads(lane).open(waitedNanos, onRoom);
      }
      share.growTo(costBytes, moreToRead);
    }
  }

  private void peek() {
    peeked = true;
    var start = new BodyScan(routeLane);
    byte[] sent = drain();
    blocks.write(sent);
    // Any number of bytes may inflate to nothing, so the input is bounded too.
    int length = Math.min(sent.length, Limits.SMALL_REQUEST_BYTES);
    try (InputStream in = inflating(Arrays.copyOf(sent, length))) {
      start.add(in.readNBytes(PEEK_BYTES));
      peekedLane = start.laneOfRemovals();
    } catch (IOException _) {
      peekedLane = null; // If it is damaged, bytes() will say so.
    }
  }

  private Lane laneSoFar() {
    Lane scanned = scan.laneOfRemovals();
    if (scanned != null && peekedLane != null) {
      return scanned == Lane.TAKEDOWNS ? peekedLane : scanned;
    }
    return small ? routeLane.whileSmall() : routeLane;
  }

  /**
   * The only way to read the blocks: their own {@code toByteArray} empties them, but not always.
   */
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
