package quillstone.scatter.inquiry;

import java.util.function.Consumer;
import quillstone.model.runtime.Loop;

/** An action that runs for the first of several events, one of which may be a timeout. */
final class Once<T> implements Consumer<T> {
  private final Consumer<T> action;
  private Loop.Timer timeout = () -> {};
  private boolean spent;

  Once(Consumer<T> action) {
    this.action = action;
  }

  /** Runs it with this value after the delay, unless it has run or is cancelled by then. */
  void orAfter(Loop loop, long delayNanos, T value) {
    timeout = loop.schedule(Math.max(0, delayNanos), () -> accept(value));
  }

  @Override
  public void accept(T value) {
    if (!spent) {
      cancel();
      action.accept(value);
    }
  }

  void cancel() {
    spent = true;
    timeout.cancel();
  }
}
