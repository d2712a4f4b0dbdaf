package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static quillstone.control.state.NameHomes.idsOf;
import static quillstone.control.state.NameHomes.takesWrites;
import static quillstone.control.state.NameHomes.writersOf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Scope;
import quillstone.model.schema.Copy.Stage;
import quillstone.model.schema.CopyRecord;

/**
 * The rule on names. A name <em>passes</em> from one of its {@linkplain NameHomes homes} to a
 * relative when the relative has it and the home does not, or when the relative gets its writes.
 *
 * <p>Invariant: unless it is forced, a name passes only along an edge that has just caught up, or
 * had when its source was deleted.
 */
public final class NameGate {
  /**
   * A name's way from one collection to another of its family.
   *
   * @param deliberate whether the operator has chosen the receiver to take the other's place.
   *     Otherwise the name is only left with it, and it must not get the other's deletes for that
   */
  public record Pass(String name, int from, int to, boolean deliberate) {}

  /**
   * A guest that loses a name. Nothing passes, but the name has shown what clients wrote to the
   * guest itself, once it had the name and was retired.
   */
  public record Departure(Copy toHome, long named, long retired) {}

  /**
   * A name's way from one of its homes to any other collection.
   *
   * @param onward false if that only stays, and has the name's earlier writes
   */
  public record Succession(String name, int from, int to, boolean onward) {}

  /** The controllers' refusal of a name for a collection that is not ready for it. */
  public static final String TOO_EARLY =
      "an index is still taking in the takedowns of its lineage: send the request again later";

  private final CollectionCatalog catalog;
  private final boolean keepsOrder;
  private final CopyRecord copies;
  private final NameHomes homes;
  private final List<Alias.Action> actions;
  private final AliasChange change;
  private final List<Pass> passes = new ArrayList<>();
  private final Set<List<Integer>> ways = new HashSet<>();
  private final List<Departure> departures = new ArrayList<>();
  private final List<Succession> successions = new ArrayList<>();
  private final List<Succession> replacements = new ArrayList<>();
  private final List<Succession> unrecorded = new ArrayList<>();
  private final Map<Integer, Set<Integer>> predecessors = new TreeMap<>();
  private final Map<String, Set<Integer>> added = new TreeMap<>();
  private final Map<String, Set<Integer>> homesAfter = new TreeMap<>();

  /** Throws an {@link IllegalArgumentException} if the actions cannot be taken. */
  public NameGate(CollectionCatalog catalog, List<Alias.Action> actions) {
    this(catalog, actions, FeatureVersion.LATEST);
  }

  /** A logged command must take effect as it did at the cluster's feature version of the time. */
  NameGate(CollectionCatalog catalog, List<Alias.Action> actions, int featureVersion) {
    this.catalog = catalog;
    this.actions = actions;
    keepsOrder = featureVersion >= FeatureVersion.SUCCESSION;
    copies = catalog.copies();
    homes = new NameHomes(catalog);
    change = new AliasChange(catalog, actions, Long.MAX_VALUE);
    for (Alias.Action action : actions) {
      if (action instanceof Alias.Add add) {
        added.computeIfAbsent(add.alias(), _ -> new TreeSet<>()).add(add.collection());
      }
    }
    change.names().forEach(this::follow);
    passes.forEach(pass -> ways.add(List.of(pass.from, pass.to)));
  }

  /** Ends a refusal that has named the safe way on, and that the operator may overrule. */
  public static String waivable(String why) {
    return why
        + ". Adding ?catch_up=false skips this check, and loses every write that the index lacks";
  }

  public List<Pass> passes() {
    return List.copyOf(passes);
  }

  public List<Departure> departures() {
    return List.copyOf(departures);
  }

  /** The moves that may be passes, along a copy that an earlier release kept no record of. */
  public List<Succession> unrecorded() {
    return List.copyOf(unrecorded);
  }

