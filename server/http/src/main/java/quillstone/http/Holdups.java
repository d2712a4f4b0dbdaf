package quillstone.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ByteProcessor;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Adds up how long a request has been held up on its way in: by pauses of the node, by a busy loop,
 * by waits for room or for the requests ahead, and by gaps in its bytes, which may be cuts. Its
 * sender may have handed all of it to a proxy before any of those, and met silence since. Time in
 * which bytes kept coming is no silence.
 *
 * <p>What held up one request of a pipeline held up those behind it too, wherever they lay. So each
 * inherits the holdups of the one before it, less the time for which the node then waited for more.
 *
 * <p>It lies below TLS, since a handshake is held up too. Owned by the connection's event loop.
 */
final class Holdups extends ChannelInboundHandlerAdapter {
  /** A client that is sending, however slowly, seldom leaves a gap as long as this. */
  private static final long GAP_NANOS = SECONDS.toNanos(2);

  private enum Phase {
    IDLE,
    /** The request that waited for the handshake follows soon, or else none did. */
    HANDSHAKEN,
    RECEIVING
  }

  private final PauseWatch pauses;
  private final LongSupplier clock;
  private final LongSupplier arrivalClock;
  private Phase phase = Phase.IDLE;
  private long beganNanos;
  private long heldNanos;
  private long readNanos;
  private long pausedAtReadNanos;
  private boolean reads = true;
  private long stoppedSinceNanos;

  /** How long the socket has been left unread since its last read, in stops that have ended. */
  private long stoppedNanos;

  /** Asking the kernel costs a fiftieth of a search here, so each read asks once. */
  private OptionalLong arrivalNanos = OptionalLong.empty();

  private boolean owesAnswer;
  private boolean pipelines;

  /** Whether more than empty lines have come since the last request ended. */
  private boolean hasText;

  /** {@code arrivalClock} tells when the socket's latest bytes came. */
  Holdups(PauseWatch pauses, LongSupplier clock, LongSupplier arrivalClock) {
    this.pauses = pauses;
    this.clock = clock;
    this.arrivalClock = arrivalClock;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    arrivalNanos = OptionalLong.empty();
    long nowNanos = clock.getAsLong();
    long gapNanos = nowNanos - readNanos;
    long pausedNanos = pauses.pausedNanos(nowNanos);
    long pausedInGapNanos = pausedNanos - pausedAtReadNanos;
    long stoppedInGapNanos = stoppedNanos + (reads ? 0 : nowNanos - stoppedSinceNanos);
    long unreadNanos = Math.min(gapNanos, pausedInGapNanos + stoppedInGapNanos);
    boolean handshaken = phase == Phase.HANDSHAKEN;
    if (phase == Phase.IDLE || (handshaken && wasIdleSinceHandshake(pausedInGapNanos))) {
      pipelines |= owesAnswer;
      long idleNanos = gapNanos - unreadNanos;
      begin(nowNanos, heldNanos + unreadNanos - idleNanos);
    } else {
      heldNanos += handshaken || gapNanos >= GAP_NANOS ? gapNanos : unreadNanos;
    }
    phase = Phase.RECEIVING;
    readNanos = nowNanos;
    pausedAtReadNanos = pausedNanos;
    stoppedSinceNanos = nowNanos;
    stoppedNanos = 0;
    context.fireChannelRead(bytes);
  }

  /** Notes whether the socket is read from now on. */
  void noteReading(boolean reading) {
    if (reading != reads) {
      long nowNanos = clock.getAsLong();
      stoppedNanos += reading ? nowNanos - stoppedSinceNanos : 0;
      stoppedSinceNanos = nowNanos;
      reads = reading;
    }
  }

  void noteOwingAnswer(boolean owes) {
    owesAnswer = owes;
  }

  /** Whether the client has ever sent more before it had the answer to a whole request. */
  boolean pipelines() {
    return pipelines;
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

  /** A proxy may have had the whole request all through it. */
  void noteHandshake() {
    heldNanos = readNanos - beganNanos;
    phase = Phase.HANDSHAKEN;
  }

  /** A head may come in the same read as the end of a handshake, or of another request. */
  void noteHead() {
    if (phase == Phase.IDLE) {
      pipelines = true;
      begin(clock.getAsLong(), heldNanos);
    }
    phase = Phase.RECEIVING;
    hasText = true;
  }

  void noteEnd() {
    phase = Phase.IDLE;
    hasText = false;
  }

  /** When the bytes of the latest read came. */
  long arrivalNanos() {
    if (arrivalNanos.isEmpty()) {
      arrivalNanos = OptionalLong.of(arrivalClock.getAsLong());
    }
    return arrivalNanos.getAsLong();
  }

  /** When the silence began, if every holdup came after the sender's last byte. */
  long sinceNanos() {
    return readNanos - heldNanos;
  }

  /** When its sender may have begun to wait, if it counts the time in which bytes came too. */
  long earliestSentNanos() {
    return Math.min(beganNanos, sinceNanos());
  }

  /** The longer the handshake was held up, the more others a proxy has to get through first. */
  private boolean wasIdleSinceHandshake(long pausedNanos) {
    return arrivalNanos() - readNanos - pausedNanos >= Math.max(GAP_NANOS, heldNanos);
  }

  /** It may have waited in a socket or in a proxy, for a pause to end and then to be read. */
  private void begin(long nowNanos, long inheritedNanos) {
    beganNanos = pauses.heldUpSince(arrivalNanos(), nowNanos);
    heldNanos = Math.max(nowNanos - beganNanos, pipelines ? inheritedNanos : 0);
  }
}
