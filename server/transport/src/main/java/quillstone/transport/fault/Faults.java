package quillstone.transport.fault;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import quillstone.model.runtime.DiskGate;

/** The faults in force on one node. Thread-safe. */
public final class Faults {
  private static final long STALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Timed(Fault fault, long startNanos, long durationNanos) {
    boolean over() {
      return System.nanoTime() - startNanos >= durationNanos;
    }
  }

  private final List<Timed> timed = new CopyOnWriteArrayList<>();

  /** Adds a fault. {@link Long#MAX_VALUE} milliseconds last until it is cleared. */
  public void add(Fault fault, long millis) {
    timed.add(new Timed(fault, System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(millis)));
  }

  public void clear() {
    timed.clear();
  }

  public List<Fault> active() {
    if (timed.isEmpty()) {
      return List.of();
    }
    timed.removeIf(Timed::over);
    return timed.stream().map(Timed::fault).toList();
  }

  public DiskGate diskGate() {
    return new DiskGate() {
      @Override
      public void pass() {
        awaitNoStall(false);
      }

      @Override
      public void passRead() {
        awaitNoStall(true);
      }
    };
  }

  private void awaitNoStall(boolean toRead) {
    while (active().contains(new Fault.DiskStall(true))
        || (!toRead && active().contains(new Fault.DiskStall(false)))) {
      LockSupport.parkNanos(STALL_POLL_NANOS);
    }
  }
}
