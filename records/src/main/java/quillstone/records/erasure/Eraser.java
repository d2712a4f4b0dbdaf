package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.store.ShardStore;
import quillstone.records.erasure.Messages.Order;
import quillstone.records.erasure.Messages.Report;

/** Makes one data node's passes, one at a time. Owned by the replica's loop. */
public final class Eraser {
  private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_NANOS = SECONDS.toNanos(30);

  /** Those that are no longer held count too. */
  private static final ShardSet EVERY_SHARD = ShardSet.range(0, ShardSet.MAX_SHARDS);

  /**
   * The node's copies.
   *
   * @param serving the shards that have caught up since the node started
   * @param trimLog completes once no log file holds anything taken in before the call
   */
  public record Copies(
      ShardStore store, Supplier<ShardSet> serving, Supplier<CompletableFuture<Void>> trimLog) {}

  private record Job(long id, CompletableFuture<ShardSet> doubtful) {}

  private final Loop loop;
  private final Network.Port<Report> port;
  private final Copies copies;
  private final long periodNanos;
  private final Counter passes;
  private final Map<NodeId, Job> latestJobs = new HashMap<>();
  private ShardSet serving = ShardSet.EMPTY;
  private long dueNanos;
  private boolean passing;
  private ShardSet nextShards = ShardSet.EMPTY;
  private @Nullable CompletableFuture<Void> nextPass;

  private Eraser(Loop loop, Network network, Copies copies, Duration within, MeterRegistry meters) {
    this.loop = loop;
    this.port = network.port(Messages.REPORT);
    this.copies = copies;
    // A takedown waits half of its time at most for a pass, which leaves the pass the other half.
    this.periodNanos = within.toNanos() / 2;
    this.passes = meters.counter("quillstone.erasure.passes");
    this.dueNanos = loop.nanos() + periodNanos;
  }

  public static void start(
      Loop loop, Network network, Copies copies, Duration within, MeterRegistry meters) {
    var eraser = new Eraser(loop, network, copies, within, meters);
    network.listen(Messages.ORDER, loop, eraser::receive);
    loop.execute(eraser::tick);
  }

  private void tick() {
    loop.schedule(TICK_NANOS, this::tick);
    // A replica that has just recovered may have an old disk, or a peer's files.
    boolean recovered = !serving.containsAll(copies.serving.get());
    serving = copies.serving.get();
    if (recovered || loop.nanos() - dueNanos >= 0) {
      var _ = pass(EVERY_SHARD);
    }
  }

  private void receive(NodeId from, Order order) {
    Job job = latestJobs.get(from);
    if (job == null || job.id != order.id() || job.doubtful.isCompletedExceptionally()) {
      job = new Job(order.id(), carryOut(order));
      latestJobs.put(from, job);
      report(from, job);
    } else if (job.doubtful.isDone()) {
      report(from, job);
    }
  }

  private void report(NodeId to, Job job) {
    loop.when(job.doubtful, doubtful -> port.send(to, new Report(job.id, doubtful)), _ -> {});
  }

  /** Looks first and erases afterwards: a pass covers only the takedowns that came before it. */
  private CompletableFuture<ShardSet> carryOut(Order order) {
    ShardSet held = copies.store.shards();
    List<Key> keys = order.takenDown().stream().filter(key -> held.contains(key.shard())).toList();
    ShardSet misplaced =
        ShardSet.of(order.takenDown(), Key::shard)
            .minus(held)
            .union(order.foreign().intersect(held));
    ShardSet covered = order.takenDown().isEmpty() ? order.foreign().minus(held) : EVERY_SHARD;
    return copies
        .store
        .heads(keys)
        .thenApply(Eraser::lackingTakedowns)
        .thenComposeAsync(behind -> pass(covered).thenApply(_ -> misplaced.union(behind)), loop);
  }

  private static ShardSet lackingTakedowns(List<Head> heads) {
    List<Head> lacking = heads.stream().filter(head -> !head.version().takenDown()).toList();
    return ShardSet.of(lacking, head -> head.key().shard());
  }

  /** The end of a pass over the log and these shards, or more, that begins after this call. */
  private CompletableFuture<Void> pass(ShardSet shards) {
    nextShards = nextShards.union(shards);
    CompletableFuture<Void> pass = nextPass == null ? new CompletableFuture<>() : nextPass;
    nextPass = pass;
    beginNext();
    return pass;
  }

  private void beginNext() {
    CompletableFuture<Void> pass = nextPass;
    if (passing || pass == null) {
      return;
    }
    nextPass = null;
    passing = true;
    ShardSet shards = nextShards;
    nextShards = ShardSet.EMPTY;
    if (shards.equals(EVERY_SHARD)) {
      dueNanos = loop.nanos() + periodNanos;
    }
    loop.when(
        copies.trimLog.get().thenCompose(_ -> copies.store.erase(shards, periodNanos / 4)),
        left -> {
          if (!left.isEmpty()) {
            pass.completeExceptionally(new IllegalStateException("no room to erase " + left));
            dueNanos = loop.nanos() + Math.min(periodNanos, RETRY_NANOS);
            ended();
            return;
          }
          passes.increment();
          pass.complete(null);
          ended();
        },
        failure -> {
          LOG.warn(
              "erasure failed, and will be tried again: {}", RedactedFailure.describe(failure));
          pass.completeExceptionally(failure);
          dueNanos = loop.nanos() + Math.min(periodNanos, RETRY_NANOS);
          ended();
        });
  }

  private void ended() {
    passing = false;
    beginNext();
  }
}