  /** The moves from a collection that is to be deleted, to one that is no known copy. */
  public List<Succession> replacements() {
    return List.copyOf(replacements);
  }

  /** The collections that are to be deleted in favour of one that is no whole copy of them. */
  public Set<Integer> uncopied() {
    var ids = new TreeSet<Integer>();
    replacements.forEach(next -> ids.add(next.from));
    for (Pass pass : passes) {
      Copy edge = pass.deliberate && change.deleted().contains(pass.from) ? edgeFor(pass) : null;
      if (edge != null && !edge.whole()) {
        ids.add(pass.from);
      }
    }
    return ids;
  }

  /** Whether another name passes the other way. */
  public boolean isTraded(Pass pass) {
    return ways.contains(List.of(pass.to, pass.from));
  }

  /** Whether it is the half of a trade that counts as the swap: from an index to its copy. */
  public boolean leadsTrade(Pass pass) {
    return isTraded(pass) && copies.supersedes(pass.from, pass.to);
  }

  /** The finished copies of the collections that are to be deleted, if they stay themselves. */
  public List<Copy> orphans() {
    return change.deleted().stream()
        .flatMap(id -> copies.from(id).stream())
        .filter(edge -> edge.stage() != Stage.COPYING)
        .filter(
            edge -> catalog.isListed(edge.target()) && !change.deleted().contains(edge.target()))
        .toList();
  }

  /** Why no catch-up could let the names pass, or null if one could. */
  public @Nullable String obstacle() {
    return Stream.of(
            passes.stream().map(this::obstacleTo),
            actions.stream().map(this::obstacleTo),
            announcedOnTheWay().stream().map(this::obstacleOf))
        .flatMap(each -> each)
        .filter(Objects::nonNull)
        .findFirst()
        .map(NameGate::waivable)
        .orElse(null);
  }

  /** The edge that must catch up for a pass with no obstacle, or null if none need. */
  public @Nullable Copy edgeFor(Pass pass) {
    return catalog.isListed(pass.from) ? wayOf(pass) : null;
  }

  @Nullable String objectionTo(Rename rename) {
    if (rename.forced()) {
      return null;
    }
    String obstacle = obstacle();
    if (obstacle != null) {
      return obstacle;
    }
    return passes.stream()
            .map(this::edgeFor)
            .allMatch(edge -> edge == null || hasCaughtUp(edge, rename))
        ? null
        : CollectionCommand.OVERTAKEN;
  }

  /** Records the change, which takes effect in the view. Gives the collections that it concerns. */
  Set<Integer> record(Rename rename, long view, CopyRecordDraft draft) {
    var concerned = new TreeSet<Integer>();
    for (Copy edge : copies.edges()) {
      if (hasCaughtUp(edge, rename)) {
        draft.edit(edge, level -> endCatchUp(level, view));
        concerned.addAll(List.of(edge.source(), edge.target()));
        if (change.deleted().contains(edge.source())) {
          draft.staleCopies().outlive(edge.source(), entry(edge.target()));
        }
      } else if (change.deleted().contains(edge.source())
          || change.deleted().contains(edge.target())) {
        draft.edit(edge, Copy.Draft::unwatch);
      }
    }
    Map<String, List<Pass>> byName = passes.stream().collect(groupingBy(Pass::name));
    for (Pass pass : passes) {
      concerned.addAll(List.of(pass.from, pass.to));
      if (!(keepsOrder && isTraded(pass) && copies.supersedes(pass.to, pass.from))) {
        draft.relate(pass.from, was -> was.retiredIn(view));
        draft.relate(pass.to, was -> was.promotedIn(view));
      }
      Copy edge = edgeFor(pass);
      if (edge != null && hasCaughtUp(edge, rename)) {
        openWayBack(edge, view, draft);
        openWaysAcross(pass, byName.getOrDefault(pass.name, List.of()), view, draft);
      } else if (edge != null) {
        // An earlier try of this swap may still be copying.
        draft.edit(edge, Copy.Draft::unwatch);
      }
    }
    draft.announced().forget(announcedOnTheWay());
    for (Succession next : successions) {
      ShardSet shards = catalog.isListed(next.from) ? entry(next.from).shards() : ShardSet.EMPTY;
      draft.staleCopies().succeed(next.name, next.from, entry(next.to));
      if (next.onward || !keepsOrder) {
        draft.staleCopies().putBehind(next.from, shards, entry(next.to));
      }
    }
    predecessors.forEach(
        (to, all) -> all.forEach(from -> draft.begin(new CopyRecord.Handover(from, to, view))));
    homesAfter.forEach(
        (name, after) -> {
          Set<Integer> holders = new TreeSet<>(idsOf(change.holders(name)));
          draft.setLeft(name, after.stream().filter(id -> !holders.contains(id)).toList());
          draft.setGuests(name, holders.stream().filter(id -> !after.contains(id)).toList());
        });
    concerned.removeIf(id -> !catalog.isListed(id));
    return concerned;
  }

