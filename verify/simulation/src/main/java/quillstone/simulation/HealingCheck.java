package quillstone.simulation;

import static quillstone.simulation.oracle.Promise.ACKNOWLEDGED_WRITES_SURVIVE;
import static quillstone.simulation.oracle.Promise.PROGRESS_AFTER_HEALING;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;

/** What a cluster must reach once nothing is wrong any more. */
public record HealingCheck(SimCluster cluster) {
  private static final long PATIENCE_NANOS = 30 * SECONDS;
  private static final long POLL_NANOS = 10 * MILLIS;

  /** Waits until every seat serves unmarked, no move is left, and all replicas are equal. */
  public void awaitRest() {
    var _ = awaitRestUnless(() -> false);
  }

  /** Does the same, but returns false once some shard is found to have no whole copy left. */
  public boolean awaitRestIfPossible() {
    return awaitRestUnless(() -> cluster.groups().stream().anyMatch(group -> !hasWholeCopy(group)));
  }

  private boolean awaitRestUnless(BooleanSupplier excused) {
    for (long waited = 0; ; waited += POLL_NANOS) {
      Supplier<String> ailment = ailment();
      if (ailment == null) {
        checkNothingWasLost();
        return true;
      }
      if (waited >= SECONDS && excused.getAsBoolean()) {
        return false;
      }
      if (waited >= PATIENCE_NANOS) {
        throw PROGRESS_AFTER_HEALING.broken(ailment.get() + "\n" + describeWaits());
      }
      cluster.world().runFor(POLL_NANOS);
    }
  }

  private static boolean hasWholeCopy(Group group) {
    return group.seats().stream()
        .anyMatch(seat -> seat.status() != Seat.Status.INCOMPLETE && seat.mark() == null);
  }

  private void checkNothingWasLost() {
    var floors = cluster.oracle().floors();
    for (Group group : cluster.groups()) {
      NodeId member = group.members().getFirst();
      floors.checkHeld(
          ACKNOWLEDGED_WRITES_SURVIVE,
          () -> "every replica",
          group.shards(),
          cluster.world().machine(member).boot().store()::peek);
    }
  }

  private @Nullable Supplier<String> ailment() {
    if (cluster.groups().isEmpty()
        || Client.all(cluster).size() < cluster.shape().withRole(Role.COORDINATOR).size()) {
      return () -> "the cluster has not formed, or a coordinator has not joined";
    }
    for (Group group : cluster.groups()) {
      if (group.moving() || !group.seats().stream().allMatch(seat -> isWell(seat, group))) {
        return () -> "not at rest: " + group;
      }
      for (int shard : group.shards()) {
        if (group.members().stream().map(node -> heads(node, shard)).distinct().count() > 1) {
          return () -> "replicas differ in shard " + shard + " of " + group;
        }
      }
      for (SimNode node : cluster.running()) {
        if (!group.concerns(node.id()) && node.boot().store().shards().intersects(group.shards())) {
          return () -> node.id() + " still holds shards of " + group;
        }
      }
    }
    return null;
  }

  private boolean isWell(Seat seat, Group group) {
    SimNode node = cluster.node(seat.node());
    return seat.serving() && seat.mark() == null && node != null && node.serves(group.shards());
  }

  private List<Head> heads(NodeId node, int shard) {
    return cluster.world().machine(node).boot().store().contents(shard).stream()
        .map(Change::head)
        .toList();
  }

  private String describeWaits() {
    var text = new StringBuilder();
    for (SimNode node : cluster.running()) {
      SimNode.Data data = node.data();
      if (data != null) {
        text.append("  ")
            .append(node.id())
            .append(": ")
            .append(data.replica().status())
            .append('\n');
      }
    }
    return text.toString();
  }
}
