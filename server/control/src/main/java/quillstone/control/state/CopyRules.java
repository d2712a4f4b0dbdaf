package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Run;
import quillstone.model.schema.Copy.Scope;
import quillstone.model.schema.Copy.Stage;
import quillstone.model.schema.CopyRecord;
import quillstone.model.schema.CopyRecord.Relative;

/** When a reindex or a catch-up may begin, and what its steps do to the record of copies. */
final class CopyRules {
  /** Of one edge. Beyond that, only a reindex of everything makes up for them. */
  private static final int MAX_UNFINISHED = 128;

  private final Ledger ledger;
  private final CollectionCatalog catalog;
  private final CopyRecord copies;

  CopyRules(Ledger ledger) {
    this.ledger = ledger;
    catalog = ledger.catalog();
    copies = catalog.copies();
  }

  @Nullable String objectionTo(BeginCopy begin) {
    CollectionEntry target = entry(begin.target());
    List<Integer> lineages =
        begin.sources().stream().map(id -> entry(id).lineage()).distinct().toList();
    // A join takes documents down, so it is made only where their ids must be one space.
    if (!begin.separate()
        && !lineages.equals(List.of(target.lineage()))
        && (lineages.size() > 1
            || catalog.heirsOf(target.lineage()).size() > 1
            || !(isWhole(begin) || begin.targetEmpty()))) {
      return "[%s] would hold documents of several lineages. If an id means the same in them all, join them first, with POST /A,B/_lineage. If no takedown is to pass between them, add ?lineage=separate"
          .formatted(target.name());
    }
    var homes = new NameHomes(catalog);
    for (int source : begin.sources()) {
      // A restore's writes have no view, so no swap would find those that the walk has missed.
      if (ledger.restorationOf(source).running()) {
        return "[%s] is being restored: reindex it once that has ended"
            .formatted(entry(source).name());
      }
      String outdated =
          homes
              .outdatedIn(source, target.id())
              .filter(name -> !makesGuest(begin, name, homes))
              .findFirst()
              .orElse(null);
      if (outdated != null && !begin.forced()) {
        return NameGate.waivable(
            "[%s] may lack writes that were made to [%s] in an earlier index, and [%s] has that name now: reindex from that earlier index, or from a backup of it"
                .formatted(entry(source).name(), outdated, target.name()));
      }
      if (homes.isInService(target.id())
          && mayLagBehind(source, target.id())
          && !isOnlyFed(target.id(), source)) {
        return "[%s] is in service, and [%s] may have older versions of its documents, so this would undo what has been written since: reindex into a new index"
            .formatted(target.name(), entry(source).name());
      }
    }
    return null;
  }

  @Nullable String objectionTo(AdvanceCopy advance) {
    if (!beginsWatch(advance)) {
      return null;
    }
    Copy edge = edgeOf(advance);
    if (edge == null
        || edge.stage() == Stage.COPYING
        || (edge.revision() != advance.basis() && !edge.isWatched())
        || (advance.step() == Step.FOLLOW && !edge.whole())
        || !catalog.isListed(edge.source())
        || !catalog.isListed(edge.target())) {
      return CollectionCommand.OVERTAKEN;
    }
    return anyGroup(edge, group -> !group.leftOut().isEmpty())
        ? NameGate.waivable(
            "an override has left out a copy of [%s] or [%s], whose writes may yet come back: start its node, or drain it and run `quillstone override wiped`"
                .formatted(entry(edge.source()).name(), entry(edge.target()).name()))
        : null;
  }

  /** Whether no override can have added or lost a write since the catch-up began. */
  boolean isUndisturbed(Copy edge) {
    return !anyGroup(edge, group -> !group.leftOut().isEmpty() || group.epoch() > edge.revision());
  }

