package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.control.log.Position;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardLedger;
import quillstone.control.shards.ShardLifecycle;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AnnounceCopy;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.control.state.CollectionCommand.BeginJoin;
import quillstone.control.state.CollectionCommand.Create;
import quillstone.control.state.CollectionCommand.EndJoin;
import quillstone.control.state.CollectionCommand.HoldIds;
import quillstone.control.state.CollectionCommand.Join;
import quillstone.control.state.CollectionCommand.JoinAsSeen;
import quillstone.control.state.CollectionCommand.ReleaseIds;
import quillstone.control.state.CollectionCommand.Remap;
import quillstone.control.state.CollectionCommand.RemapAll;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.control.state.CollectionCommand.Settle;
import quillstone.control.state.CollectionCommand.Shut;
import quillstone.control.state.CollectionCommand.StageTakedowns;
import quillstone.control.state.CollectionCommand.Template;
import quillstone.control.state.CollectionCommand.Track;
import quillstone.control.state.CollectionCommand.UncheckedRename;
import quillstone.control.state.CollectionCommand.WithdrawCopy;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Alias;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.CopyOrigin.Stage;
import quillstone.model.schema.CopyRecord.Announced;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.PendingJoin;

/**
 * The application of one {@link CollectionCommand}.
 *
 * <p>Invariant: a change of a lineage's members moves all their shards to a new view. A takedown
 * that settles in that view has a coordinator which knows of the change, and one that settled
 * earlier is found by whoever settles the lineage.
 */
final class CatalogTransition implements OffsiteDraft.Views {
  /** Entries that an accepted loss gave up may have given out numbers, which nodes still know. */
  private static final int SKIPPED_PER_ERA = 1 << 22;

  /**
   * Spelled out, since every release must replay the log alike, whatever its default fields are.
   */
  private static final Mapping KEEPER_MAPPING =
      new Mapping(List.of(Mapping.Field.of("kind", Mapping.Type.KEYWORD)), 1.2f, 0.75f);

  private final Ledger before;
  private final CatalogCheck check;
  private final long presentEra;
  private final TreeMap<Integer, CollectionEntry> entries = new TreeMap<>();
  private final TreeSet<Integer> unsettled;
  private final TreeMap<String, Integer> formerNames;
  private final TreeMap<String, List<Integer>> leftBehind;
  private final TreeMap<String, String> templates;
  private final TreeMap<Integer, Restoration> restores;
  private final CopyRecordDraft copies;
  private final OffsiteDraft offsite;
  private final List<PendingJoin> joins;
  private final TreeMap<Integer, BackupStanding> standings;
  private ShardLedger shards;
  private ShardSet dropped;
  private int nextShard;
  private long era;
  private long releases;

  CatalogTransition(Ledger before, long presentEra) {
    this.presentEra = presentEra;
    CollectionCatalog catalog = before.catalog();
    this.before = before;
    check = new CatalogCheck(before);
    catalog.entries().forEach(this::put);
    unsettled = new TreeSet<>(catalog.unsettled());
    formerNames = new TreeMap<>(catalog.formerNames());
    leftBehind = new TreeMap<>(catalog.leftBehind());
    templates = new TreeMap<>(catalog.templates());
    restores = new TreeMap<>(before.laterRestores());
    copies = new CopyRecordDraft(catalog.copies());
    offsite = new OffsiteDraft(catalog, before.featureVersion());
    joins = new ArrayList<>(catalog.joins());
    standings = new TreeMap<>(catalog.standings());
    shards = before.shards();
    dropped = catalog.dropped();
    nextShard = catalog.nextShard();
    era = catalog.era();
    releases = catalog.releases();
  }

