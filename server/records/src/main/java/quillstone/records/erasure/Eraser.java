package quillstone.records.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.RedactedFailure;
import quillstone.records.erasure.Messages.Ask;
import quillstone.records.erasure.Messages.Report;

/**
 * Makes one data node's passes, one at a time, and says which takedowns they have covered. Owned by
 * the replica's loop.
 */
public final class Eraser {
  private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_NANOS = SECONDS.toNanos(30);

  /**
   * Some 20 MB of heap, and as much for the hashes of 2.4 million more. Others wait for another
   * pass.
   */
  private static final int KEYS_PER_NODE = 200_000;

  /** A report takes in shards until it has so many, and so holds 10 MB of the longest ids. */
  private static final int KEYS_PER_REPORT = 10_000;

  private final Loop loop;
  private final Network.Port<Report> port;
  private final Copies copies;
  private final PassSchedule schedule;
  private final long periodNanos;
  private final long spareNanos;
  private final Counter passes;

  /** By shard, what the latest pass to succeed has covered. */
  private final Map<Integer, OpenTakedowns> erased = new TreeMap<>();

  /**
   * By shard that serves, the number of its <em>spell</em>: a stretch of unbroken service. A copy
   * is replaced only between spells. A view is no guide, since it changes with other collections
   * too.
   */
  private final Map<Integer, Long> spells = new TreeMap<>();

  private volatile BooleanSupplier withholds = () -> false;
  private long lastSpell;

  /** Those that have begun to serve since the last tick. */
  private ShardSet recovered = ShardSet.EMPTY;

  private ShardSet serving = ShardSet.EMPTY;
  private ShardSet wanted = ShardSet.EMPTY;
  private volatile boolean passing;
  private volatile long passBeganNanos;
  private long retryNanos;

  /** The shards that their latest pass did not erase. */
  private volatile ShardSet failed = ShardSet.EMPTY;

  private Eraser(Loop loop, Network network, Copies copies, Duration within, MeterRegistry meters) {
    this.loop = loop;
    this.port = network.port(Messages.REPORT);
    this.copies = copies;
    this.schedule = new PassSchedule(within, network.self(), loop.nanos());
    this.periodNanos = schedule.periodNanos;
    this.spareNanos = schedule.spareNanos;
    this.passes = meters.counter("quillstone.erasure.passes");
    TimeGauge.builder(
            "quillstone.erasure.running",
            () -> passing ? loop.nanos() - passBeganNanos : 0,
            NANOSECONDS)
        .register(meters);
    TimeGauge.builder("quillstone.erasure.last.pass", schedule::tookNanos, NANOSECONDS)
        .register(meters);
  }

  /**
   * Starts the passes.
   *
   * @param watchServing has a watcher told of the shards that serve, at once and at every change
   */
  public static Eraser start(
      Loop loop,
      Network network,
      Copies copies,
      Consumer<Consumer<ShardSet>> watchServing,
      Duration within,
      MeterRegistry meters) {
    var eraser = new Eraser(loop, network, copies, within, meters);
    network.listen(Messages.ASK, loop, eraser::receive);
    loop.execute(
        () -> {
          watchServing.accept(eraser::noteServing);
          eraser.tick();
        });
    return eraser;
  }

  /** Any thread may call it. */
  public List<HealthProblem> problems(boolean keepsDamagedFiles) {
    ShardSet unerased = failed.intersect(copies.store().shards());
    boolean overdue = schedule.isOverdue(loop.nanos());
    if (keepsDamagedFiles && (overdue || !unerased.isEmpty())) {
      return List.of(
          HealthProblem.yellow(
              "erasure waits until this node has let go of its damaged files, which may have any text"));
    }
    if (!unerased.isEmpty()) {
      return List.of(
          HealthProblem.yellow(
              "the erasure of %d shards has failed, as it does on a full disk or beside an unknown index's folder: see the node's log"
                  .formatted(unerased.size())));
    }
    return schedule.lateness(loop.nanos()).map(HealthProblem::yellow).stream().toList();
  }

  /**
   * How far erasure must come before the node's other work, from 0 to 1. It rises once a pass has
   * used up its spare time, and is 1 for the second half of the time that the pass has. That counts
   * from when the pass was due, since one that begins late has no longer. Any thread may call it.
   */
  public double haste() {
    return passing ? schedule.haste(loop.nanos()) : 0;
  }

  /** Has the racks of these members begin their passes in turn. Any thread may call it. */
  public void takeTurnsAmong(Supplier<List<Member>> members) {
    schedule.takeTurnsAmong(members);
  }

  /** Has it answer no poll while this holds. Any thread may call it. */
  public void withholdReportsWhile(BooleanSupplier condition) {
    withholds = condition;
  }

  private void noteServing(ShardSet now) {
    for (int shard : serving.minus(now)) {
      spells.remove(shard);
    }
    for (int shard : now.minus(serving)) {
      spells.put(shard, ++lastSpell);
    }
    recovered = recovered.union(now.minus(serving));
    serving = now;
  }

  private long spellOf(int shard) {
    return spells.getOrDefault(shard, 0L);
  }

