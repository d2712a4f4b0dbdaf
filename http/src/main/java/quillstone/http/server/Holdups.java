package quillstone.http.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ByteProcessor;
import java.util.function.LongSupplier;

/**
 * Adds up how long a request has been held up on its way in: by pauses of the node, by waits for
 * room, and by gaps in its bytes, which may be cuts. Its sender may have handed all of it to a
 * proxy before any of those, and met silence since. Time in which bytes kept coming is no silence.
 * It lies below TLS, since a handshake is held up too. Owned by the connection's event loop.
 */
final class Holdups extends ChannelInboundHandlerAdapter {
  /** A client that is sending, however slowly, seldom leaves a gap as long as this. */
  private static final long GAP_NANOS = SECONDS.toNanos(2);

  private enum Phase {
    IDLE,
    /** The request that waited for the handshake follows at once, or else none did. */
    HANDSHAKEN,
    RECEIVING
  }

  private final PauseWatch pauses;
  private final LongSupplier clock;
  private Phase phase = Phase.IDLE;
  private long heldNanos;
  private long readNanos;
  private long pausedAtReadNanos;
  private boolean waits;

  /** Whether more than empty lines have come since the last request ended. */
  private boolean hasText;

  Holdups(PauseWatch pauses, LongSupplier clock) {
    this.pauses = pauses;
    this.clock = clock;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    long nowNanos = clock.getAsLong();
    long gapNanos = nowNanos - readNanos;
    long pausedNanos = pauses.pausedNanos(nowNanos);
    long pausedInGapNanos = pausedNanos - pausedAtReadNanos;
    if (phase == Phase.IDLE
        || (phase == Phase.HANDSHAKEN && gapNanos - pausedInGapNanos >= GAP_NANOS)) {
      begin(nowNanos);
    } else {
      heldNanos += waits || gapNanos >= GAP_NANOS ? gapNanos : pausedInGapNanos;
    }
    phase = Phase.RECEIVING;
    readNanos = nowNanos;
    pausedAtReadNanos = pausedNanos;
    context.fireChannelRead(bytes);
    waits = !context.channel().config().isAutoRead();
  }

  /**
   * A handler for above TLS. Some clients send an empty line after a body, which begins nothing.
   */
  ChannelHandler emptyLineWatch() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        hasText = hasText || ((ByteBuf) bytes).forEachByte(ByteProcessor.FIND_NON_CRLF) >= 0;
        if (!hasText) {
          noteEnd();
        }
        context.fireChannelRead(bytes);
      }
    };
  }

  void noteHandshake() {
    phase = Phase.HANDSHAKEN;
  }

  /** A head may come in the same read as the end of a handshake, or of another request. */
  void noteHead() {
    if (phase == Phase.IDLE) {
      begin(clock.getAsLong());
    }
    phase = Phase.RECEIVING;
    hasText = true;
  }

  void noteEnd() {
    phase = Phase.IDLE;
    hasText = false;
  }

  /** When the silence began, if every holdup came after the sender's last byte. */
  long sinceNanos() {
    return readNanos - heldNanos;
  }

  /** It may have waited through a pause that has just ended, in a socket or in a proxy. */
  private void begin(long nowNanos) {
    heldNanos = nowNanos - pauses.heldUpSince(nowNanos);
  }
}
