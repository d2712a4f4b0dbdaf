package quillstone.scatter.dispatch;

import java.util.*;
import java.util.random.RandomGenerator;

final class Cover {
  private final List<ShardQueue> queues;
  private final List<Peer> leaves;
  private final int[][] queuesOf;
  private final int[][] leavesOf;
  private final int askers;
  private long last;

  Cover(List<ShardQueue> queues, int askers) {
    this.queues = queues;
    this.askers = Math.max(1, askers);
    leaves = queues.stream().flatMap(q -> q.peers().stream()).distinct().toList();
    leavesOf = queues.stream().map(q -> q.peers().stream().mapToInt(leaves::indexOf).toArray()).toArray(int[][]::new);
    queuesOf = leaves.stream().map(p -> java.util.stream.IntStream.range(0, queues.size()).filter(i -> queues.get(i).peers().contains(p)).toArray()).toArray(int[][]::new);
  }

  void choose(RandomGenerator random, long nowNanos) {
    int n = leaves.size();
    double sum = 0;
    int live = 0;
    double dt = Math.min(nowNanos - last, 20e6);
    last = nowNanos;
    for (Peer p : leaves) {
      if (!p.is(Liveness.State.SILENT, nowNanos)) {
        p.lead += T.K * askers * p.givenNanos + T.GAMMA * dt * Math.min(60e6, p.wait.nanos(nowNanos)) / 1e8;
        sum += p.lead;
        live++;
      }
      p.givenNanos = 0;
    }
    double[] price = new double[n];
    for (int i = 0; i < n; i++) {
      Peer p = leaves.get(i);
      boolean silent = p.is(Liveness.State.SILENT, nowNanos);
      p.lead = silent ? 0 : Math.clamp(p.lead - sum / live, -T.B, T.B);
      double risk = 0;
      for (int q : queuesOf[i]) risk = Math.max(risk, queues.get(q).standingRiskNanos(p));
      price[i] = silent ? 1e10 : p.lead + T.TOLD * p.backlog(nowNanos) + T.OWN * p.costNanos(p.calls.queuedShards()) + ShardQueue.lateNanos(p, nowNanos) + risk + T.RAW * Math.min(p.wait.nanos(nowNanos), WaitEstimate.LATE_NANOS);
    }
    for (int i = 0; i < n; i++) leaves.get(i).extra = leaves.get(i).lead + T.TOLD * leaves.get(i).backlog(nowNanos);
    double best = Double.MAX_VALUE;
    for (int t = 0; t < T.TRIES; t++) {
      double[] noisy = price.clone();
      for (int i = 0; i < n && t > 0; i++) noisy[i] += T.NOISE * random.nextGaussian();
      Integer[] order = new Integer[n];
      Arrays.setAll(order, i -> i);
      Arrays.sort(order, Comparator.comparingDouble(i -> -noisy[i]));
      int[] left = new int[queues.size()];
      Arrays.setAll(left, q -> queues.get(q).isEmpty() ? 99 : leavesOf[q].length);
      boolean[] open = new boolean[n];
      double cost = 0;
      for (int i : order) {
        for (int q : queuesOf[i]) open[i] |= left[q] == 1;
        if (open[i]) cost += Math.exp(price[i] / T.TAU) * 1.75;
        else for (int q : queuesOf[i]) left[q]--;
      }
      for (int q = 0; q < left.length; q++) {
        double least = 1e11;
        for (int i : leavesOf[q]) if (open[i]) least = Math.min(least, price[i]);
        if (left[q] < 10) cost += Math.exp(least / T.TAU);
      }
      if (cost < best || t == 0) {
        best = cost;
        for (int i = 0; i < n; i++) leaves.get(i).covers = open[i];
      }
    }
  }
}