  private void follow(String name) {
    List<CollectionEntry> before = homes.holders(name);
    List<CollectionEntry> after = change.holders(name);
    Set<Integer> had = new TreeSet<>(idsOf(before));
    Set<Integer> have = new TreeSet<>(idsOf(after));
    Set<Integer> oldHomes = new TreeSet<>(homes.of(name));
    Set<Integer> newHomes = new TreeSet<>(oldHomes);
    List<Integer> wrote = writersOf(name, before);
    List<Integer> write = writersOf(name, after);
    boolean writesStay = !Collections.disjoint(wrote, write);
    List<Integer> gone = oldHomes.stream().filter(home -> !have.contains(home)).toList();
    Map<Integer, List<Integer>> families =
        oldHomes.stream().collect(groupingBy(home -> copies.relative(home).family()));
    var strangers = new ArrayList<Integer>();
    for (int to : have) {
      List<Integer> kin =
          families.getOrDefault(copies.relative(to).family(), List.of()).stream()
              .filter(
                  home ->
                      !((writesStay || wasOnlyRead(home, name))
                          && oldHomes.contains(to)
                          && onlyShareACopy(home, to)))
              .toList();
      boolean promoted = write.contains(to) && !wrote.contains(to);
      if (promoted) {
        lastHolders(name, have)
            .filter(from -> from != to)
            .forEach(from -> predecessors.computeIfAbsent(to, _ -> new TreeSet<>()).add(from));
      }
      for (int from : promoted ? oldHomes : gone) {
        boolean replaced = !have.contains(from) && (had.contains(from) || !had.contains(to));
        if (from != to && (promoted || replaced)) {
          boolean earlier =
              !write.contains(to)
                  && !kin.isEmpty()
                  && kin.stream().allMatch(home -> servedBefore(home, from, wrote));
          var next = new Succession(name, from, to, !earlier);
          successions.add(next);
          boolean given =
              !had.contains(to) || (promoted && added.getOrDefault(name, Set.of()).contains(to));
          if (given && change.deleted().contains(from) && !copies.areKin(from, to)) {
            replacements.add(next);
          }
          if ((promoted || !had.contains(to))
              && copies.mayBeUnrecordedKin(from, to)
              && !copies.trails(from, to)) {
            unrecorded.add(next);
          }
        }
      }
      for (int from : kin) {
        if (from != to && (promoted || !have.contains(from))) {
          int giver = heirOf(from, to);
          boolean deliberate = giver == from && kin.size() == 1 && isChosen(name, from, to);
          passes.add(new Pass(name, giver, to, deliberate));
          newHomes.remove(from);
          newHomes.add(to);
        }
      }
      if (kin.isEmpty()) {
        strangers.add(to);
      }
      for (Copy edge : oldHomes.contains(to) ? copies.into(to) : List.<Copy>of()) {
        int guest = edge.source();
        if (had.contains(guest) && !have.contains(guest) && !oldHomes.contains(guest)) {
          long named = requireNonNull(entry(guest).aliases().get(name)).since();
          departures.add(new Departure(edge, named, copies.relative(guest).retired()));
        }
      }
    }
    strangers.stream()
        .filter(id -> write.contains(id) || !followsAny(id, strangers))
        .forEach(newHomes::add);
    homesAfter.put(name, newHomes);
  }

