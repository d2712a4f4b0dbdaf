package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import quillstone.scatter.load.Clients.Call;

/**
 * What the clients saw while more was offered than a cluster can serve, or it stalled.
 *
 * @param served good answers a second
 * @param partial the share of the admitted queries that were not good
 * @param refusedAfterwards from half a second after the end
 */
record Surge(double served, double partial, long refused, long late, long refusedAfterwards) {
  /** Offers one rate, then another for so many seconds, and then the first again. */
  static Surge of(Shape shape, double usualRate, double rate, int seconds, long seed) {
    return run(new ModelCluster(shape, seed), usualRate, seconds, clients -> clients.setRate(rate));
  }

  /** Stops every data node for this long, once a second. */
  static Surge ofStalls(Shape shape, double rate, long stallMillis, int seconds, long seed) {
    var cluster = new ModelCluster(shape, seed);
    Runnable stall =
        () ->
            cluster
                .dataNodes
                .keySet()
                .forEach(node -> cluster.world.machine(node).pauseFor(stallMillis * MILLIS));
    return run(
        cluster,
        rate,
        seconds,
        _ -> {
          for (int second = 0; second < seconds; second++) {
            cluster.world.after(second * SECONDS, stall);
          }
        });
  }

  private static Surge run(
      ModelCluster cluster, double usualRate, int seconds, Consumer<Clients> begin) {
    var clients = new Clients(cluster, usualRate);
    cluster.world.runFor(2 * SECONDS);
    long startNanos = cluster.world.nanos();
    begin.accept(clients);
    cluster.world.runFor(seconds * SECONDS);
    long endNanos = cluster.world.nanos();
    clients.setRate(usualRate);
    cluster.world.runFor(2 * SECONDS);

    List<Call> calls = clients.dueBetween(startNanos, endNanos).toList();
    double good = (double) calls.stream().filter(Call::good).count();
    long refused = calls.stream().filter(call -> call.shed).count();
    return new Surge(
        good / seconds,
        1 - good / (double) (calls.size() - refused),
        refused,
        calls.stream().filter(call -> !call.inTime()).count(),
        clients.dueBetween(endNanos + SECONDS / 2, Long.MAX_VALUE).filter(c -> c.shed).count());
  }
}