  void begin(BeginCopy begin, long view, CopyRecordDraft draft) {
    int target = begin.target();
    var homes = new NameHomes(catalog);
    copies.into(target).forEach(edge -> draft.edit(edge, CopyRules::unwatchIfWatched));
    for (int source : begin.sources()) {
      Copy known = copies.edge(source, target);
      Copy edge = known == null ? firstEdge(begin, source, view, homes) : known;
      boolean inService = homes.isInService(target);
      boolean guarded = inService || (mayLagBehind(source, target) && !homes.isInService(source));
      draft.edit(
          edge,
          running -> {
            if (known != null) {
              // An index that is in service is being added to, and must not get the source's
              // deletes.
              running.whole = known.whole() ? !begin.trims() : isWhole(begin) && !inService;
              running.ownSince =
                  guarded
                      ? Math.min(known.ownSince(), Math.max(known.since(), handedOverAt(known)))
                      : unseenSince(known, known.ownSince(), view);
            }
            running.unsure |= anyGroup(Stream.of(source), group -> !group.leftOut().isEmpty());
            running.unfinished = with(running.unfinished, begin.run());
            running.trims |= begin.trims();
            running.plain =
                begin.plain()
                    && (known == null || known.plain())
                    && ledger.featureVersion() >= FeatureVersion.PLAIN_COPIES;
            running.serial =
                (known == null || (known.serial() && known.unfinished().isEmpty()))
                    && ledger.featureVersion() >= FeatureVersion.PLAIN_COPIES;
            running.stage = Stage.COPYING;
            running.begun = view;
            running.revision = view;
          });
      draft.mixInto(edge, 0);
      draft.staleCopies().copy(source, entry(target), homes);
      if (ledger.featureVersion() >= FeatureVersion.SUCCESSION) {
        draft.staleCopies().inherit(source, entry(target), homes);
      }
      copies.into(target).stream()
          .filter(other -> other.source() != source && catalog.isListed(other.source()))
          .filter(other -> homes.succeeds(other.source(), source))
          .forEach(other -> draft.edit(other, CopyRules::compareAll));
    }
    for (String name : entry(target).aliases().keySet()) {
      if (makesGuest(begin, name, homes)) {
        draft.setGuests(
            name,
            NameHomes.idsOf(homes.holders(name)).stream()
                .filter(id -> id == target || !homes.shows(name, id))
                .toList());
      }
    }
    boolean withBackup = begin.sources().stream().anyMatch(this::holdsBackup);
    draft.relate(target, was -> was.filledIn(view, withBackup));
    draft.unite(begin.ids());
    draft.announced().begin(begin);
  }

  /** The view in which a trade last gave the source all of the target's writes, or 0. */
  private long handedOverAt(Copy edge) {
    Copy back = copies.edge(edge.target(), edge.source());
    return ledger.featureVersion() >= FeatureVersion.SUCCESSION
            && back != null
            && back.whole()
            && back.swapped() == edge.swapped()
        ? back.swapped()
        : 0;
  }

  /** The clients of an index that has been swapped out did not go by its own name. */
  void create(CollectionEntry created, CopyRecordDraft draft) {
    for (int last : copies.left().getOrDefault(created.name(), List.of())) {
      if (!copies.relative(last).isRetired()) {
        draft.staleCopies().succeed(created.name(), last, created);
        draft.staleCopies().putBehind(last, ShardSet.EMPTY, created);
      }
    }
  }

  /** Gives whether the two collections must move to the view. */
  boolean advance(AdvanceCopy advance, long view, CopyRecordDraft draft) {
    Copy edge = edgeOf(advance);
    if (advance.step() == Step.FENCED) {
      draft.end(new CopyRecord.Handover(advance.source(), advance.target(), advance.basis()));
    }
    if (edge == null) {
      return false;
    }
    switch (advance.step()) {
      case FOLLOW, CHECK -> {
        return watch(edge, advance.step() == Step.FOLLOW, view, draft);
      }
      case FINISH -> {
        if (edge.stage() == Stage.COPYING) {
          draft.edit(
              edge,
              ended -> {
                ended.unfinished = without(edge.unfinished(), advance.basis());
                ended.unwatch();
              });
        }
      }
      case FENCED -> {}
      case LEVEL -> {
        if (edge.isWatched() && edge.revision() == advance.basis()) {
          draft.edit(edge, CopyRules::level);
        }
      }
      case ABANDON -> {
        if (edge.revision() == advance.basis()) {
          draft.edit(edge, CopyRules::unwatchIfWatched);
        }
      }
      case DOUBT ->
          draft.edit(
              edge,
              doubted -> {
                doubted.unsure = true;
                unwatchIfWatched(doubted);
              });
    }
    return false;
  }

  private static boolean beginsWatch(AdvanceCopy advance) {
    return advance.step() == Step.FOLLOW || advance.step() == Step.CHECK;
  }

  private @Nullable Copy edgeOf(AdvanceCopy advance) {
    return beginsWatch(advance)
        ? copies.edgeForTrade(advance.source(), advance.target())
        : copies.edge(advance.source(), advance.target());
  }

