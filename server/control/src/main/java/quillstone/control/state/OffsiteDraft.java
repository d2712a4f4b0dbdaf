package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.OffsiteCommand.Cover;
import quillstone.control.state.OffsiteCommand.DropStandby;
import quillstone.control.state.OffsiteCommand.Fence;
import quillstone.control.state.OffsiteCommand.Hold;
import quillstone.control.state.OffsiteCommand.Locate;
import quillstone.control.state.OffsiteCommand.NoteBackup;
import quillstone.control.state.OffsiteCommand.NoteGathered;
import quillstone.control.state.OffsiteCommand.Outrun;
import quillstone.control.state.OffsiteCommand.Release;
import quillstone.control.state.OffsiteCommand.SetStandby;
import quillstone.control.state.OffsiteCommand.Supplied;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Branch;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.ControllerFolders;
import quillstone.model.schema.HeldStandby;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Offsite;
import quillstone.model.schema.Standby;

/** The {@link Offsite} while a {@link CatalogTransition} changes it. */
final class OffsiteDraft {
  private static final String GONE = "the index has been deleted meanwhile";

  /** The views of the transition's lineages. */
  interface Views {
    long nextView();

    /** Begins a view, and has the lineage settled again if that is wanted. Gives its shards. */
    ShardSet beginView(int lineage, boolean settle);
  }

  private final CollectionCatalog before;
  private final List<Standby> standbys;
  private final List<HeldStandby> held;
  private final TreeMap<Integer, Long> backups;
  private final TreeMap<Integer, Long> gathered;
  private @Nullable Branch branch;

  /** Whether a settlement gives the standbys their takedowns, as it does during an upgrade. */
  private final boolean settlesOffsite;

  OffsiteDraft(CollectionCatalog before, int featureVersion) {
    this.before = before;
    settlesOffsite = featureVersion < FeatureVersion.COVERAGE;
    standbys = new ArrayList<>(before.offsite().standbys());
    held = new ArrayList<>(before.offsite().held());
    backups = new TreeMap<>(before.offsite().backups());
    gathered = new TreeMap<>(before.offsite().gathered());
    branch = before.offsite().changedBranch();
  }

  /** Why the command must be rejected, or null if it may be applied. */
  static @Nullable String objectionTo(OffsiteCommand command, Ledger ledger) {
    CollectionCatalog catalog = ledger.catalog();
    return switch (command) {
      case SetStandby set -> objectionTo(set, ledger);
      case Hold hold -> catalog.isListed(hold.index()) ? null : GONE;
      case NoteBackup note -> catalog.isListed(note.index()) ? null : GONE;
      case NoteGathered(int index) -> catalog.isListed(index) ? null : GONE;
      case Cover cover -> objectionToUseOf(catalog.offsite().heldIn(cover.index()));
      case Fence(int index) ->
          catalog.offsite().heldIn(index) == null ? objectionToUseOf(null) : null;
      case Outrun(String link, long token) ->
          ledger.batons().of(link).token() == token ? null : "its baton has been passed meanwhile";
      case DropStandby _, Release _, Supplied _, Locate _ -> null;
    };
  }

  private static @Nullable String objectionToUseOf(@Nullable HeldStandby standby) {
    return standby == null ? "this index is no standby" : standby.fenced() ? "it is fenced" : null;
  }

  private static @Nullable String objectionTo(SetStandby set, Ledger ledger) {
    CollectionCatalog catalog = ledger.catalog();
    CollectionEntry member = catalog.ownerOf(set.member());
    if (member == null) {
      return GONE;
    }
    long chars = set.link().chars();
    boolean isNew = true;
    for (Standby other : catalog.offsite().standbys()) {
      boolean sameLineage = other.lineage() == member.lineage();
      if (other.link().id().equals(set.link().id())) {
        isNew = false;
        if (!sameLineage) {
          return "that index is the standby of another lineage";
        }
      } else {
        chars += other.link().chars();
      }
    }
    List<Standby> own = catalog.offsite().standbysOf(member.lineage());
    if (isNew && own.stream().anyMatch(other -> other.name().equals(set.name()))) {
      return "the index has another standby called [%s]: remove that first".formatted(set.name());
    }
    if (isNew
        && catalog.heirsOf(member.lineage()).stream()
            .anyMatch(each -> ledger.restorationOf(each.id()).mayLackTakedowns())) {
      return "an index of this lineage is being restored, and lacks its earlier takedowns";
    }
    return chars <= Offsite.MAX_LINK_CHARS
        ? null
        : "the links to all standbys may have at most %d characters together"
            .formatted(Offsite.MAX_LINK_CHARS);
  }