  Ledger.Applied apply(CollectionCommand command) {
    String objection = check.objectionTo(command);
    if (objection != null) {
      return new Ledger.Applied(before, new ShardOutcome.Rejected(objection));
    }
    ShardSet changed =
        switch (command) {
          case Create create -> create(create);
          case Rename rename -> rename(check.undisturbed(rename));
          case UncheckedRename rename -> rename(rename);
          case AnnounceCopy announce -> {
            copies.announced().add(announce);
            yield announce.target() == Announced.UNKNOWN
                ? ShardSet.unionOf(announce.sources(), this::shardsOf)
                : shardsOf(announce.target());
          }
          case WithdrawCopy(int target, long token) -> {
            copies.announced().withdraw(token);
            yield shardsOf(target);
          }
          case BeginCopy begin -> begin(begin);
          case AdvanceCopy advance -> advance(advance);
          case BeginJoin begin -> begin(begin);
          case EndJoin(long token) -> giveUpJoin(token);
          case HoldIds(long token, List<Integer> members, List<Integer> digests) ->
              record(new PendingJoin(token, List.of(members), nextView(), digests));
          case ReleaseIds(long token) -> release(hold -> hold.token() == token);
          case StageTakedowns(int id, boolean wanted) -> wanted ? addStage(id) : dropStage(id);
          case JoinAsSeen join -> join(join.ids());
          case Join(List<Integer> ids) -> join(ids);
          case CollectionCommand.OnOffsite on -> offsite.apply(on.command(), this);
          case Settle settle -> settle(settle);
          case Remap remap -> remap(List.of(remap));
          case RemapAll all -> remap(all.remaps());
          case CollectionCommand.Route(int id) ->
              entry(id).routed() ? ShardSet.EMPTY : adjust(List.of(entry(id).asRouted()));
          case CollectionCommand.Heard(int id, long revision) -> hear(entry(id), revision);
          case Track track -> track(track);
          case Template template -> keep(template);
          case Shut(List<Integer> ids, boolean shut) -> shut(ids, shut);
        };
    Ledger after =
        changed.isEmpty() && !(command instanceof Template)
            ? before
            : before.with(shards, catalog(), Collections.unmodifiableMap(restores));
    requireEachShardSeatedOnce(after);
    return new Ledger.Applied(after, new ShardOutcome.Changed(changed));
  }

  private static void requireEachShardSeatedOnce(Ledger ledger) {
    List<Group> groups = ledger.groups().list();
    ShardSet live = ledger.catalog().shards();
    if (!ShardSet.unionOf(groups, Group::shards).equals(live)
        || groups.stream().mapToInt(group -> group.shards().size()).sum() != live.size()
        || live.intersects(ledger.catalog().dropped())) {
      throw new IllegalStateException("the groups must hold each shard of the collections once");
    }
  }

  private ShardSet create(Create create) {
    CollectionSpec spec = seat(create.spec(), create.copysets());
    Integer own = formerNames.remove(spec.name());
    leftBehind.remove(spec.name());
    int lineage =
        own != null
            ? own
            : requireNonNullElse(check.lineageOf(create.predecessor()), spec.firstShard());
    if (isUnknown(create.predecessor()) && !create.predecessor().equals(spec.name())) {
      formerNames.put(create.predecessor(), lineage);
    }
    if (create.restoring()) {
      restores.put(spec.firstShard(), new Restoration(true, null));
    }

    put(CollectionEntry.opening(spec, lineage, create.createdMillis()));
    closeKeepers(lineage);
    unsettle(lineage);
    new CopyRules(before).create(entry(spec.firstShard()), copies);
    if (!create.aliases().isEmpty()) {
      giveFirstAliases(spec.firstShard(), create.aliases());
    }
    if (before.featureVersion() >= FeatureVersion.EARLY_COPIES) {
      for (Announced each : create.fillings()) {
        var announce = new AnnounceCopy(List.of(each.source()), spec.firstShard(), each.run());
        copies.announced().add(announce);
      }
    }
    return spec.shards();
  }

