package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.runtime.Loop;
import quillstone.testkit.world.Delay;

/**
 * Imitates a replica's proofs without marks. Each copyset's takes a random time, and then needs a
 * turn on one of its peers' loops, so it waits while both are paused.
 */
final class ModelPeerProofs implements Prover {
  private static final long LOOK_NANOS = 40 * MILLIS;

  /** A copyset of the node, and the loops of its other two replicas. */
  static final class Copyset {
    private final ShardSet shards;
    private final List<Loop> peers;

    /** By reader and read. A pull serves every batch whose read is no later. */
    private final Map<Long, TreeMap<Long, Pull>> pulls = new HashMap<>();

    private long pulledNanos = Long.MIN_VALUE;

    Copyset(ShardSet shards, List<Loop> peers) {
      this.shards = shards;
      this.peers = peers;
    }
  }

  private static final class Pull {
    final Copyset copyset;
    final List<Runnable> onEnd = new ArrayList<>();
    boolean ended;

    Pull(Copyset copyset) {
      this.copyset = copyset;
    }
  }

  private final Loop loop;
  private final List<Copyset> copysets;
  private final Delay delay;

  ModelPeerProofs(Loop loop, List<Copyset> copysets, Delay delay) {
    this.loop = loop;
    this.copysets = copysets;
    this.delay = delay;
  }

  @Override
  public void prove(ShardSet shards, Evidence evidence, long patienceNanos, Verdict verdict) {
    var batch = new Batch(shards, verdict);
    for (Copyset copyset : copysets) {
      if (copyset.shards.intersects(shards)) {
        Pull pull = pullFor(copyset, (Evidence.ByPeer) evidence);
        batch.pulls.add(pull);
        if (!pull.ended) {
          pull.onEnd.add(batch::startIfProven);
        }
      }
    }
    batch.startIfProven();
    batch.await(patienceNanos);
  }

  @Override
  public void expect(Evidence.ByPeer evidence) {
    copysets.forEach(copyset -> pullFor(copyset, evidence));
  }

  private Pull pullFor(Copyset copyset, Evidence.ByPeer evidence) {
    var pulls = copyset.pulls.computeIfAbsent(evidence.reader(), _ -> new TreeMap<>());
    var earlier = pulls.ceilingEntry(evidence.read());
    if (earlier != null && evidence.reader() != 0) {
      return earlier.getValue();
    }
    var pull = new Pull(copyset);
    pulls.put(evidence.read(), pull);
    loop.schedule(
        delay.nanos(loop.random()),
        () -> copyset.peers.forEach(peer -> peer.execute(() -> loop.execute(() -> end(pull)))));
    return pull;
  }

  private void end(Pull pull) {
    pull.ended = true;
    pull.copyset.pulledNanos = loop.nanos();
    pull.onEnd.forEach(Runnable::run);
    pull.onEnd.clear();
  }

  private final class Batch {
    final List<Pull> pulls = new ArrayList<>();
    private final Verdict verdict;
    private ShardSet waiting;

    Batch(ShardSet shards, Verdict verdict) {
      this.waiting = shards;
      this.verdict = verdict;
    }

    void startIfProven() {
      if (!waiting.isEmpty() && pulls.stream().allMatch(pull -> pull.ended)) {
        verdict.fresh(waiting);
        waiting = ShardSet.EMPTY;
      }
    }

    void await(long leftNanos) {
      if (!waiting.isEmpty()) {
        long nanos = Math.min(LOOK_NANOS, leftNanos);
        loop.schedule(nanos, () -> look(leftNanos - nanos));
      }
    }

    private void look(long leftNanos) {
      for (Pull pull : List.copyOf(pulls)) {
        boolean lively = pull.copyset.pulledNanos >= loop.nanos() - 2 * LOOK_NANOS;
        if (!pull.ended && (leftNanos == 0 || !lively)) {
          pulls.remove(pull);
          verdict.unproven(waiting.intersect(pull.copyset.shards));
          waiting = waiting.minus(pull.copyset.shards);
        }
      }
      startIfProven();
      await(leftNanos);
    }
  }
}
