package quillstone.testkit.world;

import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import quillstone.model.runtime.Loop;

/** One simulated thread. */
public final class SimLoop implements Loop {
  private final World world;
  private final Machine machine;
  private final RandomGenerator random;
  private final long identity;
  private final ArrayDeque<Event> parked = new ArrayDeque<>();
  private int holds;
  private long releasedNanos = -1;
  private boolean stopped;

  SimLoop(World world, Machine machine, RandomGenerator random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
    this.identity = random.nextLong();
  }

  @Override
  public long nanos() {
    return machine.nanos();
  }

  @Override
  public void execute(Runnable task) {
    world.enqueue(new Event(this, task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return world.schedule(delayNanos, new Event(this, task));
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** Keeps this one thread from running for a while, as a busy processor would. */
  public void starve(long nanos) {
    hold();
    world.after(nanos, this::release);
  }

  /** Whether it is neither paused, starved nor dead. */
  public boolean isRunning() {
    return holds == 0 && !stopped;
  }

  @Override
  public String toString() {
    return "a loop of " + machine.id();
  }

  /** Does the work after one delay, and tells of its result or its failure after another. */
  <T> CompletableFuture<T> later(LongSupplier delayNanos, Callable<T> work) {
    var future = new CompletableFuture<T>();
    schedule(
        delayNanos.getAsLong(),
        () -> {
          try {
            T result = work.call();
            schedule(delayNanos.getAsLong(), () -> future.complete(result));
          } catch (Exception failure) {
            schedule(delayNanos.getAsLong(), () -> future.completeExceptionally(failure));
          }
        });
    return future;
  }

  long identity() {
    return identity;
  }

  void hold() {
    holds++;
  }

  void release() {
    if (--holds == 0) {
      releasedNanos = world.nanos();
      world.requeue(parked);
    }
  }

  boolean ranFreelySince(long worldNanos) {
    return isRunning() && releasedNanos < worldNanos;
  }

  void stop() {
    stopped = true;
    parked.clear();
  }

  /** Whether the event may run now. If the loop is only held, it keeps the event for later. */
  boolean admits(Event event) {
    if (holds > 0 && !stopped) {
      parked.addLast(event);
    }
    return isRunning();
  }
}
