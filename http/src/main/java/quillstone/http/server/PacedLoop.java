package quillstone.http.server;

import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;

/** Has an event loop rest between rounds, as its {@link RoundPacer} says. Owned by that loop. */
final class PacedLoop {
  final PauseWatch pauses = new PauseWatch(System.nanoTime());

  private final SingleThreadEventLoop loop;
  private final RoundPacer pacer = new RoundPacer(System.nanoTime());
  private final Runnable rest = this::rest;
  private long roundNanos = System.nanoTime();
  private boolean restIsDue;

  PacedLoop(SingleThreadEventLoop loop) {
    this.loop = loop;
  }

  void noteRequest() {
    if (!restIsDue && pacer.spacingNanos() > 0 && !loop.isShuttingDown()) {
      restIsDue = true;
      loop.executeAfterEventLoopIteration(rest);
    }
  }

  void noteAnswer(long tookNanos) {
    pacer.answered(tookNanos, System.nanoTime());
    noteRequest();
  }

  /** Neither a packet nor a task wakes a loop that rests here, so their senders gain too. */
  private void rest() {
    restIsDue = false;
    if (loop.pendingTasks() == 0) {
      LockSupport.parkNanos(roundNanos + pacer.spacingNanos() - System.nanoTime());
    }
    roundNanos = System.nanoTime();
  }
}