  /** It opens only once its lineage is settled, so a join need not come first. */
  private void giveFirstAliases(int id, List<Alias.Add> aliases) {
    List<Alias.Action> actions =
        aliases.stream()
            .<Alias.Action>map(
                add -> new Alias.Add(id, add.alias(), add.filter(), add.writeIndex()))
            .toList();
    AliasChange change;
    try {
      change = new AliasChange(catalog(), actions, nextView(), before.featureVersion());
    } catch (IllegalArgumentException _) {
      return; // The creator learns why when it goes on to publish them.
    }
    List<AliasChange.Move> moves = change.moves();
    if (moves.stream().allMatch(AliasChange.Move::plain)) {
      var _ =
          new NameGate(catalog(), actions, before.featureVersion())
              .record(new Rename(actions, false), nextView(), copies);
      change.updateFormerNames(formerNames, leftBehind);
      renew(change.affected());
      Stream<Integer> left =
          moves.stream()
              .flatMap(move -> membersOf(move.from().getFirst()).stream())
              .map(CollectionEntry::id);
      join(Stream.concat(Stream.of(id), left).toList());
    }
  }

  private boolean isUnknown(String name) {
    return !name.isEmpty()
        && check.lineageOf(name) == null
        && before.catalog().withAlias(name).isEmpty()
        && !leftBehind.containsKey(name);
  }

  /** A write that settles in the new view has a coordinator which knows of the copy. */
  private ShardSet begin(BeginCopy begin) {
    ShardSet joined = begin.separate() ? ShardSet.EMPTY : join(begin.ids());
    new RestoredCopies(LineageIdentities.in(before)).passOn(begin, standings);
    new CopyRules(before).begin(begin, nextView(), copies);
    return joined.union(renew(begin.ids().stream().map(this::entry).toList()));
  }

  private ShardSet begin(BeginJoin begin) {
    var join = new PendingJoin(begin.token(), begin.sides(), nextView(), List.of());
    boolean parts = join.isParting() && before.featureVersion() >= FeatureVersion.PARTINGS;
    return isMade(join) && !parts ? ShardSet.EMPTY : record(join);
  }

  /** A put that settles in the new view has a coordinator which knows of the join. */
  private ShardSet record(PendingJoin join) {
    // With no party left there are no shards, and so the command changes nothing.
    joins.removeIf(each -> each.token() == join.token() && each.sides().equals(join.sides()));
    joins.add(join);
    ShardSet all = ShardSet.unionOf(partiesTo(join), CollectionEntry::shards);
    shards = ShardLifecycle.renew(shards, all);
    return all;
  }

  private ShardSet giveUpJoin(long token) {
    List<PendingJoin> unmade =
        joins.stream().filter(join -> join.token() == token && !isSettling(join)).toList();
    List<CollectionEntry> parties =
        unmade.stream().flatMap(join -> partiesTo(join).stream()).toList();
    if (!parties.isEmpty() && unmade.stream().anyMatch(PendingJoin::isHold)) {
      return unsettle(parties.getFirst().lineage());
    }
    joins.removeAll(unmade);
    return renew(parties);
  }

  private ShardSet release(Predicate<PendingJoin> done) {
    List<PendingJoin> holds = joins.stream().filter(PendingJoin::isHold).filter(done).toList();
    joins.removeAll(holds);
    releases += holds.size();
    return ShardSet.unionOf(
        holds.stream().flatMap(hold -> partiesTo(hold).stream()).toList(), CollectionEntry::shards);
  }

  /** Whether a settlement of this lineage shuts out, or finishes, all writes under the hold. */
  private boolean outlasts(int lineage, PendingJoin hold) {
    return partiesTo(hold).stream()
        .allMatch(party -> party.lineage() == lineage && party.revision() > hold.view());
  }

  private boolean isMade(PendingJoin join) {
    return partiesTo(join).stream().map(CollectionEntry::lineage).distinct().count() < 2;
  }

  /**
   * Whether a settlement that is under way will end it, as when two of its sides are one lineage,
   * and may yet lack each other's takedowns.
   */
  private boolean isSettling(PendingJoin join) {
    if (join.isHold()) {
      return unsettled.stream().anyMatch(lineage -> outlasts(lineage, join));
    }
    return partiesTo(join).stream()
        .filter(party -> unsettled.contains(party.lineage()))
        .anyMatch(
            party ->
                !Collections.disjoint(
                    join.facing(party.id()), NameHomes.idsOf(membersOf(party.lineage()))));
  }

