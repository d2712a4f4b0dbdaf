package quillstone.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardTally;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Dispatcher;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.PartMerger;
import quillstone.scatter.message.ShardReply.Outlook;
import quillstone.scatter.serve.RequestServer;
import quillstone.scatter.serve.ShardJob;

/**
 * The middle of the query path in a large cluster. It answers as a leaf does, for a cell of the
 * shards, and finds the answers as a coordinator does. Owned by its loop.
 */
public final class SearchRelay implements RequestServer.Worker {
  /** With less time left, what holds up a job could not reach its coordinator before the cutoff. */
  private static final long LAST_LOOK_NANOS = MILLISECONDS.toNanos(20);

  private final Loop loop;
  private final Dispatcher dispatcher;
  private final BooleanSupplier leaving;
  private final Allowance memory;
  private final RecentHoldups holdups = new RecentHoldups();

  private SearchRelay(Loop loop, Dispatcher dispatcher, BooleanSupplier leaving, Allowance memory) {
    this.leaving = leaving;
    this.memory = memory;
    this.loop = loop;
    this.dispatcher = dispatcher;
  }

  /** Any thread may call it. */
  public static void start(
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      ScatterSettings settings,
      MeterRegistry meters) {
    start(loop, network, maps, settings, () -> false, meters);
  }

  /** The same for a node that may get leave to stop, after which askers prefer its fellows. */
  public static void start(
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      ScatterSettings settings,
      BooleanSupplier leaving,
      MeterRegistry meters) {
    start(loop, network, maps, settings, leaving, meters, Allowance.of(HeapShare.MERGED_FINDINGS));
  }

  /** The same, with this memory for the large findings that it holds back. */
  static void start(
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      ScatterSettings settings,
      BooleanSupplier leaving,
      MeterRegistry meters,
      Allowance memory) {
    var dispatcher = Dispatcher.start(Level.RELAY, loop, network, maps, settings, meters);
    RequestServer.start(
        Level.RELAY, loop, network, new SearchRelay(loop, dispatcher, leaving, memory));
  }

  @Override
  public void work(Evidence evidence, List<ShardJob> jobs) {
    for (ShardJob job : jobs) {
      if (ShardTally.fits(job.shards())) {
        new RelayedJob(job, evidence).start();
      } else {
        job.decline(job.shards());
      }
    }
  }

  @Override
  public long queueNanos() {
    return dispatcher.queueNanos();
  }

  @Override
  public Outlook outlook() {
    return new Outlook(
        dispatcher.outlook().unreached(),
        false,
        leaving.getAsBoolean(),
        holdups.list(loop.nanos()));
  }

  /**
   * Merges a job's parts until all are there. After a third of its time it passes on what it has,
   * so that a late copyset costs only its own shards. That must be well before half time, when the
   * coordinator starts its backup over the shards that have answered. Those that it cannot ask for,
   * it declines. If there is no room to hold its parts, it passes them on as they come.
   */
  private final class RelayedJob implements Gather.Listener {
    private final ShardJob job;
    private final Task task;
    private final Gather gather;
    private PartMerger held;
    private long chargedBytes;
    private long unchargedBytes;

    /** Its asker's floor, or the bar of the best part that it has passed on. */
    private ScoreFloor passedBar;

    private boolean holding = true;
    private Loop.Timer holdTime = () -> {};

    RelayedJob(ShardJob job, Evidence evidence) {
      this.job = job;
      task = job.task().task();
      held = new PartMerger(task, job.shards());
      passedBar = job.floor();
      boolean urgent = task instanceof Task.Measure;
      gather =
          new Gather(job.task(), job.shards(), () -> evidence, job.cutoffNanos(), urgent, this);
    }

    void start() {
      holdTime = loop.schedule(leftNanos() / 3, this::stopHolding);
      job.onCancel(this::cancel);
      dispatcher.submit(gather);
    }

    @Override
    public void found(Part part) {
      unchargedBytes += part.heapBytes();
      held.add(part);
      if (!holding || !tryCharge()) {
        release();
      }
    }

    @Override
    public ScoreFloor floor() {
      return passedBar.max(held.bar());
    }

    @Override
    public void stalled() {
      gather.end();
    }

    @Override
    public void ended() {
      holdTime.cancel();
      release();
      job.decline(gather.missing());
    }

    @Override
    public boolean wantsHoldup() {
      return false;
    }

    private long leftNanos() {
      return job.cutoffNanos() - loop.nanos();
    }

    private void stopHolding() {
      holdTime = loop.schedule(leftNanos() * 2 / 3, this::noteHoldup);
      release();
    }

    private void noteHoldup() {
      holdups.note(gather, loop.nanos());
      if (leftNanos() > LAST_LOOK_NANOS) {
        holdTime = loop.schedule(leftNanos() / 2, this::noteHoldup);
      }
    }

    private boolean tryCharge() {
      if (unchargedBytes > Finding.SMALL_BYTES) {
        if (!memory.tryTake(unchargedBytes, 0)) {
          return false;
        }
        chargedBytes += unchargedBytes;
        unchargedBytes = 0;
      }
      return true;
    }

    private void cancel() {
      gather.cancel();
      holdTime.cancel();
      dropHeld();
    }

    private void release() {
      holding = false;
      passedBar = floor();
      job.answer(held.merged());
      dropHeld();
    }

    private void dropHeld() {
      memory.release(chargedBytes);
      chargedBytes = 0;
      unchargedBytes = 0;
      held = new PartMerger(task, job.shards());
    }
  }
}
