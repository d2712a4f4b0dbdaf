package quillstone.simulation.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardLedger;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.simulation.Dice;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.testkit.world.Drive;

/**
 * Destroys stored data, up to the edge of the promises: one node at a time may lose anything, or,
 * in a disaster, any number may lose what cannot go unnoticed. A loss past that edge is skipped.
 */
final class Disks {
  /** An old disk, and the controllers' revision when it was current. */
  private record Backup(Drive.Snapshot snapshot, long revision) {}

  private final SimCluster cluster;
  private final Dice dice;
  private final Weather weather;
  private final LogWatch logs = new LogWatch();
  private final Map<NodeId, List<Backup>> backups = new HashMap<>();

  /** The nodes that have lost data and not yet made up for it. */
  private final Set<NodeId> damaged = new LinkedHashSet<>();

  Disks(SimCluster cluster, Dice dice, Weather weather) {
    this.cluster = cluster;
    this.dice = dice;
    this.weather = weather;
    cluster.world().fabric().watch(logs::sent);
  }

  void backUp(NodeId node) {
    backups.computeIfAbsent(node, _ -> new ArrayList<>()).add(copyOf(node));
  }

  /** Stops the node and empties its disk. The action restarts it on the disk that it had. */
  Runnable takeOut(NodeId node) {
    cluster.world().machine(node).crash();
    Backup real = copyOf(node);
    wipe(node);
    return () -> {
      cluster.world().trace(() -> "FAULT " + node + " gets its earlier disk back");
      cluster.world().machine(node).crash();
      rollBack(node, real);
      cluster.start(node);
    };
  }

  private Backup copyOf(NodeId node) {
    Ledger ledger = cluster.register().ledger();
    return new Backup(drive(node).snapshot(), ledger == null ? 0 : ledger.groups().revision());
  }

  void wipe(NodeId node) {
    if (mayLose(node, /* noticed= */ true)) {
      logs.diskChanged(node);
      drive(node).wipe();
    }
  }

  void corruptShard(NodeId node) {
    if (mayLose(node, /* noticed= */ true)) {
      drive(node).corruptShard(dice.below(cluster.shape().shards()));
    }
  }

  void rollBack(NodeId node) {
    List<Backup> own = backups.get(node);
    if (own != null) {
      rollBack(node, dice.oneOf(own.getLast(), dice.among(own)));
    }
  }

  private void rollBack(NodeId node, Backup backup) {
    if (mayLose(node, isKnownToBeOld(node, backup))) {
      logs.diskChanged(node);
      drive(node).restore(backup.snapshot());
    }
  }

  void flipBit(NodeId node) {
    List<Disk.FileInfo> files =
        drive(node).files().stream().filter(file -> file.bytes() > 0).toList();
    if (!files.isEmpty() && mayLose(node, /* noticed= */ false)) {
      Disk.FileInfo file = dice.among(files);
      logs.diskChanged(node);
      drive(node).flipBit(file.name(), dice.random().nextLong(file.bytes() * Byte.SIZE));
    }
  }

  /** Returns whether the node may lose data now, and if so, takes it that it does. */
  boolean mayLose(NodeId node, boolean noticed) {
    if (weather == Weather.DISASTER) {
      return noticed;
    }
    damaged.removeIf(this::isRepaired);
    boolean alone = damaged.stream().allMatch(node::equals);
    if (alone) {
      damaged.add(node);
    }
    return alone;
  }

  /** Whether the node has reported its log in a boot that began after the backup. */
  private boolean isKnownToBeOld(NodeId node, Backup backup) {
    Ledger ledger = cluster.register().ledger();
    ShardLedger.NodeLog log = ledger == null ? null : ledger.shards().logs().get(node);
    return log != null && log.reported().boot() > backup.revision();
  }

  private boolean isRepaired(NodeId node) {
    return cluster.groups().stream()
        .allMatch(group -> group.leaving() == null && servesOrHasLeft(node, group));
  }

  private boolean servesOrHasLeft(NodeId id, Group group) {
    Seat seat = group.seatOf(id);
    SimNode node = cluster.node(id);
    return seat == null || (seat.serving() && node != null && node.serves(group.shards()));
  }

  private Drive drive(NodeId node) {
    return cluster.world().machine(node).drive();
  }
}
