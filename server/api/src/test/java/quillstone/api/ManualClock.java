package quillstone.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The time of one event loop on real sockets, which passes only when a test says so. */
final class ManualClock {
  /** Far less than the server takes for a pause. */
  private static final Duration STEP = Duration.ofMillis(50);

  private final AtomicLong nanos = new AtomicLong();
  private volatile long nanosPerReading;

  private final Ticker ticker =
      new Ticker() {
        @Override
        public long initialNanoTime() {
          return 0;
        }

        @Override
        public long nanoTime() {
          return nanos.addAndGet(nanosPerReading);
        }

        @Override
        public void sleep(long delay, TimeUnit unit) {
          throw new UnsupportedOperationException("an event loop does not sleep");
        }
      };

  private EventLoopGroup loop;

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

  /**
   * Lets time pass while the loop runs. Every timer that is due has run when it returns, unless the
   * loop itself calls it, as a fake's hook may. That holds the loop up for so long.
   */
  void advance(Duration time) {
    if (loop.next().inEventLoop()) {
      jump(time);
      return;
    }
    awaitRound();
    for (long left = time.toNanos(); left > 0; left -= STEP.toNanos()) {
      nanos.addAndGet(Math.min(left, STEP.toNanos()));
      awaitRound();
    }
  }

  /** Lets time pass all at once, as it does for a process that is paused. */
  void jump(Duration time) {
    nanos.addAndGet(time.toNanos());
  }

  /** From now on time passes whenever it is read, which whatever is stopping waits for. */
  void letRun() {
    nanosPerReading = STEP.toNanos();
  }

  /** The loop has then read its sockets, and done what that gave it to do. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both futures are awaited.
  void awaitRound() {
    for (int i = 0; i < 2; i++) {
      // From another thread it would run as a mere task, with neither sockets nor timers served.
      loop.submit(() -> loop.schedule(() -> {}, 0, NANOSECONDS))
          .syncUninterruptibly()
          .getNow()
          .syncUninterruptibly();
    }
  }
}
