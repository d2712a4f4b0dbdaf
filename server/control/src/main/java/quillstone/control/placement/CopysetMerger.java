package quillstone.control.placement;

import static java.util.Comparator.comparingInt;

import java.util.List;
import java.util.Optional;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;

/**
 * Finds the next move by which a small copyset joins another. Balancing and repair cut such pieces
 * off, and each costs every query a message and a job.
 *
 * <p>Invariant: merging ends. A step takes a whole copyset one node nearer to another, and the
 * nearest pair always goes first, so three steps at most leave one copyset fewer. No step takes a
 * node out of balance, so none is undone.
 */
final class CopysetMerger {
  /** Bounds its time on the controller's loop, to a few ms. */
  private static final int PAIRS_PER_ROUND = 5_000;

  private record Step(BeginMove move, int distance) {}

  private final NodeQuotas quotas;
  private final PlannedPlacement picture;

  CopysetMerger(NodeQuotas quotas, PlannedPlacement picture) {
    this.quotas = quotas;
    this.picture = picture;
  }

  /** Nothing else may be moving. A copyset is taken only if one move holds it all. */
  Optional<BeginMove> next(List<Copyset> copysets, int shardsPerMove) {
    List<Copyset> bySize =
        copysets.stream()
            .sorted(comparingInt(CopysetMerger::size).thenComparingInt(set -> set.shards().next(0)))
            .toList();
    return bySize.stream()
        .limit(PAIRS_PER_ROUND / bySize.size())
        .filter(small -> size(small) <= shardsPerMove)
        .flatMap(small -> bySize.stream().flatMap(other -> stepToward(small, other).stream()))
        .min(comparingInt(Step::distance))
        .map(Step::move);
  }

  private Optional<Step> stepToward(Copyset small, Copyset other) {
    List<NodeId> leaving = small.nodes().stream().filter(n -> !other.nodes().contains(n)).toList();
    List<NodeId> coming = other.nodes().stream().filter(n -> !small.nodes().contains(n)).toList();
    int shards = size(small);
    if (quotas.roomInCopyset(other.nodes(), size(other)) < shards
        || !leaving.stream().allMatch(node -> staysBalanced(node, -shards))
        || !coming.stream().allMatch(node -> staysBalanced(node, shards))) {
      return Optional.empty();
    }
    for (NodeId from : leaving) {
      for (NodeId to : coming) {
        List<NodeId> after = PlannedPlacement.replaced(small.nodes(), from, to);
        if (quotas.countRacks(after) == quotas.racksPossible()) {
          return Optional.of(new Step(new BeginMove(small.shards(), from, to), leaving.size()));
        }
      }
    }
    return Optional.empty();
  }

  private boolean staysBalanced(NodeId node, int change) {
    return Math.abs(picture.load(node) + change - quotas.share(node)) <= quotas.slack(node);
  }

  private static int size(Copyset copyset) {
    return copyset.shards().size();
  }
}
