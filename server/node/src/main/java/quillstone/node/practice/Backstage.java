package quillstone.node.practice;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a practice: the one that {@link #start} makes, and all that descend from it. They
 * write no log, and their failures end only the practice. Thread-safe.
 */
public final class Backstage {
  /** Unlike the group, it passes to virtual threads too. */
  private static final InheritableThreadLocal<@Nullable Backstage> CURRENT =
      new InheritableThreadLocal<>();

  private final ThreadGroup group = new ThreadGroup("practice");
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Whether the calling thread is of any practice. */
  public static boolean isHere() {
    return CURRENT.get() != null;
  }

  /** A handler that gives the node only the failures of its own threads. */
  public static Thread.UncaughtExceptionHandler apartFrom(Consumer<Throwable> node) {
    return (_, cause) -> {
      Backstage stage = CURRENT.get();
      if (stage == null) {
        node.accept(cause);
      } else {
        stage.fail(cause);
      }
    };
  }

  Thread start(Runnable task) {
    Runnable marked =
        () -> {
          CURRENT.set(this);
          try {
            task.run();
          } catch (RuntimeException e) {
            fail(e);
          }
        };
    return Thread.ofPlatform().group(group).name("practice").daemon().start(marked);
  }

  public void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  /** The first, if there has been any. */
  @Nullable Throwable failure() {
    return failure.get();
  }

  void forgetFailure() {
    failure.set(null);
  }

  /** The platform threads that are alive. */
  public Thread[] threads() {
    var threads = new Thread[2 * group.activeCount() + 1];
    return Arrays.copyOf(threads, group.enumerate(threads));
  }
}
