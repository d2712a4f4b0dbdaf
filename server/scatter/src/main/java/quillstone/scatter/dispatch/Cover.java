package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import quillstone.scatter.dispatch.Liveness.State;

/**
 * Chooses the few leaves that get a tick's work, where leaves hold several copysets. Much of a
 * small job's cost is fixed, so each leaf that a search does without is time saved.
 *
 * <p>Each leaf has a price in time. Part of it is a <i>toll</i>, which rises for as long as work
 * waits longer there than elsewhere. So all askers come to load each leaf by its spare capacity,
 * whatever has taken the rest. See journal/prices.md.
 */
final class Cover {
  /** A leaf whose price is this much higher costs e times as much. */
  private static final double SCALE_NANOS = MILLISECONDS.toNanos(60);

  /** Opening a job costs as much as so many of its copysets. */
  private static final double FIXED_COST = 1.75;

  /** A toll grows by a leaf's excess wait in this time. A quicker one makes the askers herd. */
  private static final double TOLL_NANOS = MILLISECONDS.toNanos(330);

  private static final long MOST_TOLL_NANOS = MILLISECONDS.toNanos(40);

  /** Being chosen counts as this much wait, so that leaves take turns while none has a queue. */
  private static final long USE_NANOS = MILLISECONDS.toNanos(10);

  /** A longer wait is a stall, and a longer gap between ticks says nothing more of the waits. */
  private static final long MOST_WAIT_NANOS = MILLISECONDS.toNanos(60);

  private static final long MOST_GAP_NANOS = MILLISECONDS.toNanos(20);

  /** Each try but the first sees the prices off by up to this much. */
  private static final long NOISE_NANOS = MILLISECONDS.toNanos(17);

  /** On 27 leaves, 16 tries save a search one job and a half. More leaves get fewer. */
  private static final int MOST_TRIES = 16;

  private static final int LEAVES_TRIED = 512;
  private static final long SILENT_PRICE_NANOS = MILLISECONDS.toNanos(2_000);

  private final List<ShardQueue> queues;
  private final List<Peer> leaves;
  private final int[][] queuesOfLeaves;
  private final long[] tolls;
  private final long[] prices;
  private final double[] costs;
  private long lastNanos;

  Cover(List<ShardQueue> queues) {
    this.queues = queues;
    var held = new LinkedHashMap<Peer, List<Integer>>();
    for (int queue = 0; queue < queues.size(); queue++) {
      for (Peer leaf : queues.get(queue).peers()) {
        held.computeIfAbsent(leaf, _ -> new ArrayList<>()).add(queue);
      }
    }
    held.keySet().forEach(Cover::forget);
    if (held.values().stream().allMatch(its -> its.size() == 1)) {
      held.clear();
    }
    leaves = List.copyOf(held.keySet());
    queuesOfLeaves =
        held.values().stream()
            .map(its -> its.stream().mapToInt(queue -> queue).toArray())
            .toArray(int[][]::new);
    tolls = new long[leaves.size()];
    prices = new long[leaves.size()];
    costs = new double[leaves.size()];
  }

  /** Marks the leaves that this tick should do without. */
  void choose(RandomGenerator random, long nowNanos) {
    if (leaves.isEmpty()) {
      return;
    }
    adjustTolls(nowNanos);
    if (queues.stream().allMatch(ShardQueue::isEmpty)) {
      return;
    }
    for (int leaf = 0; leaf < prices.length; leaf++) {
      prices[leaf] = priceNanos(leaf, nowNanos);
      costs[leaf] = StrictMath.exp(prices[leaf] / SCALE_NANOS);
    }
    double least = Double.POSITIVE_INFINITY;
    long[] order = new long[prices.length];
    for (int tried = 0; tried < Math.clamp(LEAVES_TRIED / order.length, 1, MOST_TRIES); tried++) {
      for (int leaf = 0; leaf < order.length; leaf++) {
        long noiseNanos = tried == 0 ? 0 : random.nextLong(-NOISE_NANOS, NOISE_NANOS);
        order[leaf] = -(prices[leaf] + noiseNanos) * order.length + leaf;
      }
      Arrays.sort(order);
      least = tryDropping(order, least);
    }
  }

  /**
   * Drops each leaf in this order, unless it is the last of a copyset that has work. It keeps the
   * result if that is the cheapest yet, and returns the least cost.
   */
  private double tryDropping(long[] order, double least) {
    int[] left = new int[queues.size()];
    Arrays.setAll(left, at -> queues.get(at).isEmpty() ? 0 : queues.get(at).peers().size());
    double[] cheapest = new double[queues.size()];
    Arrays.fill(cheapest, Double.MAX_VALUE);
    boolean[] needed = new boolean[order.length];
    double cost = 0;
    for (long key : order) {
      int leaf = Math.floorMod(key, order.length);
      for (int queue : queuesOfLeaves[leaf]) {
        needed[leaf] |= left[queue] == 1;
      }
      for (int queue : queuesOfLeaves[leaf]) {
        if (needed[leaf]) {
          cheapest[queue] = Math.min(cheapest[queue], costs[leaf]);
        } else {
          left[queue]--;
        }
      }
      cost += needed[leaf] ? FIXED_COST * costs[leaf] : 0;
    }
    for (int queue = 0; queue < left.length; queue++) {
      cost += left[queue] > 0 ? cheapest[queue] : 0;
    }
    for (int leaf = 0; cost < least && leaf < needed.length; leaf++) {
      leaves.get(leaf).isSpared = !needed[leaf];
    }
    return Math.min(least, cost);
  }

  private long priceNanos(int leaf, long nowNanos) {
    Peer peer = leaves.get(leaf);
    long riskNanos = 0;
    for (int queue : queuesOfLeaves[leaf]) {
      riskNanos = Math.max(riskNanos, queues.get(queue).riskNanos(peer, nowNanos));
    }
    // This asker's backlog counts twice, since it is the freshest sign of all the others'.
    long backlogNanos = peer.costNanos(peer.calls.queuedShards());
    peer.surchargeNanos = tolls[leaf] + backlogNanos;
    long nanos = peer.lateNanos(nowNanos) + backlogNanos + peer.surchargeNanos + riskNanos;
    return peer.is(State.SILENT, nowNanos)
        ? SILENT_PRICE_NANOS
        : Math.min(nanos, SILENT_PRICE_NANOS / 2);
  }

  /** The tolls of the leaves that answer add up to about 0, and a silent one returns with that. */
  private void adjustTolls(long nowNanos) {
    double gain = Math.clamp(nowNanos - lastNanos, 0, MOST_GAP_NANOS) / TOLL_NANOS;
    lastNanos = nowNanos;
    long sumNanos = 0;
    int live = 0;
    for (int leaf = 0; leaf < tolls.length; leaf++) {
      Peer peer = leaves.get(leaf);
      if (!peer.is(State.SILENT, nowNanos)) {
        long waitNanos = Math.min(MOST_WAIT_NANOS, peer.wait.nanos(nowNanos));
        tolls[leaf] += (long) (gain * (waitNanos + (peer.isSpared ? 0 : USE_NANOS)));
        sumNanos += tolls[leaf];
        live++;
      }
    }
    for (int leaf = 0; leaf < tolls.length; leaf++) {
      tolls[leaf] =
          leaves.get(leaf).is(State.SILENT, nowNanos)
              ? 0
              : Math.clamp(tolls[leaf] - sumNanos / live, -MOST_TOLL_NANOS, MOST_TOLL_NANOS);
    }
  }

  private static void forget(Peer leaf) {
    leaf.isSpared = true;
    leaf.surchargeNanos = 0;
  }
}
