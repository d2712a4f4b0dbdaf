package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.Memberships;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;
import quillstone.model.schema.Remains;
import quillstone.model.schema.Standby;
import quillstone.records.lineage.PersistentSteps.Step;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/**
 * Settles one lineage: it fences the members, gives each the others' takedowns, has the receipts
 * speak for its {@link DepartingMembers}, and tells the controllers. It also tells them which
 * joined members have brought a standby nothing, and leaves the others to a {@link StandbySupply}.
 * It repeats a step that fails, until the members have changed. Owned by the loop.
 */
final class LineageSettlement {
  private static final long WRITE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int TAKEDOWNS_PER_WRITE = 500;

  private final Loop loop;
  private final LineageSteward.Means means;
  private final int lineage;
  private final long revision;
  private final List<CollectionEntry> members;
  private final List<CollectionEntry> heirs;
  private final Memberships memberships;
  private final List<Standby> standbys;
  private final PersistentSteps steps;
  private final DepartingMembers departing;

  /** Whether it must supply the standbys itself, as controllers of 0.6 take for granted. */
  private final boolean supplies;

  /** By each standby's view, the joined members in which nothing has been found that it lacks. */
  private final Map<Long, Set<Integer>> bringingNone = new HashMap<>();

  private boolean anyTakedown;

  LineageSettlement(Loop loop, LineageSteward.Means means, CollectionCatalog catalog, int lineage) {
    steps = new PersistentSteps(loop, this::isWanted);
    supplies = means.orders().client().state().featureVersion() < FeatureVersion.COVERAGE;
    this.loop = loop;
    this.means = means;
    this.lineage = lineage;
    this.revision = catalog.revisionOf(lineage);
    this.members = catalog.membersOf(lineage);
    this.heirs = catalog.heirsOf(lineage);
    this.memberships = Memberships.of(members);
    this.departing = new DepartingMembers(members, ClearedShards.knownIn(catalog));
    this.standbys = catalog.offsite().standbysOf(lineage);
  }

  /** The listener hears of each step that has succeeded. */
  void start(Runnable listener) {
    for (CollectionEntry member : members) {
      steps.addLast(
          new Step<>(() -> ViewFence.raise(member.spec(), documentsOf(member)), raised -> raised));
    }
    // So a new, empty member is listed before it gets the others' takedowns.
    var uncopiedFirst = Comparator.comparing((CollectionEntry it) -> lacking(it).isEmpty());
    for (CollectionEntry source : members.stream().sorted(uncopiedFirst).toList()) {
      // One that has not opened was given each of its takedowns after another member had it.
      if (source.phase() != Phase.OPENING
          && (!heirs.equals(List.of(source)) || concernsAStandby(source))) {
        steps.addLast(listing(source, new Key(source.id(), "")));
      }
    }
    if (departing.mayConcernReceipts()
        && means.orders().client().state().featureVersion() >= FeatureVersion.REOPENED_RECEIPTS) {
      heirs.forEach(heir -> steps.addLast(reviewing(heir, new Key(heir.id(), ""))));
    }
    for (Standby standby : standbys) {
      var none = new TreeSet<>(standby.joined().keySet());
      none.retainAll(phasesOf(members).keySet());
      bringingNone.put(standby.view(), none);
      steps.addLast(new Step<>(() -> excuse(standby, List.copyOf(none)), _ -> true));
    }
    steps.addLast(new Step<>(this::report, _ -> !isWanted()));
    steps.start(listener);
  }

  private CompletableFuture<ClusterState> excuse(Standby standby, List<Integer> ids) {
    return ids.isEmpty()
        ? CompletableFuture.completedFuture(means.orders().client().state())
        : means.orders().giveRepeatable(StandbySupply.report(standby, ids));
  }

  /**
   * A new field or alias gives a new revision, and does not spoil what has been done: whoever takes
   * an id down since the fence knows of every member. Only a later hold needs another fence.
   */
  boolean isWanted() {
    return isWantedIn(means.catalog());
  }

