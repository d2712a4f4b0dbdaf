package quillstone.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import quillstone.transport.thread.SocketBeat;

/**
 * Tells whether the client of a write has closed its connection. The channel alone does not know:
 * the close lies behind the request in the socket, and is read only later. The kernel shows a close
 * of the socket at once, but one of TLS shows only when all before it has been read. Behind
 * pipelined requests it may not even have left the client's machine, which then shows it only by
 * resetting the connection when it is sent something. Any thread may call {@link #isOpen}.
 */
final class PeerState {
  private static final int TCP_ESTABLISHED = 1;

  /** A client that has heard nothing for this long is about to give up, and cannot tell us. */
  private static final long UNREACHABLE_MILLIS = 9_000;

  /** How long a reset is given to come back: on loopback, where the way is unknown, and at most. */
  private static final long LEAST_RESET_NANOS = MICROSECONDS.toNanos(100);

  private static final long GUESSED_RESET_NANOS = MILLISECONDS.toNanos(20);
  private static final long MOST_RESET_NANOS = MILLISECONDS.toNanos(1_000);

  private final Channel channel;
  private final Exchange exchange;
  private final EarlyAnswer answer;
  private final boolean encrypted;

  PeerState(Channel channel, Exchange exchange, EarlyAnswer answer) {
    this.encrypted = channel.pipeline().get(SslHandler.class) != null;
    this.channel = channel;
    this.exchange = exchange;
    this.answer = answer;
  }

  /**
   * Completes with true if, at some moment after the call, the client had not closed and what we
   * send was still getting through.
   */
  CompletableFuture<Boolean> isOpen() {
    if (exchange.behind == Exchange.Behind.NOTHING && !encrypted) {
      EpollTcpInfo info = askKernel();
      if (info != null) {
        return completedFuture(looksOpen(info));
      }
    }
    var open = new CompletableFuture<Boolean>();
    try {
      // A loop serves a round of sockets between a task and whatever that task schedules.
      channel.eventLoop().execute(() -> afterRound(open, () -> look(open, /* probed= */ false)));
    } catch (RejectedExecutionException _) {
      open.complete(false); // The node is stopping, and the connection is closed with it.
    }
    return open;
  }

  private void look(CompletableFuture<Boolean> open, boolean probed) {
    boolean mustSee = exchange.mustSeeHangUp();
    if (exchange.stage() instanceof Exchange.Over || (mustSee && !channel.config().isAutoRead())) {
      open.complete(false);
    } else if (mustSee && UnreadBytes.lieIn(channel)) {
      afterRound(open, () -> look(open, probed));
    } else if (exchange.behind == Exchange.Behind.REQUESTS && !probed) {
      Runnable lookAgain = () -> look(open, /* probed= */ true);
      afterByte(open, () -> afterReset(open, () -> afterByte(open, lookAgain)));
    } else {
      open.complete(looksOpen(askKernel()));
    }
  }

  /** Takes the kernel's word first, since a closed channel's descriptor may be another socket's. */
  private boolean looksOpen(@Nullable EpollTcpInfo info) {
    if (info == null) {
      return channel.isActive();
    }
    boolean unreachable = info.retransmits() > 0 && info.lastAckRecv() > UNREACHABLE_MILLIS;
    return channel.isActive() && info.state() == TCP_ESTABLISHED && !unreachable;
  }

  /** Only epoll can, and a sandbox may refuse the question or leave the answer blank. */
  private @Nullable EpollTcpInfo askKernel() {
    try {
      EpollTcpInfo info = channel instanceof EpollSocketChannel socket ? socket.tcpInfo() : null;
      return info == null || info.state() == 0 ? null : info;
    } catch (ChannelException _) {
      return null;
    }
  }

  /** The first byte to a client that has gone is taken, and the first after its reset is not. */
  private void afterByte(CompletableFuture<Boolean> open, Runnable next) {
    ChannelFuture written = answer.sendByte();
    if (written == null) {
      open.complete(false);
      return;
    }
    var _ =
        written.addListener(
            _ -> {
              if (written.isSuccess()) {
                next.run();
              } else {
                open.complete(false);
                var _ = channel.close();
              }
            });
  }

  private void afterRound(CompletableFuture<Boolean> open, Runnable next) {
    SocketBeat.readOnce();
    var _ =
        channel
            .eventLoop()
            .schedule(next, 0, NANOSECONDS)
            .addListener(
                ran -> {
                  if (!ran.isSuccess()) {
                    open.complete(false);
                  }
                });
  }

  /** This is the network's time, and so is not taken from the server's clock. */
  private void afterReset(CompletableFuture<Boolean> open, Runnable next) {
    var _ =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, resetNanos(), NANOSECONDS)
            .thenRunAsync(next, channel.eventLoop())
            .whenComplete(
                (_, rejected) -> {
                  if (rejected != null) {
                    open.complete(false);
                  }
                });
  }

  private long resetNanos() {
    if (channel.remoteAddress() instanceof InetSocketAddress far
        && far.getAddress().isLoopbackAddress()) {
      return LEAST_RESET_NANOS;
    }
    EpollTcpInfo info = askKernel();
    return info == null
        ? GUESSED_RESET_NANOS
        : Math.clamp(MICROSECONDS.toNanos(2 * info.rtt()), LEAST_RESET_NANOS, MOST_RESET_NANOS);
  }
}
