package quillstone.scatter.load;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import quillstone.model.runtime.Loop;

/**
 * A loop whose tasks take time, so that its timers, replies and new searches wait for one another.
 * Its clock stands still within a task, and the next begins once that one has been paid for.
 */
final class BusyLoop implements Loop {
  private final Loop thread;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private double slowness = 1;
  private long owedNanos;
  private long workedNanos;
  private boolean working;

  BusyLoop(Loop thread) {
    this.thread = thread;
  }

  /** All its work takes this many times as long, as on a host that is shared. */
  void setSlowness(double times) {
    slowness = times;
  }

  /** Makes the present task longer. */
  void charge(long nanos) {
    owedNanos += (long) (slowness * nanos);
  }

  /** Runs the action when the present task has got as far as it has been charged. */
  void afterCharges(Runnable action) {
    thread.schedule(owedNanos, action);
  }

  long workedNanos() {
    return workedNanos;
  }

  @Override
  public long nanos() {
    return thread.nanos();
  }

  @Override
  public void execute(Runnable task) {
    tasks.addLast(task);
    if (!working) {
      working = true;
      thread.execute(this::work);
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Runnable[] wanted = {task};
    Timer timer = thread.schedule(delayNanos, () -> execute(() -> wanted[0].run()));
    return () -> {
      timer.cancel();
      wanted[0] = () -> {};
    };
  }

  @Override
  public RandomGenerator random() {
    return thread.random();
  }

  private void work() {
    while (owedNanos == 0 && !tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
    working = owedNanos > 0;
    if (working) {
      thread.schedule(owedNanos, this::work);
      workedNanos += owedNanos;
      owedNanos = 0;
    }
  }
}