  private boolean isWantedIn(CollectionCatalog catalog) {
    if (!catalog.unsettled().contains(lineage)
        || !viewsOf(catalog.offsite().standbysOf(lineage)).equals(viewsOf(standbys))) {
      return false;
    }
    Map<Integer, Phase> phases = phasesOf(members);
    return catalog.revisionOf(lineage) == revision
        || (phasesOf(catalog.membersOf(lineage)).equals(phases)
            && catalog.joins().stream()
                .filter(join -> members.stream().anyMatch(each -> each.revision() <= join.view()))
                .noneMatch(
                    join -> join.isHold() && join.ids().stream().anyMatch(phases::containsKey)));
  }

  private static List<Long> viewsOf(List<Standby> standbys) {
    return standbys.stream().map(Standby::view).toList();
  }

  private static Map<Integer, Phase> phasesOf(List<CollectionEntry> members) {
    return members.stream().collect(toMap(CollectionEntry::id, CollectionEntry::phase));
  }

  private CompletableFuture<ClusterState> report() {
    // Another thread may have brought a later one since this step began.
    CollectionCatalog catalog = means.catalog();
    long settled = isWantedIn(catalog) ? catalog.revisionOf(lineage) : revision;
    return means
        .orders()
        .giveRepeatable(new CollectionCommand.Settle(lineage, settled, anyTakedown));
  }

  private Documents documentsOf(CollectionEntry member) {
    return means.documents().apply(latest(member));
  }

  /** The documents of an earlier entry would refuse every call. */
  private CollectionEntry latest(CollectionEntry member) {
    return requireNonNullElse(means.catalog().ownerOf(member.id()), member);
  }

  private CompletableFuture<Page> takedownsOf(CollectionEntry member, Key after) {
    return means
        .listings()
        .page(Selection.TAKEDOWNS, after, member.id() + member.spec().shardCount());
  }

  private Step<Page> reviewing(CollectionEntry heir, Key after) {
    return new Step<>(
        () -> takedownsOf(heir, after),
        _ -> true,
        page -> {
          Key next = page.next();
          if (next != null) {
            steps.addFirst(reviewing(heir, next));
          }
          departing.inDoubt(page.changes()).stream()
              .map(each -> each.key().id())
              .gather(Gatherers.windowFixed(MemberCalls.idsPerRead(members, TAKEDOWNS_PER_WRITE)))
              .forEach(ids -> steps.addFirst(new Step<>(() -> amend(heir, ids), done -> done)));
        });
  }

  /** Gives whether the heir's receipts of these ids now speak for the deleted members. */
  private CompletableFuture<Boolean> amend(CollectionEntry heir, List<String> ids) {
    return MemberCalls.toEach(
            members,
            _ -> ids,
            (each, left) -> documentsOf(each).getWithoutSources(left, WRITE_NANOS))
        .thenCompose(
            reads -> {
              var writes = new ArrayList<Write>();
              for (int place = 0; place < ids.size(); place++) {
                var held = new HashMap<Integer, Change>();
                for (int i = 0; i < members.size(); i++) {
                  if (!(reads.get(i).get(place) instanceof Outcome.Found(Change change))) {
                    return CompletableFuture.completedFuture(false);
                  }
                  held.put(members.get(i).id(), change);
                }
                Stream.ofNullable(departing.amendmentOf(heir, held)).forEach(writes::add);
              }
              return write(heir, writes);
            });
  }

  private CompletableFuture<Boolean> write(CollectionEntry heir, List<Write> writes) {
    return documentsOf(heir).write(writes, WRITE_NANOS).thenApply(LineageSettlement::areWritten);
  }

  private static boolean areWritten(List<Outcome> outcomes) {
    return outcomes.stream().allMatch(Outcome.Written.class::isInstance);
  }

  private Step<Page> listing(CollectionEntry source, Key after) {
    return new Step<>(
        () -> takedownsOf(source, after),
        _ -> true,
        page -> {
          anyTakedown |= !page.changes().isEmpty();
          Key next = page.next();
          // With no heir yet, one takedown is enough to show that a keeper is needed.
          if (next != null && !(anyTakedown && heirs.isEmpty() && !concernsAStandby(source))) {
            steps.addFirst(listing(source, next));
          }
          heirs.stream()
              .filter(heir -> !heir.equals(source))
              .forEach(heir -> planCopies(page.changes(), source, heir));
          if (supplies) {
            steps.addFirst(StandbySupply.giving(means.standbys(), lacking(source), page.changes()));
          }
          noteWhatIsBrought(page.changes(), source);
        });
  }

