package quillstone.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.concurrent.Executor;

/** The time of one event loop on real sockets, which passes only when a test says so. */
final class ManualClock {
  /** Far less than the server takes for a pause. */
  private static final Duration STEP = Duration.ofMillis(50);

  /** Ahead of the system's clock, by which searches still count their time. */
  private final MockTicker ticker = Ticker.newMockTicker();

  private EventLoopGroup loop;

  ManualClock() {
    jump(Duration.ofNanos(System.nanoTime()).plusDays(1));
  }

  /** The loop that goes by this clock. Call it once. */
  EventLoopGroup newLoop(IoHandlerFactory sockets) {
    loop =
        new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("test", true), sockets) {
          @Override
          protected IoEventLoop newChild(Executor thread, IoHandlerFactory io, Object... unused) {
            return new SingleThreadIoEventLoop(this, thread, io) {
              @Override
              public Ticker ticker() {
                return ticker;
              }

              // Netty passes the system's time here, and would never sleep.
              @Override
              protected long delayNanos(long systemNanos) {
                return super.delayNanos(ticker.nanoTime());
              }
            };
          }
        };
    return loop;
  }

  long nanos() {
    return ticker.nanoTime();
  }

  /** Lets time pass while the loop runs. Every timer that is due has run when it returns. */
  void advance(Duration time) {
    awaitRound();
    for (long left = time.toNanos(); left > 0; left -= STEP.toNanos()) {
      ticker.advance(Math.min(left, STEP.toNanos()), NANOSECONDS);
      awaitRound();
    }
  }

  /** Lets time pass all at once, as it does for a process that is paused. */
  void jump(Duration time) {
    ticker.advance(time.toNanos(), NANOSECONDS);
  }

  /** The loop has then read its sockets, and done what that gave it to do. */
  void awaitRound() {
    for (int i = 0; i < 2; i++) {
      loop.schedule(() -> {}, 0, NANOSECONDS).syncUninterruptibly();
    }
  }
}
