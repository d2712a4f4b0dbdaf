package quillstone.scatter.inquiry;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import quillstone.model.runtime.Loop;

/**
 * Carries new queries to the coordinator's loop. None can leave before the next tick, so while one
 * is coming they wait here for it, and the loop is not woken for each.
 */
final class ArrivalQueue implements Executor {
  private final Loop loop;
  private final Queue<Runnable> arrivals = new ConcurrentLinkedQueue<>();

  /** Whether the loop is sure to look at the queue again. */
  private final AtomicBoolean watched = new AtomicBoolean();

  /** Owned by the loop. */
  private boolean tickIsComing;

  ArrivalQueue(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call it. */
  @Override
  public void execute(Runnable arrival) {
    arrivals.add(arrival);
    wakeUnlessWatched();
  }

  /** Notes that a tick has been asked for. */
  void expectTick() {
    tickIsComing = true;
  }

  /** Every tick must call this. */
  void onTick() {
    tickIsComing = false;
    drain();
  }

  private void drain() {
    for (Runnable arrival; (arrival = arrivals.poll()) != null; ) {
      arrival.run();
    }
    watched.set(tickIsComing);
    if (!arrivals.isEmpty()) {
      wakeUnlessWatched();
    }
  }

  private void wakeUnlessWatched() {
    if (!watched.getAndSet(true)) {
      loop.execute(this::drain);
    }
  }
}