  private List<Standby> lacking(CollectionEntry source) {
    return standbys.stream().filter(each -> each.uncopied().contains(source.id())).toList();
  }

  private boolean concernsAStandby(CollectionEntry source) {
    return lacking(source).stream()
        .anyMatch(each -> supplies || each.joined().containsKey(source.id()));
  }

  /**
   * A takedown that was written since the join has a coordinator which knows of the standby, or is
   * a copy of another member's. So only an earlier one counts.
   */
  private void noteWhatIsBrought(List<Change> takedowns, CollectionEntry source) {
    for (Standby standby : standbys) {
      long joined = standby.joined().getOrDefault(source.id(), 0L);
      if (takedowns.stream().anyMatch(each -> each.version().begunBy() < joined)) {
        requireNonNull(bringingNone.get(standby.view())).remove(source.id());
      }
    }
  }

  private void planCopies(List<Change> takedowns, CollectionEntry source, CollectionEntry heir) {
    ShardSet forerunners = forerunnersApartFrom(source, heir);
    for (int from = 0; from < takedowns.size(); from += TAKEDOWNS_PER_WRITE) {
      List<Write> writes =
          takedowns.stream()
              .skip(from)
              .limit(TAKEDOWNS_PER_WRITE)
              .map(change -> copyOf(change, source, heir, forerunners))
              .toList();
      steps.addFirst(
          new Step<>(
              () -> documentsOf(heir).write(writes, WRITE_NANOS),
              LineageSettlement::areWritten,
              held -> planRepeats(source, heir, writes, held)));
    }
  }

  /**
   * A client may have repeated a takedown in the heir before its copy came. That receipt must give
   * way while the deleted source can still be asked.
   */
  private void planRepeats(
      CollectionEntry source, CollectionEntry heir, List<Write> copies, List<Outcome> held) {
    if (!source.isClosing() || !memberships.members().contains(source)) {
      return;
    }
    long since = memberships.togetherSince(source, heir);
    var rivals = new ArrayList<Write>();
    for (int i = 0; i < copies.size(); i++) {
      if (held.get(i) instanceof Outcome.Written own
          && RivalReceipts.mayGiveWay(own.head().version(), since)
          && !Arrays.equals(own.receipt(), copies.get(i).body())) {
        rivals.add(LineageDocuments.reopened(copies.get(i).id(), own.receipt()));
      }
    }
    if (!rivals.isEmpty()) {
      steps.addFirst(
          new Step<>(
              () -> throughout(heir).write(rivals, WRITE_NANOS), LineageSettlement::areWritten));
    }
  }

  private Documents throughout(CollectionEntry member) {
    return new LineageDocuments(
        latest(member),
        means.documents(),
        means::catalog,
        new FinishedTakedowns(List::of),
        loop::nanos);
  }

  /**
   * The shards of deleted collections of the heir's name that some disk may have, and for which the
   * source's receipts speak only if they name them.
   */
  private ShardSet forerunnersApartFrom(CollectionEntry source, CollectionEntry heir) {
    List<String> names =
        Stream.concat(Stream.of(heir.name()), heir.aliases().keySet().stream()).toList();
    List<CollectionEntry> closing =
        members.stream()
            .filter(each -> each.isClosing() && !each.equals(source))
            .filter(each -> !heir.isKeeper() && names.contains(each.name()))
            .toList();
    List<Remains> dropped =
        means.catalog().remains().stream()
            .filter(each -> !each.names().contains(source.name()))
            .filter(each -> !Collections.disjoint(each.names(), names))
            .toList();
    return ShardSet.unionOf(closing, CollectionEntry::shards)
        .union(ShardSet.unionOf(dropped, Remains::shards));
  }

  /** A receipt that says erased holds for a collection that has never had the text too. */
  private Write copyOf(
      Change takedown, CollectionEntry source, CollectionEntry heir, ShardSet forerunners) {
    if (!heir.isOpen() && takedown.version().hasClosedReceipt()) {
      ShardSet cleared = ClearedShards.stillKnown(takedown, source, departing.known());
      if (cleared.containsAll(forerunners)) {
        return ClearedShards.copying(takedown, cleared.union(heir.shards()));
      }
    }
    return RivalReceipts.copyOf(takedown);
  }
}