  private boolean watch(Copy edge, boolean carrying, long view, CopyRecordDraft draft) {
    boolean shared = edge.stage() == Stage.FOLLOWING || (edge.isWatched() && !carrying);
    var homes = new NameHomes(catalog);
    // An earlier release may have begun the copy, and not looked for this.
    boolean mayHaveLeftovers =
        edge.preloaded()
            && edge.target() < copies.firstRecorded()
            && mayHoldUnrecordedBackup(edge.target())
            && mayBeCopy(edge.source());
    Scope scope =
        homes.outdatedIn(edge.target(), edge.source()).findAny().isEmpty() && !mayHaveLeftovers
            ? edge.scope()
            : Scope.MIXED;
    if (shared && isUndisturbed(edge) && scope == edge.scope()) {
      return false;
    }
    // What an override left out comes back with its old stamps, and a disk may return at any time.
    long harmless = edge.whole() ? 0 : edge.since();
    draft.edit(
        edge,
        watched -> {
          watched.unsure |= anyGroup(edge, group -> group.epoch() > harmless);
          watched.stage = carrying ? Stage.FOLLOWING : Stage.CHECKING;
          watched.scope = scope;
          watched.stopped = view;
          watched.revision = view;
        });
    if (carrying) {
      draft.staleCopies().copy(edge.source(), entry(edge.target()), homes);
    }
    if (carrying || edge.scope() == Scope.MIXED) {
      draft.mixInto(edge, view);
    }
    return true;
  }

  /** A write that has failed since the watch began may be in the source alone. */
  private static void level(Copy.Draft edge) {
    edge.scope = Scope.RECENT;
    edge.unsure = false;
    edge.preloaded = false;
    edge.since = edge.revision;
    edge.ownSince = Math.min(edge.ownSince, edge.revision);
  }

  private static void compareAll(Copy.Draft edge) {
    edge.scope = edge.scope == Scope.RECENT ? Scope.ALL : edge.scope;
    edge.unsure |= edge.whole;
  }

  private static void unwatchIfWatched(Copy.Draft edge) {
    if (edge.stage == Stage.FOLLOWING || edge.stage == Stage.CHECKING) {
      edge.unwatch();
    }
  }

  private Copy firstEdge(BeginCopy begin, int source, long view, NameHomes homes) {
    int target = begin.target();
    boolean kin = copies.areKin(source, target);
    boolean inService = homes.isInService(target);
    Copy back = copies.edge(target, source);
    Copy plain = Copy.of(source, target, view);
    return plain.with(
        edge -> {
          edge.whole = isWhole(begin) && (!inService || begin.targetEmpty());
          if (kin
              || mayHaveForgottenDeletes(begin, source)
              || begin.sources().stream()
                  .anyMatch(id -> id != source && copies.areKin(id, source))) {
            edge.scope = Scope.MIXED;
          } else if (mayHaveDeleted(begin, source, homes)) {
            edge.scope = Scope.ALL;
          }
          boolean guarded =
              kin ? inService || !homes.isInService(source) : homes.succeeds(target, source);
          long seen = back != null && back.lacksOnlyRecent() ? back.since() : 0;
          edge.inherited = back == null ? 0 : back.inherited();
          edge.preloaded =
              !guarded
                  && !begin.targetEmpty()
                  && ledger.featureVersion() >= FeatureVersion.SUCCESSION;
          edge.ownSince = guarded ? seen : unseenSince(plain, seen, view);
        });
  }

  /**
   * Whether the target may have a backup's documents, and the source no trace of their deletes. A
   * reindex leaves those behind, and a backup is in no family that would tell.
   */
  private boolean mayHaveForgottenDeletes(BeginCopy begin, int source) {
    return !begin.targetEmpty()
        && (holdsBackup(begin.target()) || mayHoldUnrecordedBackup(begin.target()))
        && mayBeCopy(source);
  }

  private boolean mayBeCopy(int id) {
    return copies.relative(id).filled() > 0 || id < copies.firstRecorded() || isRestored(id);
  }

  /** Whether it is older than the record, or a copy in a family that is. */
  private boolean mayHoldUnrecordedBackup(int id) {
    return ledger.featureVersion() >= FeatureVersion.EARLY_COPIES
        && copies.relative(id).family() < copies.firstRecorded()
        && mayBeCopy(id);
  }

