package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import quillstone.scatter.load.Clients.Call;

/**
 * What the clients saw in one run. Shares leave out the huge queries, except for {@code late}.
 *
 * @param late the share answered after the deadline or never
 * @param hedged hedged shard searches, as a share of all that leaves ran
 * @param busiestSecond the most shard searches in a second, as a share of those its queries needed
 * @param goodAfterwards the share that was good in the third second after the run, after overload
 */
record Trial(
    double rate,
    double good,
    double shed,
    double late,
    double medianMillis,
    double p99Millis,
    double hedged,
    double busiestSecond,
    double messagesPerQuery,
    double goodAfterwards) {
  /** Faults are tried at this share of goodput. */
  static final double LOAD = 0.6;

  static final String HEADER =
      "| queries/s | complete in time | shed | late | p50 ms | p99 ms | hedges | busiest second"
          + " | messages a query |";

  private static final long WARM_UP_NANOS = 2 * SECONDS;

  static Trial run(Shape shape, Scenario scenario, double rate, int seconds, long seed) {
    var cluster = new ModelCluster(shape, seed);
    var clients = new Clients(cluster, rate);
    cluster.world.runFor(WARM_UP_NANOS);
    long searchesBefore = cluster.count("shard.searches");
    long hedgesBefore = cluster.count("shards.asked", "reason", "hedge");
    long messagesBefore = cluster.messagesSent();

    scenario.inflict(cluster, clients, rate, seconds * SECONDS);
    double busiest = 0;
    for (int second = 0; second < seconds; second++) {
      long rankedBefore = cluster.count("shard.searches", "task", "rank");
      cluster.world.runFor(SECONDS);
      long ranked = cluster.count("shard.searches", "task", "rank") - rankedBefore;
      long nowNanos = cluster.world.nanos();
      double needed =
          clients.dueBetween(nowNanos - SECONDS, nowNanos).count() * (double) Shape.SHARDS;
      busiest = Math.max(busiest, ranked / needed);
    }
    long endNanos = cluster.world.nanos();
    double searches = (double) (cluster.count("shard.searches") - searchesBefore);
    long hedges = cluster.count("shards.asked", "reason", "hedge") - hedgesBefore;
    long messages = cluster.messagesSent() - messagesBefore;
    cluster.world.runFor(
        (scenario == Scenario.OVERLOAD ? 3 * SECONDS : 0) + Clients.DEADLINE_NANOS);

    List<Call> all = clients.dueBetween(WARM_UP_NANOS, endNanos).toList();
    List<Call> ordinary = all.stream().filter(call -> !call.huge).toList();
    long[] waits =
        ordinary.stream().filter(call -> !call.shed).mapToLong(c -> c.tookNanos).sorted().toArray();
    return new Trial(
        rate,
        share(ordinary, Call::good),
        share(ordinary, call -> call.shed),
        share(all, call -> !call.inTime()),
        waits[waits.length / 2] / 1e6,
        waits[waits.length * 99 / 100] / 1e6,
        hedges / searches,
        busiest,
        (double) messages / all.size(),
        share(
            clients.dueBetween(endNanos + 2 * SECONDS, endNanos + 3 * SECONDS).toList(),
            Call::good));
  }

  /** The highest rate, to within 2% of the ceiling, at which 99.9% of queries are good. */
  static double goodput(Shape shape, int seconds, long seed) {
    double low = 0;
    double high = shape.ceiling();
    for (int step = 0; step < 6; step++) {
      double rate = (low + high) / 2;
      if (run(shape, Scenario.NONE, rate, seconds, seed).good >= 0.999) {
        low = rate;
      } else {
        high = rate;
      }
    }
    return low;
  }

  /** A row under {@link #HEADER}. */
  String row() {
    return String.format(
        Locale.ROOT,
        "| %.0f | %.3f%% | %.2f%% | %.3f%% | %.1f | %.1f | %.2f%% | %.0f%% | %.1f |",
        rate,
        100 * good,
        100 * shed,
        100 * late,
        medianMillis,
        Math.min(p99Millis, 9_999),
        100 * hedged,
        100 * busiestSecond,
        messagesPerQuery);
  }

  private static double share(List<Call> calls, Predicate<Call> wanted) {
    return (double) calls.stream().filter(wanted).count() / calls.size();
  }
}
