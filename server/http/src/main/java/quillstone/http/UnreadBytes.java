package quillstone.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel.NioUnsafe;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;

/** Asks the kernel whether a socket holds bytes that have not been read, which Netty cannot. */
final class UnreadBytes {
  /** Linux's number. Only there does a channel run on epoll. */
  private static final long FIONREAD = 0x541B;

  private UnreadBytes() {}

  /** Call it on the channel's event loop. A closed channel has none. */
  static boolean lieIn(Channel channel) {
    if (!channel.isActive()) {
      return false;
    }
    if (channel instanceof EpollSocketChannel socket) {
      return Ioctl.countOf(socket.fd().intValue()) > 0;
    }
    try {
      var socket = (SocketChannel) ((NioUnsafe) channel.unsafe()).ch();
      return socket.socket().getInputStream().available() > 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static final class Ioctl {
    @SuppressWarnings("restricted")
    private static final MethodHandle CALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                Linker.Option.firstVariadicArg(2));

    static int countOf(int descriptor) {
      try (var arena = Arena.ofConfined()) {
        MemorySegment count = arena.allocate(JAVA_INT);
        var _ = (int) CALL.invokeExact(descriptor, FIONREAD, count);
        return count.get(JAVA_INT, 0);
      } catch (Throwable e) {
        throw new AssertionError("ioctl cannot throw", e);
      }
    }
  }
}
