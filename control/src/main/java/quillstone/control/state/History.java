package quillstone.control.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import quillstone.control.log.Position;
import quillstone.control.shards.Group;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;

/**
 * The latest ledger, and the log index at which each part of it last changed, from which a node's
 * {@link Delta} follows. It must be shown every entry. Owned by the controller's loop.
 */
public final class History {
  private Position position;
  private Ledger ledger;

  /** By shard. */
  private final Group[] groupOf;

  private final long[] changedAt;

  /** When the nodes that a shard concerns last changed. Every node must hear of that. */
  private final long[] movedAt;

  private final Map<NodeId, Long> enrolledAt = new HashMap<>();
  private long groupsChangedAt;
  private long rosterChangedAt;

  /** A node from before this needs the whole list of members, to see who is no longer on it. */
  private long rosterCutAt;

  /** Starts from a ledger of unknown past, so everything counts as just changed. */
  public History(Position position, Ledger ledger) {
    this.position = position;
    this.ledger = ledger;
    int shards = ledger.archive().shardCount();
    groupOf = new Group[shards];
    changedAt = new long[shards];
    movedAt = new long[shards];
    ledger.groups().list().forEach(group -> group.shards().forEach(s -> groupOf[s] = group));
    Arrays.fill(changedAt, position.index());
    Arrays.fill(movedAt, position.index());
    groupsChangedAt = position.index();
    rosterCutAt = position.index();
  }

  public Position position() {
    return position;
  }

  public Ledger ledger() {
    return ledger;
  }

  /** Takes the ledger after the next entry, and returns the nodes whose own part changed. */
  public Set<NodeId> advance(Position next, Ledger after) {
    Ledger before = ledger;
    position = next;
    ledger = after;
    var affected = new TreeSet<NodeId>();
    noteRoster(before.roster(), affected);
    Set<Group> unchanged = Collections.newSetFromMap(new IdentityHashMap<>());
    unchanged.addAll(before.groups().list());
    for (Group group : after.groups().list()) {
      if (!unchanged.contains(group)) {
        noteGroup(group, affected);
      }
    }
    return affected;
  }

  /** What a node that holds the state at {@code known} lacks. */
  public Delta since(Position known, Member node) {
    boolean whole = known.equals(Position.START) || known.era() != position.era();
    long seen = whole ? -1 : known.index();
    return new Delta(
        ledger.cluster(),
        whole ? Position.START : known,
        position,
        whole ? ledger.archive() : null,
        whole || node.has(Role.COORDINATOR),
        rosterCutAt > seen,
        membersSince(seen),
        ledger.groups().revision(),
        groupsSince(seen, node));
  }

  private List<Member> membersSince(long seen) {
    if (rosterChangedAt <= seen && rosterCutAt <= seen) {
      return List.of();
    }
    return ledger.roster().values().stream()
        .map(Enrolment::member)
        .filter(member -> rosterCutAt > seen || enrolledAt.getOrDefault(member.id(), -1L) > seen)
        .toList();
  }

  private List<Group> groupsSince(long seen, Member node) {
    if (groupsChangedAt <= seen) {
      return List.of();
    }
    boolean needsAll = node.has(Role.COORDINATOR);
    var groups = new ArrayList<Group>();
    for (Group group : ledger.groups().list()) {
      int first = group.shards().next(0);
      if (changedAt[first] > seen
          && (needsAll || movedAt[first] > seen || group.concerns(node.id()))) {
        groups.add(group);
      }
    }
    return groups;
  }

  @SuppressWarnings("ReferenceEquality") // An untouched roster is the same instance.
  private void noteRoster(Map<NodeId, Enrolment> before, Set<NodeId> affected) {
    Map<NodeId, Enrolment> after = ledger.roster();
    if (after == before) {
      return;
    }
    rosterChangedAt = position.index();
    after.forEach(
        (node, enrolment) -> {
          if (!enrolment.equals(before.get(node))) {
            enrolledAt.put(node, position.index());
            affected.add(node);
          }
        });
    if (!after.keySet().containsAll(before.keySet())) {
      rosterCutAt = position.index();
      enrolledAt.clear();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Only saves comparing the same former group again.
  private void noteGroup(Group group, Set<NodeId> affected) {
    List<NodeId> concerned = concerned(group);
    affected.addAll(concerned);
    long moved = -1;
    Group compared = null;
    for (int shard : group.shards()) {
      moved = Math.max(moved, movedAt[shard]);
      if (groupOf[shard] != compared) {
        compared = groupOf[shard];
        List<NodeId> formerly = concerned(compared);
        if (!formerly.equals(concerned)) {
          moved = position.index();
          affected.addAll(formerly);
        }
      }
    }
    for (int shard : group.shards()) {
      groupOf[shard] = group;
      changedAt[shard] = position.index();
      movedAt[shard] = moved;
    }
    groupsChangedAt = position.index();
  }

  private static List<NodeId> concerned(Group group) {
    var nodes = new ArrayList<>(group.members());
    if (group.move() != null) {
      nodes.add(group.move().to());
    }
    if (group.leaving() != null) {
      nodes.add(group.leaving().former());
    }
    return nodes;
  }
}
