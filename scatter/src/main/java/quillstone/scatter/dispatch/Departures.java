package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;

/**
 * Gathers that are about to leave. Those handed in during one turn of the loop leave together. The
 * later rounds of earlier queries wait for a batch that is nearly due, and so cost no message.
 */
public final class Departures {

  private final Loop loop;
  private final Consumer<List<Gather>> launch;
  private List<Gather> waiting = new ArrayList<>();
  private long batchDueNanos;
  private boolean leaving;
  private Loop.@Nullable Timer hold;

  Departures(Loop loop, Consumer<List<Gather>> launch) {
    this.loop = loop;
    this.launch = launch;
    this.batchDueNanos = loop.nanos();
  }

  /** A batch will be handed in by this time. */
  public void expectBatch(long dueNanos) {
    batchDueNanos = dueNanos;
  }

  boolean expectsBatchWithin(long nanos) {
    long waitNanos = batchDueNanos - loop.nanos();
    return waitNanos > 0 && waitNanos <= nanos;
  }

  public void add(Gather gather) {
    waiting.add(gather);
    long nowNanos = loop.nanos();
    long waitNanos = batchDueNanos - nowNanos;
    if (waitNanos <= 0 || waitNanos > gather.remainingNanos(nowNanos) / 3) {
      leave();
    } else if (hold == null) {
      hold = loop.schedule(waitNanos, this::leave);
    }
  }

  /** Sends off all that is waiting, at the end of this turn of the loop. */
  public void leave() {
    if (!leaving) {
      leaving = true;
      loop.execute(this::depart);
    }
  }

  private void depart() {
    leaving = false;
    if (hold != null) {
      hold.cancel();
      hold = null;
    }
    List<Gather> gathers = waiting;
    waiting = new ArrayList<>();
    if (!gathers.isEmpty()) {
      launch.accept(gathers);
    }
  }
}
