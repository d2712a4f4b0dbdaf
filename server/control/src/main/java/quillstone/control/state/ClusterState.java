package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.control.shards.FormerHolders;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardLifecycle;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;

/**
 * A node's copy of what the controllers had agreed by one position of their log. Immutable.
 *
 * <p>A coordinator's copy is complete. Any other node's knows where every shard lives, but keeps
 * views, seats and marks current only for the groups that concern that node.
 */
public final class ClusterState {
  private final long cluster;
  private final Position position;
  private final CollectionSpec founding;
  private final CollectionCatalog catalog;
  private final boolean restoring;
  private final @Nullable Restore restore;
  private final Map<Integer, Restoration> laterRestores;
  private final FormerHolders formerHolders;
  private final List<Member> members;
  private final int featureVersion;
  private final List<NodeId> draining;
  private final List<Long> leaving;
  private final Map<NodeId, Long> folders;
  private final @Nullable ControllerSet controllers;
  private final @Nullable Ancestry ancestry;
  private final Batons batons;
  private final Groups groups;
  private final Map<String, String> settings;
  private final @Nullable SigningKey signingKey;

  /** Built at first use, and shared by the states that have the same map. */
  private final AtomicReference<ShardMap> shardMap;

  /** A state of which nothing else is known. */
  public ClusterState(
      Position position,
      CollectionSpec founding,
      boolean restoring,
      List<Member> members,
      Groups groups) {
    this.cluster = 0;
    this.position = position;
    this.founding = founding;
    this.catalog = CollectionCatalog.of(founding);
    this.restoring = restoring;
    this.restore = null;
    this.laterRestores = Map.of();
    this.formerHolders = FormerHolders.UNKNOWN;
    this.members = List.copyOf(members);
    this.featureVersion = FeatureVersion.of(members.stream());
    this.draining = List.of();
    this.leaving = List.of();
    this.folders = Map.of();
    this.controllers = null;
    this.ancestry = null;
    this.batons = Batons.NONE;
    this.groups = groups;
    this.settings = Map.of();
    this.signingKey = null;
    this.shardMap = new AtomicReference<>();
  }

  private ClusterState(ClusterState before, Delta delta) {
    boolean sameMembers = delta.members().isEmpty();
    boolean sameRevision = delta.revision() == before.groups.revision();
    this.cluster = delta.cluster();
    this.position = delta.position();
    this.founding = before.founding;
    this.catalog = delta.catalogAfter(before.catalog);
    this.restoring = delta.restoring();
    this.restore = delta.restore() == null ? before.restore : delta.restore();
    this.laterRestores = requireNonNullElse(delta.laterRestores(), before.laterRestores);
    this.formerHolders = requireNonNullElse(delta.formerHolders(), before.formerHolders);
    this.members = sameMembers ? before.members : before.membersAfter(delta);
    this.featureVersion = sameMembers ? before.featureVersion : FeatureVersion.of(members.stream());
    this.groups =
        sameRevision && delta.groups().isEmpty()
            ? before.groups
            : ShardLifecycle.without(
                before.groups.with(delta.revision(), delta.groups()), catalog.dropped());
    this.draining = delta.draining();
    this.leaving = delta.leaving();
    this.controllers = delta.controllers();
    this.ancestry = delta.ancestry();
    this.batons = requireNonNullElse(delta.batons(), before.batons);
    this.folders = delta.folders().isEmpty() ? before.folders : before.foldersAfter(delta);
    this.settings = delta.settings();
    this.signingKey =
        delta.signingKey() == null && delta.founding() == null
            ? before.signingKey
            : delta.signingKey();
    this.shardMap = sameMembers && sameRevision ? before.shardMap : new AtomicReference<>();
  }

  /** The state that a delta from the start describes. */
  public static ClusterState of(Delta whole) {
    CollectionSpec founding = requireNonNull(whole.founding());
    return new ClusterState(Position.START, founding, false, List.of(), new Groups(0, List.of()))
        .with(whole);
  }

  /** Tells this cluster from any other. */
  public long cluster() {
    return cluster;
  }

  public Position position() {
    return position;
  }

  /** The collection that the cluster was created with, which may be gone. */
  public CollectionSpec founding() {
    return founding;
  }

  /** The same instance until the controllers send another. */
  public CollectionCatalog catalog() {
    return catalog;
  }

  public Restoration restorationOf(int collection) {
    return collection == founding.firstShard()
        ? new Restoration(restoring, restore)
        : laterRestores.getOrDefault(collection, Restoration.NONE);
  }

  /** A node that is no coordinator may not know the departures of other members. */
  public FormerHolders formerHolders() {
    return formerHolders;
  }

  /** Those that an operator has set. */
  public Map<String, String> settings() {
    return settings;
  }

  /** Null only until the first coordinator has started. */
  public @Nullable SigningKey signingKey() {
    return signingKey;
  }

  /** In order of name. */
  public List<Member> members() {
    return members;
  }

  /** Whether the process that says so in its vitals has leave to stop. Its successor has none. */
  public boolean givesLeaveTo(long process) {
    return !leaving.isEmpty() && leaving.contains(process);
  }

  public List<NodeId> draining() {
    return draining;
  }

  /** Null while they are those that founded the cluster. */
  public @Nullable ControllerSet controllers() {
    return controllers;
  }

  /** The members that are controllers or are to become so, or none while those are the founders. */
  public List<Member> changedControllers() {
    List<NodeId> involved = controllers == null ? List.of() : controllers.involved();
    return involved.isEmpty()
        ? List.of()
        : members.stream().filter(member -> involved.contains(member.id())).toList();
  }

  /** Null unless a loss has been accepted. */
  public @Nullable Ancestry ancestry() {
    return ancestry;
  }

  /** Only a coordinator's are current. */
  public Batons batons() {
    return batons;
  }

  Map<NodeId, Long> folders() {
    return folders;
  }

  /** What every node understands. An old copy can be wrong only by being too low. */
  public int featureVersion() {
    return featureVersion;
  }

  /** The same instance until something in it changes. */
  public Groups groups() {
    return groups;
  }

  /** The same instance until its revision or members change. */
  public ShardMap shardMap() {
    if (shardMap.get() == null) {
      shardMap.compareAndSet(null, new ShardMap(groups.revision(), members, groups.copysets()));
    }
    return requireNonNull(shardMap.get());
  }

  /** Whether the delta starts no later than this state, and ends after it. */
  public boolean isAdvancedBy(Delta delta) {
    return position.reaches(delta.since()) && !position.reaches(delta.position());
  }

  /** The state after a delta that advances this one. */
  public ClusterState with(Delta delta) {
    return new ClusterState(this, delta);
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

  private Map<NodeId, Long> foldersAfter(Delta delta) {
    var all = new TreeMap<>(folders);
    all.putAll(delta.folders());
    return Collections.unmodifiableMap(all);
  }
}
