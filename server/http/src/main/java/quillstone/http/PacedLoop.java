package quillstone.http;

import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;
import quillstone.transport.thread.SocketThreads;

/** Has an event loop rest between rounds, as its {@link RoundPacer} says. Owned by that loop. */
final class PacedLoop {
  /** A round with this many requests may have left sockets unread, so no rest follows it. */
  private static final int FULL_ROUND = SocketThreads.SOCKETS_PER_ROUND / 2;

  final PauseWatch pauses;

  private final SingleThreadEventLoop loop;
  private final RoundPacer pacer = new RoundPacer(System.nanoTime());
  private final Runnable rest = this::rest;
  private long roundNanos = System.nanoTime();
  private boolean restIsDue;
  private int requestsInRound;
  private volatile double machineLoad;
  private volatile long spacingNanos;

  PacedLoop(SingleThreadEventLoop loop, ServerClock clock) {
    this.pauses = new PauseWatch(clock.nanos());
    this.loop = loop;
  }

  /** Any thread may call it. */
  void noteMachineLoad(double load) {
    machineLoad = load;
  }

  /** Any thread may call it. */
  long spacingNanos() {
    return spacingNanos;
  }

  void noteRequest() {
    planRest();
    requestsInRound += restIsDue ? 1 : 0;
  }

  void noteAnswer(long tookNanos) {
    pacer.answered(tookNanos, System.nanoTime());
    spacingNanos = pacer.spacingNanos(machineLoad);
    planRest();
  }

  private void planRest() {
    if (!restIsDue && spacingNanos > 0 && !loop.isShuttingDown()) {
      restIsDue = true;
      loop.executeAfterEventLoopIteration(rest);
    }
  }

  /** Neither a packet nor a task wakes a loop that rests here, so their senders gain too. */
  private void rest() {
    restIsDue = false;
    if (loop.pendingTasks() == 0 && requestsInRound < FULL_ROUND) {
      LockSupport.parkNanos(roundNanos + spacingNanos - System.nanoTime());
    }
    requestsInRound = 0;
    roundNanos = System.nanoTime();
  }
}