  /** Gives the shards of the collections that it concerns. */
  ShardSet apply(OffsiteCommand command, Views views) {
    return switch (command) {
      case SetStandby set -> set(set, views);
      case DropStandby(String link) -> {
        Standby dropped = remove(link);
        if (dropped != null && dropped.isSuspended()) {
          branch = before.offsite().branch().settledAs(before.offsite().mark());
        }
        yield dropped == null ? ShardSet.EMPTY : views.beginView(dropped.lineage(), false);
      }
      case Supplied(long view, List<Integer> members) ->
          editStandbys(each -> each.view() == view ? each.supplied(members) : each);
      case Locate(NodeId node, ControllerFolders.Folder folder, List<NodeId> controllers) -> {
        standbys.replaceAll(each -> each.with(each.knownFolders().after(node, folder)));
        branch = before.offsite().branch().after(node, folder, controllers);
        yield before.shards();
      }
      case Outrun(String link, _) ->
          editStandbys(each -> each.link().id().equals(link) ? each.asOutrun() : each);
      case Hold(int index, String cluster, String collection) -> {
        if (before.offsite().heldIn(index) == null) {
          held.add(new HeldStandby(index, cluster, collection, LineageIdentity.NONE, false));
        }
        yield entry(index).shards();
      }
      case Cover(int index, LineageIdentity marks) -> {
        edit(
            index,
            it ->
                new HeldStandby(
                    index, it.cluster(), it.collection(), it.lineage().plus(marks), false));
        yield entry(index).shards();
      }
      case Fence(int index) -> {
        edit(
            index, it -> new HeldStandby(index, it.cluster(), it.collection(), it.lineage(), true));
        yield views.beginView(entry(index).lineage(), true);
      }
      case Release(int index) ->
          held.removeIf(each -> each.index() == index) ? entry(index).shards() : ShardSet.EMPTY;
      case NoteBackup(int index, long beganMillis) -> {
        backups.merge(entry(index).lineage(), beganMillis, Math::max);
        yield entry(index).shards();
      }
      case NoteGathered(int index) -> {
        gathered.merge(index, 1L, Long::sum);
        yield entry(index).shards();
      }
    };
  }

  /** A takedown that settles in the new view has a coordinator which knows of the standby. */
  private ShardSet set(SetStandby set, Views views) {
    int lineage = entry(set.member()).lineage();
    Standby earlier = remove(set.link().id());
    List<Integer> known = earlier == null ? List.of() : earlier.uncopied();
    List<Integer> all = NameHomes.idsOf(before.membersOf(lineage));
    List<Integer> uncopied =
        earlier != null && !set.required()
            ? known
            : settlesOffsite
                ? all
                : Stream.concat(known.stream(), all.stream()).distinct().toList();
    // Those that were to be given only if they brought something are now to be given anyway.
    Map<Integer, Long> joined = new TreeMap<>(earlier == null ? Map.of() : earlier.joined());
    if (set.required()) {
      joined.replaceAll((_, _) -> Long.MAX_VALUE);
    }
    if (set.resumes()) {
      branch = before.offsite().branch().settledAs(Branch.UNMARKED);
    }
    Standby kept = set.resumes() ? null : earlier;
    ControllerFolders unknown = settlesOffsite ? null : ControllerFolders.NONE;
    standbys.add(
        new Standby(
            set.name(),
            lineage,
            set.link(),
            set.required(),
            views.nextView(),
            uncopied,
            Collections.unmodifiableMap(joined),
            kept == null ? unknown : kept.folders(),
            kept != null && kept.outrun()));
    return views.beginView(lineage, !uncopied.isEmpty());
  }

  private ShardSet editStandbys(UnaryOperator<Standby> change) {
    standbys.replaceAll(change);
    return ShardSet.unionOf(
        standbys.stream()
            .filter(each -> !before.offsite().standbys().contains(each))
            .flatMap(each -> before.membersOf(each.lineage()).stream())
            .toList(),
        CollectionEntry::shards);
  }

  /** Call it while the members still have their own lineages. */
  void join(Set<Integer> lineages, int joined, List<CollectionEntry> members, long view) {
    standbys.replaceAll(
        standby -> {
          List<Integer> strangers =
              NameHomes.idsOf(
                  members.stream().filter(each -> each.lineage() != standby.lineage()).toList());
          Map<Integer, Long> views =
              settlesOffsite ? Map.of() : strangers.stream().collect(toMap(id -> id, _ -> view));
          return lineages.contains(standby.lineage())
              ? standby.in(joined, strangers, views)
              : standby;
        });
    for (int lineage : lineages) {
      Long began = backups.remove(lineage);
      if (began != null) {
        backups.merge(joined, began, Math::max);
      }
    }
  }

  void settle(int lineage) {
    if (settlesOffsite) {
      standbys.replaceAll(
          each -> each.lineage() == lineage ? each.supplied(each.uncopied()) : each);
    }
  }

  boolean hasStandby(int lineage) {
    return standbys.stream().anyMatch(each -> each.lineage() == lineage);
  }

  /** Without what was of the collections that are gone. */
  Offsite build(Map<Integer, CollectionEntry> entries) {
    List<Integer> lineages = entries.values().stream().map(CollectionEntry::lineage).toList();
    var kept = new TreeMap<>(backups);
    kept.keySet().retainAll(Set.copyOf(lineages));
    var counts = new TreeMap<>(gathered);
    counts.keySet().retainAll(entries.keySet());
    return new Offsite(
        List.copyOf(standbys),
        held.stream()
            .filter(
                each ->
                    entries.containsKey(each.index())
                        && requireNonNull(entries.get(each.index())).isListed())
            .toList(),
        Collections.unmodifiableMap(kept),
        Collections.unmodifiableMap(counts),
        branch);
  }

  private @Nullable Standby remove(String link) {
    Standby found =
        standbys.stream().filter(each -> each.link().id().equals(link)).findFirst().orElse(null);
    standbys.remove(found);
    return found;
  }

  private void edit(int index, UnaryOperator<HeldStandby> change) {
    held.replaceAll(each -> each.index() == index ? change.apply(each) : each);
  }

  private CollectionEntry entry(int id) {
    return requireNonNull(before.ownerOf(id));
  }
}