  private List<CollectionEntry> partiesTo(PendingJoin join) {
    return join.ids().stream().filter(entries::containsKey).map(this::entry).toList();
  }

  private ShardSet advance(AdvanceCopy advance) {
    if (new CopyRules(before).advance(advance, nextView(), copies)) {
      return renew(List.of(entry(advance.source()), entry(advance.target())));
    }
    return shardsOf(advance.target());
  }

  private ShardSet shardsOf(int id) {
    return entries.containsKey(id) ? entry(id).shards() : ShardSet.EMPTY;
  }

  @Override
  public ShardSet beginView(int lineage, boolean settle) {
    return settle ? unsettle(lineage) : renew(membersOf(lineage));
  }

  @Override
  public long nextView() {
    return shards.groups().revision() + 1;
  }

  private ShardSet rename(Rename rename) {
    if (rename.forced()) {
      new RestoredCopies(LineageIdentities.in(before)).accept(rename, standings);
    }
    var gate = new NameGate(before.catalog(), rename.actions(), before.featureVersion());
    boolean keeps = !rename.forced() && before.featureVersion() >= FeatureVersion.REPLACED_INDICES;
    Set<Integer> others = gate.record(rename, nextView(), copies);
    Set<Integer> kept = keeps ? gate.uncopied() : Set.of();
    kept.forEach(id -> copies.relate(id, was -> was.asReplaced(true)));
    return rename(rename.actions(), others, kept);
  }

  /** It begins no view, since a node that has not heard of it only asks the replicas again. */
  private ShardSet hear(CollectionEntry entry, long revision) {
    CollectionEntry heard = entry.heardIn(revision);
    put(heard);
    return heard.equals(entry) ? ShardSet.EMPTY : entry.shards();
  }

  /** Whoever opens a replaced collection wants to keep it. */
  private ShardSet shut(List<Integer> ids, boolean shut) {
    ids.stream()
        .filter(id -> !shut && before.catalog().copies().relative(id).replaced())
        .forEach(id -> copies.relate(id, was -> was.asReplaced(false)));
    return adjust(ids.stream().map(id -> entry(id).withShut(shut)).toList());
  }

  /**
   * Moves the others to the same view.
   *
   * @param kept those of the deleted ones that become {@link ReplacedIndices} instead
   */
  private ShardSet rename(List<Alias.Action> actions, Set<Integer> others, Set<Integer> kept) {
    AliasChange change = check.changeOf(actions);
    change.updateFormerNames(formerNames, leftBehind);
    List<CollectionEntry> affected =
        change.affected().stream()
            .map(
                it ->
                    kept.contains(it.id())
                        ? ReplacedIndices.keep(it.id(), before.catalog(), change)
                        : it)
            .toList();
    ShardSet changed =
        renew(Stream.concat(others.stream().map(this::entry), affected.stream()).toList());
    affected.stream()
        .filter(CollectionEntry::isClosing)
        .forEach(entry -> unsettle(entry.lineage()));
    return changed;
  }

  private ShardSet rename(UncheckedRename rename) {
    ShardSet changed = rename(rename.actions(), Set.of(), Set.of());
    for (int copy : new TreeSet<>(rename.caughtUp().keySet())) {
      changed = changed.union(swap(copy, requireNonNull(entry(copy).origin()).source()));
    }
    return changed;
  }

  /** Each is a copy of the other now, so that the alias can also move back. */
  private ShardSet swap(int copy, int source) {
    long view = before.groups().revision() + 1;
    return renew(
        List.of(
            entry(copy).with(new CopyOrigin(source, view, Stage.SWAPPED, view)),
            entry(source).with(new CopyOrigin(copy, view, Stage.SWAPPED, view))));
  }