  private boolean holdsBackup(int id) {
    return ledger.featureVersion() >= FeatureVersion.HOLDS
        && (isRestored(id) || copies.relative(id).fromBackup());
  }

  private boolean isRestored(int id) {
    return ledger.restorationOf(id).restore() != null;
  }

  /** Whether the source may have deleted, long ago, what the target gets in another way. */
  private boolean mayHaveDeleted(BeginCopy begin, int source, NameHomes homes) {
    int target = begin.target();
    boolean endsRollover =
        begin.sources().size() > 1
            && begin.sources().stream().allMatch(id -> id == source || copies.trails(id, source));
    return endsRollover
        || (begin.content() != BeginCopy.Content.NOTHING
            && (homes.succeeds(source, target)
                || copies.mayBeUnrecordedKin(source, target)
                || isRestored(target)));
  }

  /**
   * For a target with no alias. Clients may use its own name, so what they have written stays safe
   * from its own copies, except for what it had when it was retired.
   *
   * @param seen the view before which the source has all of the target's writes
   */
  private long unseenSince(Copy edge, long seen, long view) {
    Relative target = copies.relative(edge.target());
    if (!copies.trails(edge.source(), edge.target())) {
      return view;
    }
    if (!target.isRetired()) {
      return seen;
    }
    return Math.max(seen, target.filled() > edge.begun() ? target.superseded() : target.retired());
  }

  /**
   * Whether the target ends a pipeline, or takes the source over part by part. It has then had each
   * of its names' later deletes itself, so comparing single documents is enough.
   */
  private boolean isOnlyFed(int target, int source) {
    Copy edge = copies.edge(source, target);
    boolean endsPipeline =
        copies.swappedAt(target) == 0
            && copies.swappedAt(source) == 0
            && copies.from(target).isEmpty();
    boolean byParts =
        edge != null
            && !edge.whole()
            && edge.scope() == Scope.RECENT
            && copies.relative(target).retired() == 0
            && copies.relative(target).promoted() == edge.swapped();
    return endsPipeline || byParts;
  }

  /** Whether the source may have got its documents from where the target has got later ones. */
  private boolean mayLagBehind(int source, int target) {
    Copy edge = copies.edge(source, target);
    return copies.areKin(source, target)
        && copies.relative(source).superseded() > 0
        && (edge == null || !copies.sourceLeads(edge) || edge.scope() == Scope.MIXED);
  }

  /**
   * An unused target has none of the writes of an alias that it shares with the source's family.
   */
  private boolean makesGuest(BeginCopy begin, String name, NameHomes homes) {
    return begin.content() == BeginCopy.Content.NOTHING
        && !NameHomes.takesWrites(begin.target(), name, homes.holders(name))
        && homes.of(name).stream()
            .filter(id -> id != begin.target() && homes.shows(name, id))
            .anyMatch(id -> begin.sources().stream().anyMatch(source -> copies.areKin(id, source)));
  }

  private boolean anyGroup(Copy edge, Predicate<Group> test) {
    return anyGroup(Stream.of(edge.source(), edge.target()), test);
  }

  private boolean anyGroup(Stream<Integer> ids, Predicate<Group> test) {
    return ids.map(catalog::ownerOf)
        .filter(Objects::nonNull)
        .anyMatch(
            entry ->
                ledger.groups().list().stream()
                    .anyMatch(
                        group -> group.shards().intersects(entry.shards()) && test.test(group)));
  }

  private static boolean isWhole(BeginCopy begin) {
    return begin.sources().size() == 1 && begin.run().selection() == Run.EVERYTHING;
  }

  /** A run takes the place of an earlier one that selects the same. */
  private static List<Run> with(List<Run> unfinished, Run begun) {
    var runs = new ArrayList<>(unfinished);
    runs.removeIf(run -> run.selection() == begun.selection());
    if (runs.size() >= MAX_UNFINISHED) {
      return List.of(new Run(0, Run.EVERYTHING), begun);
    }
    runs.add(begun);
    return runs;
  }

  /** A run of everything makes up for all that began before it. */
  private static List<Run> without(List<Run> unfinished, long token) {
    var runs = new ArrayList<Run>();
    for (Run run : unfinished) {
      if (run.token() != token) {
        runs.add(run);
      } else if (run.selection() == Run.EVERYTHING) {
        runs.clear();
      }
    }
    return runs;
  }

  private CollectionEntry entry(int id) {
    return requireNonNull(catalog.ownerOf(id));
  }
}
