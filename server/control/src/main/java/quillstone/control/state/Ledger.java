package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardLedger;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.PendingJoin;
import quillstone.model.wire.Added;

/**
 * All that the controllers have agreed about a cluster. Immutable.
 *
 * @param founding the collection that it was created with, which may be gone
 * @param restoring whether it was created for a restore that has not ended
 * @param restore null unless one has begun. It stays after its end, to say where the data is from
 * @param roster in order of name
 * @param settings those that an operator has set, in order of name
 * @param changedCatalog null while it is that of the founding collection alone
 * @param laterRestores by their ids, those of the other collections that were created for one
 * @param signingKey null until the first coordinator has started
 * @param lostAfter where the log had got to before an accepted loss, until the next view. Only the
 *     leader goes by it, since an earlier release's snapshot lacks it
 * @param holds what keeps replicas where they are
 * @param controllers null while they are those that founded the cluster
 * @param ancestry null unless a loss has been accepted
 * @param changedBatons null until there has been one
 */
public record Ledger(
    long cluster,
    CollectionSpec founding,
    boolean restoring,
    @Added(1) @Nullable Restore restore,
    Map<NodeId, Enrolment> roster,
    ShardLedger shards,
    @Added(40) Map<String, String> settings,
    @Added(41) @Nullable CollectionCatalog changedCatalog,
    @Added(42) Map<Integer, Restoration> laterRestores,
    @Added(43) @Nullable SigningKey signingKey,
    @Added(44) KeptState.@Nullable Stamp lostAfter,
    @Added(45) List<Hold> holds,
    @Added(46) @Nullable ControllerSet controllers,
    @Added(47) @Nullable Ancestry ancestry,
    @Added(48) @Nullable Batons changedBatons) {
  /** The outcome of a command that succeeds and touches no shard. */
  public static final ShardOutcome DONE = new ShardOutcome.Changed(ShardSet.EMPTY);

  /** Why a cluster refuses a backup. */
  public static final String NOT_RESTORING =
      "this index takes no backup: it was not created with --restoring or by `quillstone restore`, or its restore has ended";

  /** An era has room for a trillion views. */
  private static final int VIEWS_PER_ERA_SHIFT = 40;

  /** A later one is numbered by the time of day, as its views are from the first node's start. */
  private static final int MAX_COUNTED_ERA = 64;

  /** A registered node. */
  public record Enrolment(Member member, boolean draining) {
    /** Whether replicas belong on it. */
    public boolean takesReplicas() {
      return member.has(Role.DATA) && !draining;
    }
  }

  /** The ledger after a command, and the command's outcome. */
  public record Applied(Ledger ledger, ShardOutcome outcome) {}

  public static Ledger of(Command.Found found) {
    var empty =
        new Ledger(
            found.cluster(),
            found.collection(),
            found.restoring(),
            null,
            Map.of(),
            ShardLedger.initial(found.copysets()),
            Map.of(),
            firstCatalog(found),
            Map.of(),
            null,
            null,
            List.of(),
            null,
            null,
            null);
    return empty.withRoster(
        roster -> found.members().forEach(m -> roster.put(m.id(), new Enrolment(m, false))));
  }

  /** A stored identity says that no backup of the first release can be of this collection. */
  private static @Nullable CollectionCatalog firstCatalog(Command.Found found) {
    return FeatureVersion.of(found.members().stream()) < FeatureVersion.PROVENANCE
        ? null
        : CollectionCatalog.of(found.collection())
            .with(Map.of(found.collection().firstShard(), LineageIdentity.NONE), List.of());
  }

  public CollectionCatalog catalog() {
    return changedCatalog == null ? CollectionCatalog.of(founding) : changedCatalog;
  }

  public Restoration restorationOf(int collection) {
    return collection == founding.firstShard()
        ? new Restoration(restoring, restore)
        : laterRestores.getOrDefault(collection, Restoration.NONE);
  }

  public Batons batons() {
    return requireNonNullElse(changedBatons, Batons.NONE);
  }

  public Groups groups() {
    return shards.groups();
  }

  /** Why the node may not be a member, or null if it may. */
  public @Nullable String objectionTo(Member member) {
    // This is asked at every heartbeat, and a member cannot be below the lowest of them all.
    Enrolment known = roster.get(member.id());
    if (known != null && member.featureVersion() >= known.member().featureVersion()) {
      return null;
    }
    int needed = featureVersion();
    return member.featureVersion() >= needed
        ? null
        : "%s speaks feature version %d, and the cluster has moved on to %d: upgrade it"
            .formatted(member.id(), member.featureVersion(), needed);
  }

  /** In a cluster that has never lost entries. */
  public Applied apply(Command command) {
    return apply(command, 0);
  }

  /** Applies a command of an entry in this era. */
  public Applied apply(Command command, long era) {
    return switch (command) {
      case Command.Found _ -> rejected("the cluster exists already");
      case Command.BeginRestore begin -> beginRestore(begin, era);
      case Command.PlaceRestore place -> placeRestore(place, era);
      case Command.SettleBundle settled -> settleBundle(settled);
      case Command.EndRestore(int collection) -> endRestore(collection);
      case Command.Configure change -> configure(change);
      case Command.AdoptSigningKey(SigningKey key) -> adopt(key);
      case Command.Adopt adopt -> Adoption.apply(adopt, this);
      case Command.AdoptLate adopt -> Adoption.apply(adopt, this);
      case Command.Register(Member member) -> register(member);
      case Command.Drain(NodeId node, boolean draining) -> drain(node, draining);
      case Command.DrainAll all -> drainAll(all);
      case Command.ChangeHolds change -> changeHolds(change);
      case Command.SetControllers set -> setControllers(set);
      case Command.PassBaton pass -> new Applied(with(batons().after(pass)), DONE);
      case Command.KeepBaton keep -> new Applied(with(batons().after(keep)), DONE);
      case Command.Forget(NodeId node) -> forget(node);
      case Command.OnShards(ShardCommand onShards) -> applyToShards(onShards);
      case Command.OnCollections change -> applyWithinHeap(change, era);
    };
  }

  private Applied applyWithinHeap(Command.OnCollections change, long era) {
    Applied applied = applyToCatalog(change.command(), era);
    String objection =
        change.heapBytes() == 0
            ? null
            : CatalogHeap.objectionTo(catalog(), applied.ledger().catalog(), change.heapBytes());
    if (objection == null
        && change.heapBytes() != 0
        && change.command() instanceof CollectionCommand.Create
        && applied.outcome instanceof ShardOutcome.Changed
        && featureVersion() >= FeatureVersion.HOLDS) {
      objection = KeeperHeap.objectionTo(applied.ledger.catalog(), change.heapBytes());
    }
    return objection == null ? applied : rejected(objection);
  }

  /** This ledger with every view above any that the entries which were lost after this gave out. */
  public Ledger inEra(long era, Position lastKept) {
    long view = Math.min(era, MAX_COUNTED_ERA) << VIEWS_PER_ERA_SHIFT;
    List<Group> renewed = groups().list().stream().map(g -> g.inView(view)).toList();
    var copy = new Draft(with(shards.afterLostEntries(new Groups(view, renewed))));
    // The first sites of the standbys that it holds have moved on from their tokens here.
    copy.changedBatons = changedBatons == null ? null : new Batons(changedBatons.own(), Map.of());
    copy.lostAfter =
        lostAfter == null
            ? new KeptState.Stamp(groups().revision(), lastKept, Ancestry.branchOf(ancestry))
            : lostAfter;
    Ledger after = copy.build();
    return featureVersion() < FeatureVersion.KEPT_CATALOG ? after.withForgottenCopies() : after;
  }

  /** With these members, as of an adopted state. Holds are from before it. */
  Ledger afterLoss(Map<NodeId, Enrolment> members) {
    var copy = new Draft(this);
    copy.roster = members;
    copy.holds = List.of();
    return copy.build();
  }

  Ledger with(Definitions taken) {
    var restores = new TreeMap<>(taken.restores());
    Restoration first =
        requireNonNullElse(restores.remove(founding.firstShard()), Restoration.NONE);
    var copy = new Draft(this);
    copy.restoring = first.running();
    copy.restore = first.restore();
    copy.laterRestores = Collections.unmodifiableMap(restores);
    copy.settings = Collections.unmodifiableMap(taken.settings());
    copy.changedCatalog = taken.catalog().equals(catalog()) ? changedCatalog : taken.catalog();
    return copy.build();
  }

  Ledger with(@Nullable Ancestry latest) {
    var copy = new Draft(this);
    copy.ancestry = latest;
    return copy.build();
  }

  Ledger withForgottenCopies() {
    return changedCatalog == null ? this : with(ForgottenCopies.afterLoss(this));
  }

  public int featureVersion() {
    return FeatureVersion.of(roster.values().stream().map(Enrolment::member));
  }

  Ledger with(
      ShardLedger changedShards, CollectionCatalog catalog, Map<Integer, Restoration> restores) {
    var copy = new Draft(this);
    copy.shards = changedShards;
    copy.changedCatalog = catalog;
    copy.laterRestores = restores;
    return copy.build().with(batons());
  }

  private Ledger with(Batons latest) {
    Batons kept = latest.within(catalog().offsite());
    if (kept.equals(batons())) {
      return this;
    }
    var copy = new Draft(this);
    copy.changedBatons = kept;
    return copy.build();
  }

  @SuppressWarnings("ReferenceEquality") // An untouched catalog is the same instance.
  private Applied applyToCatalog(CollectionCommand change, long era) {
    Applied applied = new CatalogTransition(this, era).apply(change);
    Ledger after = applied.ledger;
    if (after.changedCatalog == changedCatalog || featureVersion() < FeatureVersion.PROVENANCE) {
      return applied;
    }
    if (change instanceof CollectionCommand.Create create && joinsUnseen(create, after.catalog())) {
      return rejected(CollectionCommand.OVERTAKEN);
    }
    String objection = LeftOutTakedowns.objectionTo(after.catalog(), this);
    if (objection != null) {
      return rejected(objection);
    }
    if (featureVersion() >= FeatureVersion.LINEAGE_HISTORY) {
      after = after.with(Memberships.carry(catalog(), after.catalog()));
    }
    if (featureVersion() >= FeatureVersion.SLICES_BY_IDS) {
      after = after.with(after.catalog().with(catalog().earlyNames()));
    }
    after = after.with(LineageIdentities.in(this).carryInto(after.catalog()));
    after = after.with(after.catalog().withRemains(UnpurgedShards.carry(this, after)));
    after = after.with(LineageIdentities.in(after).reviving(catalog(), change));
    if (!after.catalog().identities().equals(catalog().identities())
        || !after.catalog().formerNames().equals(catalog().formerNames())) {
      after = after.with(LineageIdentities.in(after).inheritingNames());
    }
    return new Applied(after, applied.outcome);
  }

  /** Whether it has joined lineages that are not as its coordinator checked them. */
  private boolean joinsUnseen(CollectionCommand.Create create, CollectionCatalog after) {
    List<CollectionEntry> members = after.membersOf(after.entries().getLast().lineage());
    Map<Integer, Long> joined = catalog().revisionsOf(NameHomes.idsOf(members));
    return joined.size() > 1 && !create.seen().entrySet().containsAll(joined.entrySet());
  }

  private Applied placeRestore(Command.PlaceRestore place, long era) {
    int id = place.begin().collection();
    CollectionEntry target = catalog().ownerOf(id);
    if (target == null || !target.isListed()) {
      return rejected("the index has been deleted meanwhile");
    }
    Applied applied = beginRestore(place.begin(), era);
    if (applied.outcome instanceof ShardOutcome.Rejected) {
      return applied;
    }
    RestorePlacement placement;
    try {
      placement =
          new RestorePlacement(
              LineageIdentities.in(this), target.name(), place.begin().backup(), place.descent());
    } catch (IllegalArgumentException refusal) {
      return rejected(String.valueOf(refusal.getMessage()));
    }
    Restore begun = requireNonNull(applied.ledger.restorationOf(id).restore());
    Restore placed = begun.asPlaced();
    Ledger bound = applied.ledger.progress(id, new Restoration(true, placed)).ledger;
    var standings = new TreeMap<>(catalog().standings());
    standings.computeIfAbsent(id, _ -> place.descent().standing());
    if (featureVersion() >= FeatureVersion.HOLDS) {
      // A backup that names no index is of a cluster's only one, which nothing can have replaced.
      standings.putIfAbsent(
          id, new BackupStanding(place.begin().backup(), 0, false, List.of(), List.of()));
    }
    bound = bound.with(bound.catalog().withStandings(standings));
    bound = bound.with(LineageIdentities.in(bound).binding(target, placement.gained(), placed));
    bound = bound.with(LineageIdentities.in(bound).inheritingNames());
    if (placement.lineages().size() == 1) {
      return new Applied(bound.withoutJoinsOf(id, era), DONE);
    }
    if (!place.checked().containsAll(placement.members())
        || !(place.seen().isEmpty()
            || place.seen().equals(catalog().revisionsOf(place.checked())))) {
      return rejected(RestorePlacement.OUTDATED);
    }
    Applied joined = bound.applyToCatalog(new CollectionCommand.Join(placement.members()), era);
    return joined.outcome instanceof ShardOutcome.Rejected
        ? new Applied(this, joined.outcome)
        : joined;
  }

  /** Their checks would miss the takedowns that the collection's restore is about to write. */
  private Ledger withoutJoinsOf(int id, long era) {
    Ledger after = this;
    if (featureVersion() >= FeatureVersion.HOLDS && restorationOf(id).mayLackTakedowns()) {
      for (PendingJoin join : catalog().joins()) {
        if (!join.facing(id).isEmpty()) {
          after = after.applyToCatalog(new CollectionCommand.EndJoin(join.token()), era).ledger;
        }
      }
    }
    return after;
  }

  private Applied beginRestore(Command.BeginRestore begin, long era) {
    Restoration known = restorationOf(begin.collection());
    Restore restore = known.restore();
    if (!known.running()) {
      return rejected(NOT_RESTORING);
    }
    if (restore == null) {
      return progress(begin.collection(), new Restoration(true, Restore.of(begin)));
    }
    if (!restore.backup().equals(begin.backup())) {
      return rejected(
          "this cluster has begun to restore another backup: finish that one, or export its takedowns with `quillstone receipts` and discard it");
    }
    if (restore.awaitsList() && begin.listMillis() < restore.listMillis()) {
      return rejected(
          "this restore was cut short before it had written the takedowns of a list exported at %s: give --takedowns with that list, or a later one"
              .formatted(Instant.ofEpochMilli(restore.listMillis())));
    }
    if (begin.takedownsInPlace() && restore.stageIn(catalog()) != null) {
      return rejected(RestorePlacement.OUTDATED);
    }
    Applied resumed = progress(begin.collection(), new Restoration(true, restore.after(begin)));
    if (begin.listMillis() == restore.listMillis() || restore.openStageIn(catalog()) == null) {
      return resumed;
    }
    // The earlier list's stage may be in the middle of its check, which would miss this one's.
    Applied dropped =
        resumed.ledger.applyToCatalog(
            new CollectionCommand.StageTakedowns(begin.collection(), false), era);
    return dropped.outcome instanceof ShardOutcome.Rejected
        ? new Applied(this, dropped.outcome)
        : dropped;
  }

  private Applied settleBundle(Command.SettleBundle settled) {
    Restoration known = restorationOf(settled.collection());
    return known.restore() == null
        ? rejected("no restore has begun")
        : progress(
            settled.collection(), new Restoration(known.running(), known.restore().after(settled)));
  }

  private Applied endRestore(int collection) {
    Restoration known = restorationOf(collection);
    return known.running()
        ? progress(collection, new Restoration(false, known.restore()))
        : new Applied(this, DONE);
  }

  private Applied progress(int collection, Restoration latest) {
    var copy = new Draft(this);
    if (collection == founding.firstShard()) {
      copy.restoring = latest.running();
      copy.restore = latest.restore();
    } else {
      var edited = new TreeMap<>(laterRestores);
      edited.put(collection, latest);
      copy.laterRestores = Collections.unmodifiableMap(edited);
    }
    return new Applied(copy.build(), DONE);
  }

  private Applied configure(Command.Configure change) {
    var edited = new TreeMap<>(settings);
    change.reset().forEach(edited::remove);
    edited.putAll(change.values());
    var copy = new Draft(this);
    copy.settings = Collections.unmodifiableMap(edited);
    return new Applied(copy.build(), DONE);
  }

  private Applied adopt(SigningKey key) {
    if (signingKey != null) {
      return rejected("the cluster has a signing key already");
    }
    var copy = new Draft(this);
    copy.signingKey = key;
    return new Applied(copy.build(), DONE);
  }

  private Applied register(Member member) {
    String objection = objectionTo(member);
    if (objection != null) {
      return rejected(objection);
    }
    Enrolment known = roster.get(member.id());
    return enrol(new Enrolment(member, known != null && known.draining()));
  }

  private Applied drain(NodeId node, boolean draining) {
    Enrolment known = roster.get(node);
    if (known == null) {
      return rejected("no node is named " + node);
    }
    long others =
        roster.values().stream().filter(e -> !e.equals(known) && e.takesReplicas()).count();
    if (draining && others < Group.REPLICAS) {
      return rejected(
          "draining %s would leave %d data nodes for %d replicas: add a node first"
              .formatted(node, others, Group.REPLICAS));
    }
    return enrol(new Enrolment(known.member(), draining));
  }

  private Applied drainAll(Command.DrainAll all) {
    Applied applied = new Applied(this, DONE);
    for (NodeId node : all.nodes()) {
      applied = applied.ledger.drain(node, all.draining());
      if (applied.outcome instanceof ShardOutcome.Rejected) {
        return new Applied(this, applied.outcome);
      }
    }
    return applied;
  }

  private Applied changeHolds(Command.ChangeHolds change) {
    if (!change.seen().equals(holds)) {
      return rejected("another hold or leave came in between: ask again");
    }
    var copy = new Draft(this);
    copy.holds = change.holds();
    return new Applied(copy.build(), DONE);
  }

  private Applied setControllers(Command.SetControllers set) {
    ControllerSet before = controllers == null ? ControllerSet.of(set.seen()) : controllers;
    if (!before.wanted().equals(set.seen().stream().sorted().toList())) {
      return rejected("another change of the controllers came in between: look at them again");
    }
    var copy = new Draft(this);
    copy.controllers = before.wanting(set.wanted());
    return new Applied(copy.build(), DONE);
  }

  /** This ledger once the log has committed these voters. */
  public Ledger withVoters(List<NodeId> voters) {
    if (controllers == null) {
      return this;
    }
    var copy = new Draft(this);
    copy.controllers = new ControllerSet(voters, controllers.wanted(), controllers.retired());
    return copy.build();
  }

  private Applied enrol(Enrolment enrolment) {
    NodeId node = enrolment.member().id();
    boolean same = enrolment.equals(roster.get(node));
    return new Applied(same ? this : withRoster(edited -> edited.put(node, enrolment)), DONE);
  }

  private Applied forget(NodeId node) {
    if (groups().list().stream().anyMatch(group -> group.concerns(node))) {
      return rejected(node + " still holds replicas");
    }
    return new Applied(withRoster(edited -> edited.remove(node)), DONE);
  }

  private Applied applyToShards(ShardCommand command) {
    if (command instanceof ShardCommand.BeginMove move && !roster.containsKey(move.to())) {
      return rejected("no node is named " + move.to());
    }
    ShardLedger.Applied applied = shards.apply(command);
    return new Applied(with(applied.ledger()), applied.outcome());
  }

  private Applied rejected(String why) {
    return new Applied(this, new ShardOutcome.Rejected(why));
  }

  Ledger with(ShardLedger changed) {
    var copy = new Draft(this);
    copy.shards = changed;
    return copy.build();
  }

  private Ledger with(CollectionCatalog changed) {
    return changed.equals(changedCatalog) ? this : with(shards, changed, laterRestores);
  }

  Ledger withRoster(Consumer<Map<NodeId, Enrolment>> edit) {
    var edited = new TreeMap<>(roster);
    edit.accept(edited);
    var copy = new Draft(this);
    copy.roster = Collections.unmodifiableMap(edited);
    Ledger after = copy.build();
    return ForgottenCopies.isDue(this, after) ? after.withForgottenCopies() : after;
  }

  /** A copy that is being changed. */
  private static final class Draft {
    final long cluster;
    final CollectionSpec founding;
    boolean restoring;
    @Nullable Restore restore;
    Map<NodeId, Enrolment> roster;
    ShardLedger shards;
    Map<String, String> settings;
    @Nullable CollectionCatalog changedCatalog;
    Map<Integer, Restoration> laterRestores;
    @Nullable SigningKey signingKey;
    KeptState.@Nullable Stamp lostAfter;
    List<Hold> holds;
    @Nullable ControllerSet controllers;
    @Nullable Ancestry ancestry;
    @Nullable Batons changedBatons;
    final long revision;

    Draft(Ledger original) {
      cluster = original.cluster;
      founding = original.founding;
      restoring = original.restoring;
      restore = original.restore;
      roster = original.roster;
      shards = original.shards;
      settings = original.settings;
      changedCatalog = original.changedCatalog;
      laterRestores = original.laterRestores;
      signingKey = original.signingKey;
      lostAfter = original.lostAfter;
      holds = original.holds;
      controllers = original.controllers;
      ancestry = original.ancestry;
      changedBatons = original.changedBatons;
      revision = original.groups().revision();
    }

    Ledger build() {
      return new Ledger(
          cluster,
          founding,
          restoring,
          restore,
          roster,
          shards,
          settings,
          changedCatalog,
          laterRestores,
          signingKey,
          shards.groups().revision() == revision ? lostAfter : null,
          holds,
          controllers,
          ancestry,
          changedBatons);
    }
  }
}
