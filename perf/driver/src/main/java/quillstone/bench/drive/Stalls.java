package quillstone.bench.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.concurrent.locks.LockSupport;
import quillstone.bench.report.Overdue;
import quillstone.bench.report.Step;

/** When this process did not run, as a thread that only sleeps finds it. Thread-safe. */
final class Stalls {
  private static final long SLEEP_NANOS = MILLISECONDS.toNanos(5);

  /** A thread of a busy machine often wakes this late. */
  private static final long LEAST_NANOS = MILLISECONDS.toNanos(5);

  private static final int KEPT = 1024;

  private record Stall(long fromNanos, long toNanos) {}

  private final ArrayDeque<Stall> stalls = new ArrayDeque<>();
  private long wakesAtNanos;

  Stalls(long nowNanos) {
    wakesAtNanos = nowNanos + SLEEP_NANOS;
  }

  /** Watches for as long as the process lives. */
  static Stalls watch() {
    var stalls = new Stalls(System.nanoTime());
    Thread.ofPlatform()
        .name("stalls")
        .daemon()
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(SLEEP_NANOS);
                stalls.woke(System.nanoTime());
              }
            });
    return stalls;
  }

  synchronized void woke(long nowNanos) {
    if (nowNanos - wakesAtNanos >= LEAST_NANOS) {
      stalls.add(new Stall(wakesAtNanos, nowNanos));
      if (stalls.size() > KEPT) {
        stalls.remove();
      }
    }
    wakesAtNanos = nowNanos + SLEEP_NANOS;
  }

  /** Judges one answer. It is the driver's if it would have been in time but for the driver. */
  Overdue blame(long dueNanos, long sentNanos, long answeredNanos) {
    if (answeredNanos - dueNanos <= Step.DEADLINE_NANOS) {
      return Overdue.NONE;
    }
    long othersNanos = answeredNanos - dueNanos - ownNanos(dueNanos, sentNanos, answeredNanos);
    return othersNanos <= Step.DEADLINE_NANOS ? new Overdue(1, 0) : new Overdue(0, 1);
  }

  /** How much of a request's latency the driver caused. */
  long ownNanos(long dueNanos, long sentNanos, long answeredNanos) {
    return sentNanos - dueNanos + between(sentNanos, answeredNanos);
  }

  /** After a stall, an answer may be read before the sleeper has woken. */
  private synchronized long between(long fromNanos, long toNanos) {
    long nanos = overlap(new Stall(wakesAtNanos, toNanos), fromNanos, toNanos);
    for (Stall stall : stalls.reversed()) {
      if (stall.toNanos - fromNanos < 0) {
        break;
      }
      nanos += overlap(stall, fromNanos, toNanos);
    }
    return nanos;
  }

  private static long overlap(Stall stall, long fromNanos, long toNanos) {
    long end = Math.min(stall.toNanos - fromNanos, toNanos - fromNanos);
    return Math.max(0, end - Math.max(0, stall.fromNanos - fromNanos));
  }
}