  /** Of two unrelated homes. Where the record is silent, the older one did. */
  private boolean servedBefore(int home, int other, List<Integer> writers) {
    return !copies.areKin(home, other)
        && !copies.trails(other, home)
        && (copies.trails(home, other) || home < other || writers.contains(other));
  }

  private boolean wasOnlyRead(int home, String name) {
    Alias alias = catalog.isListed(home) ? entry(home).aliases().get(name) : null;
    return alias != null && alias.onlyRead();
  }

  /** Whether both are originals, so that neither has a document of the other. */
  private boolean onlyShareACopy(int one, int other) {
    return keepsOrder
        && one != other
        && Math.max(one, other) >= copies.firstRecorded()
        && Stream.of(one, other)
            .allMatch(id -> copies.relative(id).filled() == 0 && copies.swappedAt(id) == 0)
        && copies.from(one).stream().anyMatch(edge -> copies.edge(other, edge.target()) != null);
  }

  /** A deleted home's writes may also come by way of a copy that lacked none of them. */
  private int heirOf(int home, int to) {
    if (catalog.isListed(home) || copies.edge(home, to) != null) {
      return home;
    }
    return copies.from(home).stream()
        .filter(Copy::hasCaughtUp)
        .filter(
            edge ->
                copies.from(edge.target()).stream()
                    .anyMatch(next -> next.target() == to && next.since() > edge.revision()))
        .map(Copy::target)
        .findFirst()
        .orElse(home);
  }

  /** Where a coordinator that has missed this change may still take the name to lead. */
  private Stream<Integer> lastHolders(String name, Set<Integer> staying) {
    List<CollectionEntry> before = homes.holders(name);
    if (before.isEmpty()) {
      return homes.of(name).stream()
          .map(catalog::ownerOf)
          .filter(Objects::nonNull)
          .max(Comparator.comparingLong(CollectionEntry::revision))
          .map(CollectionEntry::id)
          .stream();
    }
    List<Integer> writers = writersOf(name, before);
    return idsOf(before).stream().filter(id -> !staying.contains(id) || writers.contains(id));
  }

  /** Of relatives that get a new name together, one that awaits its swap is only a guest. */
  private boolean followsAny(int id, List<Integer> others) {
    return copies.into(id).stream()
        .anyMatch(edge -> others.contains(edge.source()) && copies.sourceLeads(edge));
  }

  /** It is not if the name has only searched both since before the reindex, as a template's may. */
  private boolean isChosen(String name, int from, int to) {
    Copy edge = copies.edge(from, to);
    Alias held = requireNonNull(catalog.ownerOf(to)).aliases().get(name);
    return added.getOrDefault(name, Set.of()).contains(to)
        || takesWrites(from, name, homes.holders(name))
        || (edge != null && held != null && held.since() > edge.since());
  }

  private @Nullable Copy wayOf(Pass pass) {
    return isTraded(pass)
        ? copies.edgeForTrade(pass.from, pass.to)
        : copies.edge(pass.from, pass.to);
  }

  private @Nullable String obstacleTo(Pass pass) {
    Copy edge = wayOf(pass);
    String to = nameOf(pass.to);
    if (!catalog.isListed(pass.from)) {
      return edge != null && edge.hasCaughtUp()
          ? null
          : "[%s] last stood for an index that has been deleted, and [%s] may lack its latest writes: restore that from a backup"
              .formatted(pass.name, to);
    }
    if (edge == null) {
      return "[%s] is no direct copy of [%s], and may lack its latest writes: reindex that into a new index"
          .formatted(to, nameOf(pass.from));
    }
    return copies.into(pass.to).stream().anyMatch(each -> holdsUp(each, edge))
        ? unfinishedIn(pass.to)
        : null;
  }

