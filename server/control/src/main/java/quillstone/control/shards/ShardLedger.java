package quillstone.control.shards;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.wire.Added;

/**
 * All that the controllers know about shards. Nodes learn the groups. The logs change with every
 * report, and stay at the controllers.
 *
 * @param former null until that record is begun. Entries from before then must replay alike whether
 *     or not a snapshot covers them, so they cannot be what begins it
 * @param epochsAreCurrent whether every copy that the groups may have lost sight of is of an
 *     earlier epoch than theirs. That is not so after an upgrade or an accepted loss, until the
 *     first node starts
 */
public record ShardLedger(
    Groups groups,
    Map<NodeId, NodeLog> logs,
    @Added(1) @Nullable FormerHolders former,
    @Added(2) boolean epochsAreCurrent) {
  /**
   * A node's latest boot, and the furthest that its log is known to have reached.
   *
   * @param purged the shards that it has ever cleared off its disk, or null for none
   * @param declared whether it has said which of its copies {@link ShardCommand.Predates predate}
   *     the record of overrides
   * @param folder the data folder that it last used, or 0 if it has named none
   */
  public record NodeLog(
      long boot,
      LogPosition reported,
      @Added(1) @Nullable ShardSet purged,
      @Added(2) boolean declared,
      @Added(3) long folder) {
    /** The number of each folder that was made before folders had numbers. */
    public static final long UNNUMBERED_FOLDER = 1;

    static final NodeLog UNSEEN = new NodeLog(0, LogPosition.START, null, false, 0);

    NodeLog at(long newBoot, LogPosition newReport) {
      return new NodeLog(newBoot, newReport, purged, declared, folder);
    }

    NodeLog withPurged(ShardSet more) {
      return new NodeLog(boot, reported, purgedAnd(more), declared, folder);
    }

    NodeLog withDeclared(boolean hasDeclared) {
      return new NodeLog(boot, reported, purged, hasDeclared, folder);
    }

    NodeLog in(long newFolder) {
      return new NodeLog(boot, reported, purged, declared, newFolder);
    }

    /** The record of a node that has had the data role, in the given folder if that is not 0. */
    NodeLog adopted(long kept) {
      return in(kept != 0 ? kept : folder != 0 ? folder : UNNUMBERED_FOLDER);
    }

    /** Where it has last run, or 0 if it has never had the data role. */
    long folderInUse() {
      return folder == 0 && boot != 0 ? UNNUMBERED_FOLDER : folder;
    }

    ShardSet purgedAnd(ShardSet more) {
      return purged == null ? more : purged.union(more);
    }

    boolean isOutdatedBy(LogPosition logEnd) {
      return logEnd.boot() == boot && reported.isBefore(logEnd);
    }
  }

  /** The state after a command, and the command's outcome. */
  public record Applied(ShardLedger ledger, ShardOutcome outcome) {}

  /** A new cluster, in which no node has started. */
  public static ShardLedger initial(List<Copyset> copysets) {
    List<Group> groups = copysets.stream().map(ShardLedger::newGroup).toList();
    return new ShardLedger(new Groups(1, groups), Collections.emptySortedMap(), null, false);
  }

  public Applied apply(ShardCommand command) {
    return new Transition(this).apply(command);
  }

  public FormerHolders formerHolders() {
    return former == null ? FormerHolders.UNKNOWN : former;
  }

  /** Whether a report of this position would change anything. */
  public boolean isNews(NodeId node, LogPosition logEnd) {
    return logOf(node).isOutdatedBy(logEnd);
  }

  /**
   * Lost entries may have moved shards to any node. So the record of holders begins anew, and each
   * node must declare its copies again, which may be the only ones with the latest writes.
   */
  public ShardLedger afterLostEntries(Groups renewed) {
    var undeclared = new TreeMap<>(logs);
    undeclared.replaceAll((_, log) -> log.withDeclared(false));
    long view = Math.max(renewed.revision(), ViewFloors.beyond(groups.revision()));
    var lifted = new Groups(view, renewed.list().stream().map(g -> g.inView(view)).toList());
    return new ShardLedger(lifted, Collections.unmodifiableMap(undeclared), null, false)
        .with(formerHolders().afterLostEntries());
  }

  /** Whether an override has left out the node's copies, or may have before any was recorded. */
  public boolean mayHaveLeftOut(NodeId node) {
    return !logOf(node).declared() || !groups.leftOutAt(node).isEmpty();
  }

  /** The folder that each node last named, in order of name. */
  public Map<NodeId, Long> folders() {
    var folders = new TreeMap<NodeId, Long>();
    logs.forEach((node, log) -> folders.put(node, log.folder()));
    folders.values().removeIf(folder -> folder == 0);
    return folders;
  }

  /** The shards that the node has ever cleared off a disk. */
  public ShardSet purgedBy(NodeId node) {
    return logOf(node).purgedAnd(ShardSet.EMPTY);
  }

  public boolean hasStartedSince(NodeId node, long view) {
    return logOf(node).boot() >= view;
  }

  NodeLog logOf(NodeId node) {
    return logs.getOrDefault(node, NodeLog.UNSEEN);
  }

  ShardLedger with(NodeId node, NodeLog log) {
    var edited = new TreeMap<>(logs);
    edited.put(node, log);
    return new ShardLedger(groups, Collections.unmodifiableMap(edited), former, epochsAreCurrent);
  }

  ShardLedger withLogEnds(Map<NodeId, LogPosition> logEnds) {
    var edited = new TreeMap<>(logs);
    logEnds.forEach(
        (node, end) -> {
          if (isNews(node, end)) {
            edited.put(node, logOf(node).at(end.boot(), end));
          }
        });
    return new ShardLedger(groups, Collections.unmodifiableMap(edited), former, epochsAreCurrent);
  }

  ShardLedger with(Groups changed) {
    return new ShardLedger(changed, logs, former, epochsAreCurrent);
  }

  ShardLedger withCurrentEpochs(Groups renewed) {
    return new ShardLedger(renewed, logs, former, true);
  }

  ShardLedger with(FormerHolders changed) {
    return changed.equals(formerHolders())
        ? this
        : new ShardLedger(groups, logs, changed, epochsAreCurrent);
  }

  private static Group newGroup(Copyset copyset) {
    List<Seat> seats =
        copyset.nodes().stream().map(node -> new Seat(node, 0, Seat.Status.NEW, null)).toList();
    return new Group(copyset.shards(), 1, seats, null, null, false, List.of());
  }
}
