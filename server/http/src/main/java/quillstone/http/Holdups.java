package quillstone.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ByteProcessor;
import java.util.function.LongSupplier;

/**
 * Adds up how long a request has been held up on its way in: by pauses of the node, by a busy loop,
 * by waits for room or for the requests ahead, and by gaps in its bytes, which may be cuts. Its
 * sender may have handed all of it to a proxy before any of those, and met silence since. Time in
 * which bytes kept coming is no silence. It lies below TLS, since a handshake is held up too. Owned
 * by the connection's event loop.
 */
final class Holdups extends ChannelDuplexHandler {
  /** A client that is sending, however slowly, seldom leaves a gap as long as this. */
  private static final long GAP_NANOS = SECONDS.toNanos(2);

  /** A write may be charged with about this much silence that was not its own. */
  private static final long OLD_BACKLOG_NANOS = SECONDS.toNanos(1);

  private enum Phase {
    IDLE,
    /** The request that waited for the handshake follows soon, or else none did. */
    HANDSHAKEN,
    RECEIVING
  }

  private final PauseWatch pauses;
  private final LongSupplier clock;
  private final LongSupplier arrivalClock;
  private final Backlog backlog;
  private final Refill refill;
  private Phase phase = Phase.IDLE;
  private long beganNanos;
  private long heldNanos;
  private long readNanos;
  private long pausedAtReadNanos;
  private boolean waits;

  /** Whether the bytes being handled are the last that the socket had. */
  private boolean handlesLast;

  private boolean readsAhead;
  private long aheadSinceNanos;

  /** Whether more than empty lines have come since the last request ended. */
  private boolean hasText;

  /** {@code arrivalClock} tells when the socket's latest bytes came. */
  Holdups(PauseWatch pauses, LongSupplier clock, LongSupplier arrivalClock) {
    this.pauses = pauses;
    this.clock = clock;
    this.arrivalClock = arrivalClock;
    this.backlog = new Backlog(pauses);
    this.refill = new Refill(clock);
  }

  @Override
  public void read(ChannelHandlerContext context) {
    backlog.noteAsking(clock.getAsLong());
    context.read();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    long nowNanos = clock.getAsLong();
    long gapNanos = nowNanos - readNanos;
    long pausedNanos = pauses.pausedNanos(nowNanos);
    long pausedInGapNanos = pausedNanos - pausedAtReadNanos;
    boolean handshaken = phase == Phase.HANDSHAKEN;
    backlog.noteBytes(nowNanos);
    if (phase == Phase.IDLE || (handshaken && wasIdleSinceHandshake(pausedInGapNanos))) {
      begin(nowNanos);
    } else {
      heldNanos += waits || handshaken || gapNanos >= GAP_NANOS ? gapNanos : pausedInGapNanos;
    }
    phase = Phase.RECEIVING;
    readNanos = nowNanos;
    pausedAtReadNanos = pausedNanos;
    boolean emptied = !(bytes instanceof ByteBuf buffer) || buffer.isWritable();
    boolean ahead = readsAhead;
    emptied &= !ahead || nowNanos - aheadSinceNanos >= Refill.NANOS;
    emptied &= refill.isOver();
    handlesLast = emptied;
    context.fireChannelRead(bytes);
    handlesLast = false;
    waits = !context.channel().config().isAutoRead();
    // Reading ahead may stop without another read.
    backlog.noteRead(clock.getAsLong(), emptied, waits || ahead);
  }

  /** Notes whether the socket is read only because it {@link #hasOldBacklog}. */
  void noteReadingAhead(boolean ahead) {
    if (ahead && !readsAhead) {
      aheadSinceNanos = clock.getAsLong();
    }
    readsAhead = ahead;
  }

  /** Notes whether the socket is left unread, with further requests perhaps behind it. */
  void noteHoldingBack(boolean holds) {
    refill.noteHoldingBack(holds);
  }

  /** Whether the socket should be emptied, lest new requests seem as old as its backlog. */
  boolean hasOldBacklog() {
    long nowNanos = clock.getAsLong();
    return !handlesLast && nowNanos - backlog.sinceNanos(nowNanos) >= OLD_BACKLOG_NANOS;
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

  /** The longer the handshake was held up, the more others a proxy has to get through first. */
  private boolean wasIdleSinceHandshake(long pausedNanos) {
    return arrivalClock.getAsLong() - readNanos - pausedNanos >= Math.max(GAP_NANOS, heldNanos);
  }

  /** It may have waited in a socket or in a proxy, for a pause to end and then to be read. */
  private void begin(long nowNanos) {
    beganNanos =
        Math.min(
            pauses.heldUpSince(arrivalClock.getAsLong(), nowNanos), backlog.sinceNanos(nowNanos));
    heldNanos = nowNanos - beganNanos;
  }
}