  private List<CopyRecord.Announced> announcedOnTheWay() {
    return (copies.announced().isEmpty() ? Stream.<Succession>empty() : successions.stream())
        .flatMap(
            next -> AnnouncedCopies.between(copies, next.from, next.to, isLeaving(next)).stream())
        .toList();
  }

  private boolean isLeaving(Succession next) {
    List<Integer> before = idsOf(homes.holders(next.name));
    return (before.isEmpty() || before.contains(next.from))
        && !idsOf(change.holders(next.name)).contains(next.from);
  }

  private String obstacleOf(CopyRecord.Announced refused) {
    return refused.target() == CopyRecord.Announced.UNKNOWN
        ? "a reindex of the index that the name would leave has not ended well, since it had no target: correct it, and run it again"
        : unfinishedIn(refused.target());
  }

  private String unfinishedIn(int target) {
    return "the reindex into [%s] has not ended well: wait for it, or run it again, into a new index if it met newer documents"
        .formatted(nameOf(target));
  }

  /** The later of two swaps from one index would only put its copy beside the other. */
  private @Nullable String obstacleTo(Alias.Action action) {
    if (!keepsOrder || !(action instanceof Alias.Remove(int from, String name))) {
      return null;
    }
    List<CollectionEntry> before = homes.holders(name);
    List<CollectionEntry> after = change.holders(name);
    boolean overtaken =
        !idsOf(before).contains(from)
            && writersOf(name, before).stream()
                .anyMatch(id -> copies.areKin(id, from) && idsOf(after).contains(id))
            && writersOf(name, after).isEmpty();
    return overtaken
        ? "[%s] has left [%s] already, and would have no write index: remove it from the index that has it now"
            .formatted(name, nameOf(from))
        : null;
  }

  /** After a rollover, the name's earlier writes come by a reindex of their own. */
  private boolean holdsUp(Copy other, Copy edge) {
    return other.stage() == Stage.COPYING
        && (other.equals(edge)
            || (edge.scope() == Scope.ALL
                && edge.begun() > 0
                && copies.trails(other.source(), edge.source())));
  }

  private static boolean hasCaughtUp(Copy edge, Rename rename) {
    return rename.caughtUp().stream().anyMatch(edge::continues);
  }

  private static void endCatchUp(Copy.Draft edge, long view) {
    edge.stage = edge.stage == Stage.FOLLOWING ? Stage.FOLLOWED : Stage.CHECKED;
    edge.swapped = view;
    edge.revision = view;
  }

  /** Nothing that the old home has handed over can be later than what the new one has. */
  private void openWayBack(Copy edge, long view, CopyRecordDraft draft) {
    Copy known = copies.edge(edge.target(), edge.source());
    if (known == null) {
      draft.put(edge.reversed(view));
    } else if (edge.whole()) {
      draft.edit(known, back -> back.ownSince = view);
    }
  }

  /** Two that get a name from one home are both its homes, until it passes between them. */
  private void openWaysAcross(Pass pass, List<Pass> ofName, long view, CopyRecordDraft draft) {
    for (Pass other : ofName) {
      if (keepsOrder
          && other.from == pass.from
          && other.to != pass.to
          && copies.edge(pass.to, other.to) == null
          && Stream.of(pass, other)
              .map(this::edgeFor)
              .allMatch(way -> way != null && way.whole())) {
        draft.put(
            Copy.of(pass.to, other.to, view)
                .with(
                    across -> {
                      across.scope = Scope.MIXED;
                      across.ownSince = 0;
                      across.swapped = view;
                    }));
      }
    }
  }

  private String nameOf(int id) {
    return entry(id).name();
  }

  private CollectionEntry entry(int id) {
    return requireNonNull(catalog.ownerOf(id));
  }
}