  private ShardSet track(Track track) {
    CollectionEntry copy = entry(track.id());
    CopyOrigin last = copy.origin();
    long view = before.groups().revision() + 1;
    if (last != null && track.stage() == Stage.COPIED) {
      put(copy.with(last.in(Stage.COPIED)));
      return copy.shards();
    }
    long since = last == null || track.stage() == Stage.COPYING ? view : last.since();
    return renew(
        List.of(
            copy.with(new CopyOrigin(track.source(), since, track.stage(), view)),
            entry(track.source())));
  }

  /** In the new view, a replica takes no write and no search before it knows the new fields. */
  private ShardSet remap(List<Remap> remaps) {
    return remaps.stream().anyMatch(check::isOutdated)
        ? ShardSet.EMPTY
        : adjust(remaps.stream().map(it -> entry(it.id()).with(it.mapping())).toList());
  }

  private ShardSet keep(Template template) {
    templates.put(template.name(), template.json());
    templates.remove(template.name(), "");
    return ShardSet.EMPTY;
  }

  private ShardSet join(List<Integer> ids) {
    var lineages = new TreeSet<Integer>();
    ids.forEach(id -> lineages.add(entry(id).lineage()));
    if (lineages.size() < 2) {
      return ShardSet.EMPTY;
    }
    int joined = lineages.first();
    offsite.join(
        lineages,
        joined,
        lineages.stream().flatMap(it -> membersOf(it).stream()).toList(),
        nextView());
    entries.replaceAll(
        (_, each) -> lineages.contains(each.lineage()) ? each.at(joined, each.revision()) : each);
    formerNames.replaceAll((_, lineage) -> lineages.contains(lineage) ? joined : lineage);
    leftBehind.replaceAll(
        (_, left) ->
            left.stream().map(each -> lineages.contains(each) ? joined : each).distinct().toList());
    unsettled.removeAll(lineages);
    closeKeepers(joined);
    return unsettle(joined);
  }

  private ShardSet settle(Settle settle) {
    int lineage = settle.lineage();
    if (!unsettled.contains(lineage) || before.catalog().revisionOf(lineage) != settle.revision()) {
      return ShardSet.EMPTY;
    }
    List<CollectionEntry> members = membersOf(lineage);
    offsite.settle(lineage);
    if (members.stream().allMatch(CollectionEntry::isClosing)) {
      // An index that takes up one of its names must have its standbys too.
      if ((settle.anyTakedown() || offsite.hasStandby(lineage)) && !members.getFirst().isStage()) {
        return addKeeper(members.getFirst());
      }
      formerNames.values().removeIf(each -> each == lineage);
      leftBehind.replaceAll((_, left) -> left.stream().filter(each -> each != lineage).toList());
      leftBehind.values().removeIf(List::isEmpty);
    }
    for (CollectionEntry member : members) {
      if (member.isClosing()) {
        entries.remove(member.id());
        dropStage(member.id());
        restores.remove(member.id());
        standings.remove(member.id());
        dropped = dropped.union(member.shards());
        shards = ShardLifecycle.drop(shards, member.shards());
      } else {
        put(member.in(Phase.OPEN));
      }
    }
    unsettled.remove(lineage);
    joins.removeIf(
        join ->
            join.isParting()
                ? partiesTo(join).isEmpty()
                : !join.isHold() && isMade(join) && !isSettling(join));
    release(hold -> outlasts(lineage, hold));
    return ShardSet.unionOf(members, CollectionEntry::shards);
  }

  /** A lineage that has a listed member needs none. */
  private void closeKeepers(int lineage) {
    List<CollectionEntry> members = membersOf(lineage);
    if (members.stream().anyMatch(CollectionEntry::isListed)) {
      members.stream()
          .filter(CollectionEntry::isKeeper)
          .forEach(keeper -> put(keeper.in(Phase.CLOSING)));
    }
  }

  private ShardSet addKeeper(CollectionEntry last) {
    put(CollectionEntry.opening(seatKeeperBeside(last), last.lineage(), last.createdMillis()));
    return unsettle(last.lineage());
  }

