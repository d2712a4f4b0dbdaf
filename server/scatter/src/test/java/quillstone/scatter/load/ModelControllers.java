package quillstone.scatter.load;

import static quillstone.model.freshness.LogPosition.START;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Loop;
import quillstone.testkit.world.Delay;

/** Controllers that give the marks that they are told to, and whose majority comes and goes. */
final class ModelControllers {
  private static final long TIMEOUT_NANOS = 75 * MILLIS;

  private final Delay read;
  private final List<Runnable> unanswered = new ArrayList<>();
  private Evidence marks = new Evidence.ByMarks(0, List.of(), List.of());
  private boolean away;

  ModelControllers(Delay read) {
    this.read = read;
  }

  /** From now on these nodes are marked in all their shards, and no other is. */
  void mark(List<NodeId> nodes, ShardMap map) {
    var all = new ArrayList<Mark>();
    for (ShardMap.Copyset copyset : map.copysets()) {
      for (NodeId node : copyset.nodes().stream().filter(nodes::contains).toList()) {
        List<NodeId> peers = copyset.nodes().stream().filter(peer -> !peer.equals(node)).toList();
        all.add(new Mark(copyset.shards(), node, peers.getFirst(), START, peers.getLast(), START));
      }
    }
    marks = new Evidence.ByMarks(0, List.of(), all);
  }

  void setAway(boolean away) {
    this.away = away;
    unanswered.forEach(Runnable::run);
    unanswered.clear();
  }

  EvidenceSource askedFrom(Loop loop) {
    return () -> {
      var evidence = new CompletableFuture<Evidence>();
      Runnable answer =
          () -> loop.schedule(read.nanos(loop.random()), () -> evidence.complete(marks));
      if (away) {
        unanswered.add(answer);
        loop.schedule(TIMEOUT_NANOS, () -> evidence.complete(new Evidence.ByPeer()));
      } else {
        answer.run();
      }
      return evidence;
    };
  }
}