  private void tick() {
    loop.schedule(Math.min(TICK_NANOS, periodNanos), this::tick);
    ShardSet fresh = recovered;
    recovered = ShardSet.EMPTY;
    long leftNanos = schedule.nanosToNext(loop.nanos());
    if (leftNanos <= 0) {
      pass(ShardSet.ALL);
    } else if (!fresh.isEmpty()) {
      // A replica that has just recovered may have an old disk, or a peer's files. The node's other
      // shards are left to their turn, unless this pass could hold that up.
      pass(fresh.equals(serving) || leftNanos < periodNanos / 2 ? ShardSet.ALL : fresh);
    } else if (!passing && loop.nanos() - retryNanos >= 0) {
      pass(failed);
    }
  }

  /** Has a pass over the log and these shards, or more, begin now or after the present one. */
  private void pass(ShardSet shards) {
    wanted = wanted.union(shards);
    if (passing || wanted.isEmpty()) {
      return;
    }
    ShardSet chosen = wanted;
    long beganNanos = loop.nanos();
    wanted = ShardSet.EMPTY;
    passBeganNanos = beganNanos;
    passing = true;
    if (chosen.equals(ShardSet.ALL)) {
      schedule.noteBegun(beganNanos);
    }
    // Lists first and erases afterwards: a pass covers only the takedowns that came before it.
    var found = new TreeMap<Integer, OpenTakedowns>();
    loop.when(
        list(chosen, found).thenComposeAsync(_ -> copies.erase(chosen, spareNanos), loop),
        left -> {
          passes.increment();
          found.keySet().removeIf(left::contains);
          erased.keySet().removeIf(chosen.minus(left)::contains);
          erased.putAll(found);
          if (chosen.equals(ShardSet.ALL)) {
            schedule.noteEnded(beganNanos, loop.nanos());
          }
          ended(chosen, left);
        },
        failure -> {
          LOG.warn(
              "erasure failed, and will be tried again: {}", RedactedFailure.describe(failure));
          ended(chosen, chosen);
        });
  }

  private void ended(ShardSet chosen, ShardSet left) {
    failed = failed.minus(chosen).union(left);
    retryNanos = loop.nanos() + Math.min(periodNanos, RETRY_NANOS);
    passing = false;
    pass(ShardSet.EMPTY);
  }

  /** Lists the copies that serve, a shard at a time, since writes need the same threads. */
  private CompletableFuture<Void> list(ShardSet shards, Map<Integer, OpenTakedowns> found) {
    ShardSet held = copies.store().shards();
    int share = KEYS_PER_NODE / Math.max(1, held.size());
    int limit = Math.min(KEYS_PER_REPORT, share);
    CompletableFuture<Void> listed = completedFuture(null);
    for (int shard : serving.intersect(shards).intersect(held)) {
      long spell = spellOf(shard);
      listed =
          listed
              .thenCompose(_ -> OpenTakedowns.list(copies.store(), shard, spell, limit, share))
              .thenAcceptAsync(open -> found.put(shard, open), loop)
              // The shard has been dropped or lost meanwhile.
              .exceptionally(_ -> null);
    }
    return listed;
  }

  private void receive(NodeId from, Ask ask) {
    if (withholds.getAsBoolean()) {
      return;
    }
    var lists = new TreeMap<Integer, OpenTakedowns>();
    ShardSet answered = ShardSet.EMPTY;
    int keys = 0;
    for (int shard : ask.shards()) {
      OpenTakedowns open = erased.get(shard);
      if (keys >= KEYS_PER_REPORT) {
        break;
      }
      answered = answered.union(ShardSet.of(shard));
      // In another spell this node may have a different copy, which that pass did not erase.
      if (open != null && open.spell() == spellOf(shard)) {
        lists.put(shard, open);
        keys += open.keys().size();
      }
    }
    report(from, ask.id(), answered, lists);
  }

  private void report(NodeId to, long id, ShardSet shards, Map<Integer, OpenTakedowns> lists) {
    var checks = new TreeMap<Integer, CompletableFuture<OpenTakedowns>>();
    lists.forEach((shard, open) -> checks.put(shard, open.stillOpen(copies.store())));
    loop.when(
        CompletableFuture.allOf(checks.values().toArray(CompletableFuture<?>[]::new)),
        _ -> {
          var keys = new ArrayList<Key>();
          long omitted = 0;
          ShardSet needingAPass = shards.filter(shard -> !lists.containsKey(shard));
          for (var check : checks.entrySet()) {
            int shard = check.getKey();
            OpenTakedowns open = check.getValue().join();
            keys.addAll(open.keys());
            omitted += open.omitted();
            if (open.isCutShort() && (open.keys().isEmpty() || !open.equals(lists.get(shard)))) {
              needingAPass = needingAPass.union(ShardSet.of(shard));
            }
            erased.replace(shard, lists.get(shard), open);
          }
          port.send(to, new Report(id, shards, keys, keys.size() + omitted));
          if (!passing) {
            pass(needingAPass.intersect(serving).minus(failed));
          }
        },
        _ -> {});
  }
}