  private ShardSet addStage(int id) {
    Restoration known = restores.getOrDefault(id, Restoration.NONE);
    Restore restore = known.restore();
    if (restore == null
        || !known.mayLackTakedowns()
        || restore.openStageIn(before.catalog()) != null) {
      return ShardSet.EMPTY;
    }
    CollectionSpec spec = seatKeeperBeside(entry(id));
    put(CollectionEntry.opening(spec, spec.firstShard(), entry(id).createdMillis()));
    restores.put(id, new Restoration(true, restore.withStage(spec.firstShard())));
    return unsettle(spec.firstShard());
  }

  /** It has only what a backup and its list have, so no keeper takes its place. */
  private ShardSet dropStage(int id) {
    Restoration known = restores.getOrDefault(id, Restoration.NONE);
    Restore restore = known.restore();
    CollectionEntry stage = restore == null ? null : restore.openStageIn(before.catalog());
    if (restore == null || stage == null) {
      return ShardSet.EMPTY;
    }
    restores.put(id, new Restoration(known.running(), restore.withStage(0)));
    put(stage.in(Phase.CLOSING));
    return unsettle(stage.lineage());
  }

  /** It goes on three nodes of which a majority has just answered. */
  private CollectionSpec seatKeeperBeside(CollectionEntry last) {
    List<NodeId> nodes =
        shards.groups().list().stream()
            .filter(group -> group.shards().contains(last.id()))
            .findFirst()
            .orElseThrow()
            .members();
    return seat(
        new CollectionSpec(CollectionEntry.KEEPER_NAME, 1, KEEPER_MAPPING),
        List.of(new Copyset(nodes, ShardSet.of(0))));
  }

  /** Gives the collection its numbers. */
  private CollectionSpec seat(CollectionSpec unnumbered, List<Copyset> copysets) {
    int first =
        Math.toIntExact(nextShard + Position.lossesBetween(era, presentEra) * SKIPPED_PER_ERA);
    CollectionSpec spec = unnumbered.startingAt(first);
    era = presentEra;
    nextShard = first + spec.shardCount();
    shards =
        ShardLifecycle.add(
            shards,
            copysets.stream()
                .map(set -> new Copyset(set.nodes(), set.shards().shifted(first)))
                .toList());
    return spec;
  }

  private ShardSet unsettle(int lineage) {
    unsettled.add(lineage);
    return renew(membersOf(lineage));
  }

  /** As {@link #renew}, for a change that spoils no check of a lineage. */
  private ShardSet adjust(List<CollectionEntry> changed) {
    ShardSet all = renew(changed);
    if (before.featureVersion() >= FeatureVersion.LINEAGE_HISTORY) {
      changed.forEach(entry -> put(entry.steadyAt(shards.groups().revision())));
    }
    return all;
  }

  /** Takes these entries, in a new view. */
  private ShardSet renew(List<CollectionEntry> changed) {
    ShardSet all = ShardSet.unionOf(changed, CollectionEntry::shards);
    shards = ShardLifecycle.renew(shards, all);
    changed.forEach(entry -> put(entry.at(entry.lineage(), shards.groups().revision())));
    return all;
  }

  private List<CollectionEntry> membersOf(int lineage) {
    return entries.values().stream().filter(each -> each.lineage() == lineage).toList();
  }

  private CollectionEntry entry(int id) {
    return requireNonNull(entries.get(id));
  }

  private void put(CollectionEntry entry) {
    entries.put(entry.id(), entry);
  }

  private CollectionCatalog catalog() {
    return new CollectionCatalog(
            List.copyOf(entries.values()),
            List.copyOf(unsettled),
            Collections.unmodifiableMap(formerNames),
            Collections.unmodifiableMap(leftBehind),
            dropped,
            nextShard,
            era,
            Collections.unmodifiableMap(templates),
            before.featureVersion() < FeatureVersion.PROVENANCE ? null : copies.build(entries))
        .withJoins(List.copyOf(joins), releases)
        .withStandings(standings)
        .with(offsite.build(entries));
  }
}
