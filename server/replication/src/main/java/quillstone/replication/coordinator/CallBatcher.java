package quillstone.replication.coordinator;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import quillstone.model.runtime.Loop;
import quillstone.replication.BatchTimer;

/** Starts small calls together, on a {@link BatchTimer}. Any thread may add one. */
final class CallBatcher {
  private record Call(long cameNanos, Runnable start) {}

  private final Loop loop;
  private final BatchTimer beat;
  private final BooleanSupplier nothingUnderWay;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();

  /** The loop is woken only for the first, and counts out those that it has started. */
  private final AtomicInteger waiting = new AtomicInteger();

  CallBatcher(Loop loop, BatchTimer beat, BooleanSupplier nothingUnderWay) {
    this.loop = loop;
    this.beat = beat;
    this.nothingUnderWay = nothingUnderWay;
  }

  void add(Runnable start) {
    calls.add(new Call(loop.nanos(), start));
    if (waiting.getAndIncrement() == 0) {
      loop.execute(this::awaitBeat);
    }
  }

  private void awaitBeat() {
    long nanos = beat.nanosUntilNext(calls.element().cameNanos, !nothingUnderWay.getAsBoolean());
    if (nanos == 0) {
      startAll();
    } else {
      loop.schedule(nanos, this::startAll);
    }
  }

  private void startAll() {
    int count = waiting.get();
    if (count > 1) {
      beat.noteOverlap();
    }
    for (int i = 0; i < count; i++) {
      calls.remove().start.run();
    }
    if (waiting.addAndGet(-count) > 0) {
      loop.execute(this::awaitBeat);
    }
  }
}
