package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import quillstone.control.log.Position;
import quillstone.control.shards.Groups;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.schema.Archive;

/**
 * A node's copy of what the controllers had agreed by one position of their log. Immutable.
 *
 * <p>A coordinator's copy is complete. Any other node's knows where every shard lives, but keeps
 * views, seats and marks current only for the groups that concern that node.
 */
public final class ClusterState {
  private final Position position;
  private final Archive archive;
  private final boolean restoring;
  private final List<Member> members;
  private final Groups groups;
  private final Map<String, String> settings;

  /** Built at first use, and shared by the states that have the same map. */
  private final AtomicReference<ShardMap> shardMap;

  public ClusterState(
      Position position, Archive archive, boolean restoring, List<Member> members, Groups groups) {
    this(
        position,
        archive,
        restoring,
        List.copyOf(members),
        groups,
        Map.of(),
        new AtomicReference<>());
  }

  private ClusterState(
      Position position,
      Archive archive,
      boolean restoring,
      List<Member> members,
      Groups groups,
      Map<String, String> settings,
      AtomicReference<ShardMap> shardMap) {
    this.position = position;
    this.archive = archive;
    this.restoring = restoring;
    this.members = members;
    this.groups = groups;
    this.settings = settings;
    this.shardMap = shardMap;
  }

  /** The state that a delta from the start describes. */
  public static ClusterState of(Delta whole) {
    return new ClusterState(
        whole.position(),
        requireNonNull(whole.archive()),
        whole.restoring(),
        List.copyOf(whole.members()),
        new Groups(whole.revision(), whole.groups()),
        whole.settings(),
        new AtomicReference<>());
  }

  public Position position() {
    return position;
  }

  public Archive archive() {
    return archive;
  }

  /** As in {@link Ledger}. An old copy can be wrong only by saying yes. */
  public boolean restoring() {
    return restoring;
  }

  /** Those that an operator has set. */
  public Map<String, String> settings() {
    return settings;
  }

  /** In order of name. */
  public List<Member> members() {
    return members;
  }

  /** The same instance until something in it changes. */
  public Groups groups() {
    return groups;
  }

  /** The same instance until its revision or members change. */
  public ShardMap shardMap() {
    if (shardMap.get() == null) {
      shardMap.compareAndSet(
          null, new ShardMap(groups.revision(), archive.shardCount(), members, groups.copysets()));
    }
    return requireNonNull(shardMap.get());
  }

  /** Whether the delta starts no later than this state, and ends after it. */
  public boolean isAdvancedBy(Delta delta) {
    return position.reaches(delta.since()) && !position.reaches(delta.position());
  }

  /** The state after a delta that advances this one. */
  public ClusterState with(Delta delta) {
    boolean sameMembers = delta.members().isEmpty();
    boolean sameRevision = delta.revision() == groups.revision();
    return new ClusterState(
        delta.position(),
        archive,
        delta.restoring(),
        sameMembers ? members : membersAfter(delta),
        sameRevision && delta.groups().isEmpty()
            ? groups
            : groups.with(delta.revision(), delta.groups()),
        delta.settings(),
        sameMembers && sameRevision ? shardMap : new AtomicReference<>());
  }

  private List<Member> membersAfter(Delta delta) {
    if (delta.allMembers()) {
      return delta.members();
    }
    var byName = new TreeMap<NodeId, Member>();
    members.forEach(member -> byName.put(member.id(), member));
    delta.members().forEach(member -> byName.put(member.id(), member));
    return List.copyOf(byName.values());
  }
}
