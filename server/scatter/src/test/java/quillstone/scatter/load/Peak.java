package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import quillstone.scatter.load.Clients.Call;

/**
 * What the clients saw of one-core leaves that differ twofold in speed, with slow shards on.
 *
 * @param searches the shard searches, as a share of those that the rankings needed
 * @param messages those sent by all nodes in a second
 * @param busy the share of the data nodes' time that they worked
 */
record Peak(List<Call> calls, long startNanos, double searches, double messages, double busy) {
  static final String HEADER =
      "| complete in time | refused | p50 ms | p99 ms | p99.9 ms | searches | messages a second | busy |";

  /** A narrower quiet cluster has fewer slow shards, so that as many of a leaf's jobs have one. */
  private static final double SLOW_SHARE_PER_NODE = 0.01 / 264;

  static Peak run(Shape shape, double rate, PeakFault fault, int seconds, long seed) {
    return run(new ModelCluster(shape, seed), rate, fault, seconds);
  }

  static Peak run(ModelCluster cluster, double rate, PeakFault fault, int seconds) {
    double slowShare =
        cluster.hosts.noisy()
            ? 0.01
            : Math.min(0.01, SLOW_SHARE_PER_NODE * cluster.dataNodes.size());
    for (ModelNode node : cluster.dataNodes.values()) {
      node.setSlowness(StrictMath.pow(2, cluster.world.random().nextDouble(-0.5, 0.5)));
      node.setSlowShare(slowShare);
      node.runUrgentFirst();
    }
    var clients = new Clients(cluster, rate);
    clients.surveyOneIn(cluster.hosts.noisy() ? 25 : 10);
    cluster.world.runFor(SECONDS / 2);
    long startNanos = cluster.world.nanos();
    long searchesBefore = cluster.count("shard.searches", "task", "rank");
    long messagesBefore = cluster.messagesSent();
    double workedBefore = cluster.workedNanos();
    fault.inflict(cluster, clients, seconds * SECONDS);
    cluster.world.runFor(seconds * SECONDS);
    long searches = cluster.count("shard.searches", "task", "rank") - searchesBefore;
    long messages = cluster.messagesSent() - messagesBefore;
    double busy = (cluster.workedNanos() - workedBefore) / SECONDS / seconds;
    List<Call> calls = clients.dueBetween(startNanos, cluster.world.nanos()).toList();
    cluster.world.runFor(Clients.DEADLINE_NANOS);
    return new Peak(
        calls,
        startNanos,
        (double) searches / calls.size() / Shape.SHARDS,
        (double) messages / seconds,
        busy);
  }

  double share(Predicate<Call> wanted) {
    return (double) calls.stream().filter(wanted).count() / calls.size();
  }

  /** How long after the fault began the last query was due that missed. */
  long lastMissNanos() {
    return calls.stream()
        .filter(call -> !call.good())
        .mapToLong(call -> call.dueNanos - startNanos)
        .max()
        .orElse(0);
  }

  /** A row under {@link #HEADER}. */
  String row() {
    long[] waits =
        calls.stream().filter(c -> !c.shed).mapToLong(c -> c.tookNanos).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "| %.3f%% | %.3f%% | %.0f | %.0f | %.0f | %.1f%% | %.0f | %.0f%% |",
        100 * share(Call::good),
        100 * share(call -> call.shed),
        waits[waits.length / 2] / 1e6,
        Math.min(9_999, waits[(int) (waits.length * 0.99)] / 1e6),
        Math.min(9_999, waits[(int) (waits.length * 0.999)] / 1e6),
        100 * searches,
        messages,
        100 * busy);
  }
}
