package quillstone.transport.thread;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;

/**
 * A loop on a thread of its own, which can serve sockets between its tasks. Tasks given to it after
 * {@link #close} are dropped.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  private static final FastThreadLocal<ThreadLoop> CURRENT = new FastThreadLocal<>();

  /** Tasks that keep coming may put off sockets and timers for this long. */
  private static final long TASKS_MILLIS = 1;

  private final EventLoop executor;
  private final Consumer<Throwable> onFailure;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  /** Whatever a task throws goes to {@code onFailure}, which must stop the node. */
  public ThreadLoop(String name, Consumer<Throwable> onFailure) {
    this.executor =
        new SingleThreadIoEventLoop(
            null,
            new DefaultThreadFactory(name, true),
            SocketThreads.handlerFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASKS_MILLIS);
    this.onFailure = onFailure;
    executor.execute(() -> CURRENT.set(this));
  }

  /** The loop whose thread calls, if any. */
  public static @Nullable ThreadLoop current() {
    return CURRENT.getIfExists();
  }

  /** For registering sockets. */
  public EventLoop eventLoop() {
    return executor;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> run(task));
    } catch (RejectedExecutionException _) {
      // Closed: the node is stopping, and to its peers this is a crash like any other.
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (executor.isShuttingDown()) {
      return () -> {};
    }
    var scheduled = executor.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void close() {
    executor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }
}
