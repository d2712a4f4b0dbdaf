package quillstone.transport.thread;

import io.netty.bootstrap.AbstractBootstrap;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Has TCP send a lost packet again while a search still has time. The loss of a packet that no
 * other follows, as an answer's last, shows only by a timeout. That is usually 200 ms or more.
 */
final class Retransmission {
  private static final int IPPROTO_TCP = 6;

  /** Linux has it from 6.15 on. */
  private static final ChannelOption<Integer> TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);

  /**
   * Peers put off an acknowledgement for 40 ms, and with less they would get packets twice. TCP
   * adds the round trip, and waits longer where that varies.
   */
  private static final int LEAST_TIMEOUT_MICROS = 50_000;

  private Retransmission() {}

  /**
   * For epoll's sockets, if the kernel can. A connection's first timeout comes of its handshake, so
   * accepted ones must inherit this from their listener.
   */
  static void hasten(AbstractBootstrap<?, ?> sockets) {
    var trial = new EpollSocketChannel();
    try {
      trial.config().setOption(TCP_RTO_MIN_US, LEAST_TIMEOUT_MICROS);
      sockets.option(TCP_RTO_MIN_US, LEAST_TIMEOUT_MICROS);
    } catch (ChannelException _) {
      // The system's own setting then holds.
    } finally {
      trial.unsafe().closeForcibly();
    }
  }
}
