package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static quillstone.control.state.CollectionCommand.OVERTAKEN;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.CopyOrigin.Stage;

/** Judges a {@link CollectionCommand} by the ledger as it is before the command. */
final class CatalogCheck {
  private static final String NOT_UPGRADED =
      "a listed node last ran an older release: start it with this one, or drain it";

  private final Ledger before;
  private final CollectionCatalog catalog;
  private final TreeMap<Integer, CollectionEntry> entries = new TreeMap<>();

  CatalogCheck(Ledger before) {
    this.before = before;
    catalog = before.catalog();
    catalog.entries().forEach(entry -> entries.put(entry.id(), entry));
  }

  /** Why the command must be rejected, or null if it may be applied. */
  @Nullable String objectionTo(CollectionCommand command) {
    if (before.featureVersion() < FeatureVersion.COLLECTIONS) {
      return NOT_UPGRADED;
    }
    if (before.restoring() && !(command instanceof Remap || command instanceof RemapAll)) {
      return "this cluster was created with --restoring, and its indices cannot change until that restore has ended";
    }
    String early =
        CommandVersions.objectionTo(new Command.OnCollections(command), before.featureVersion());
    if (early != null) {
      return early;
    }
    boolean recordsCopies = before.featureVersion() >= FeatureVersion.PROVENANCE;
    return switch (command) {
      case UncheckedRename _, Track _ when recordsCopies -> OVERTAKEN;
      case BeginJoin _, EndJoin _, HoldIds _, ReleaseIds _, StageTakedowns _ -> null;
      case AnnounceCopy _, WithdrawCopy _ -> null;
      case BeginCopy begin -> objectionTo(begin);
      case AdvanceCopy advance -> new CopyRules(before).objectionTo(advance);
      case JoinAsSeen join -> isAsSeen(join.ids(), join.seen()) ? null : OVERTAKEN;
      case UncheckedRename rename -> objectionTo(rename);
      case Create create -> objectionTo(create);
      case Rename rename -> objectionTo(rename);
      case Join join -> objectionTo(join.ids());
      case Shut shut -> objectionTo(shut.ids());
      case CollectionCommand.Route route -> objectionTo(List.of(route.id()));
      case CollectionCommand.Heard heard -> objectionTo(List.of(heard.id()));
      case Settle _ -> null;
      case CollectionCommand.OnOffsite on -> OffsiteDraft.objectionTo(on.command(), before);
      case Template template -> objectionTo(template);
      case Track track -> objectionTo(track);
      case Remap remap -> objectionToRemaps(List.of(remap));
      case RemapAll all ->
          before.featureVersion() < FeatureVersion.JOINT_REMAPS
              ? NOT_UPGRADED
              : objectionToRemaps(all.remaps());
    };
  }

  private @Nullable String objectionTo(List<Integer> ids) {
    return entries.keySet().containsAll(ids) ? null : "an index has been deleted meanwhile";
  }

  private @Nullable String objectionTo(Template template) {
    if (template.seen() != 0 && template.seen() != Template.digestOf(catalog.templates())) {
      return OVERTAKEN;
    }
    long others =
        catalog.templates().values().stream().mapToLong(String::length).sum()
            - catalog.templates().getOrDefault(template.name(), "").length();
    return others + template.json().length() <= CollectionCatalog.MAX_TEMPLATE_CHARS
        ? null
        : "a cluster's templates may have at most %d characters together"
            .formatted(CollectionCatalog.MAX_TEMPLATE_CHARS);
  }

  private @Nullable String objectionTo(Track track) {
    if (!entries.containsKey(track.id()) || !entries.containsKey(track.source())) {
      return "an index has been deleted meanwhile";
    }
    CopyOrigin origin = entry(track.id()).origin();
    return track.basis() == (origin == null ? 0 : origin.revision()) ? null : OVERTAKEN;
  }

  private boolean isFollowing(int id, long revision) {
    CopyOrigin origin = entries.containsKey(id) ? entry(id).origin() : null;
    return origin != null
        && origin.stage() == Stage.FOLLOWING
        && origin.revision() == revision
        && entries.containsKey(origin.source());
  }

  private @Nullable String objectionTo(UncheckedRename rename) {
    return rename.caughtUp().entrySet().stream()
            .allMatch(copy -> isFollowing(copy.getKey(), copy.getValue()))
        ? objectionTo(rename.actions(), rename.separate())
        : OVERTAKEN;
  }

  private @Nullable String objectionTo(BeginCopy begin) {
    List<Integer> ids = begin.ids();
    if (!ids.stream().allMatch(id -> entries.containsKey(id) && entry(id).isListed())) {
      return "an index has been deleted meanwhile";
    }
    String objection = new CopyRules(before).objectionTo(begin);
    if (objection == null) {
      objection = new RestoredCopies(LineageIdentities.in(before)).objectionTo(begin);
    }
    return objection != null || begin.separate() || isAsSeen(ids, begin.seen())
        ? objection
        : OVERTAKEN;
  }

  /** Whether they are of one lineage already, or none of their lineages has changed. */
  private boolean isAsSeen(List<Integer> ids, Map<Integer, Long> seen) {
    if (!entries.keySet().containsAll(ids)) {
      return false;
    }
    Map<Integer, Long> now = catalog.revisionsOf(ids);
    return now.size() < 2
        || (now.keySet().equals(seen.keySet()) && SeenLineages.stand(seen, catalog));
  }

  private @Nullable String objectionTo(Rename rename) {
    if (before.featureVersion() >= FeatureVersion.NAMES_SEEN && rename.isOutdatedIn(catalog)) {
      return OVERTAKEN;
    }
    String objection = objectionTo(rename.actions(), rename.separate());
    if (objection == null) {
      objection = new RestoredCopies(LineageIdentities.in(before)).objectionTo(rename);
    }
    return objection != null
        ? objection
        : new NameGate(catalog, rename.actions(), before.featureVersion())
            .objectionTo(undisturbed(rename));
  }

  /** The command without the catch-ups that an override has spoilt. */
  Rename undisturbed(Rename rename) {
    return new Rename(
        rename.actions(),
        rename.separate(),
        rename.forced(),
        rename.caughtUp().stream().filter(new CopyRules(before)::isUndisturbed).toList());
  }

  private @Nullable String objectionTo(List<Alias.Action> actions, boolean separate) {
    AliasChange change;
    try {
      change = changeOf(actions);
    } catch (IllegalArgumentException refusal) {
      return String.valueOf(refusal.getMessage());
    }
    if (!separate && change.moves().stream().anyMatch(AliasChange.Move::plain)) {
      return "an alias has moved meanwhile: send the request again";
    }
    // Two lineages that have just been joined have yet to exchange their takedowns.
    boolean early =
        actions.stream()
            .anyMatch(
                action ->
                    action instanceof Alias.Add
                        && catalog.unsettled().contains(entry(action.collection()).lineage()));
    return early ? NameGate.TOO_EARLY : null;
  }

  private @Nullable String objectionTo(Create create) {
    CollectionSpec spec = create.spec();
    if (!catalog.withAlias(spec.name()).isEmpty()) {
      return "[%s] is the name of an alias".formatted(spec.name());
    }
    if (catalog.named(spec.name()) != null) {
      return "index [%s] already exists".formatted(spec.name());
    }
    if (entries.values().stream().filter(CollectionEntry::isListed).count()
        >= CollectionCatalog.MAX_COLLECTIONS) {
      return "a cluster may have at most %d indices".formatted(CollectionCatalog.MAX_COLLECTIONS);
    }
    if (catalog.shards().size() + spec.shardCount() > CollectionCatalog.MAX_LIVE_SHARDS) {
      return "a cluster's indices may have at most %d shards together"
          .formatted(CollectionCatalog.MAX_LIVE_SHARDS);
    }
    for (Alias.Add add :
        before.featureVersion() < FeatureVersion.PROVENANCE
            ? List.<Alias.Add>of()
            : create.aliases()) {
      if (Boolean.TRUE.equals(add.writeIndex())
          && catalog.withAlias(add.alias()).stream()
              .anyMatch(holder -> AliasChange.isWriteIndex(holder, add.alias()))) {
        return "alias [%s] has more than one write index".formatted(add.alias());
      }
    }
    Integer own = catalog.formerNames().get(spec.name());
    Integer inherited = lineageOf(create.predecessor());
    if (own != null && inherited != null && !own.equals(inherited)) {
      return "[%s] was the name of an index of another lineage than [%s]: choose another"
          .formatted(spec.name(), create.predecessor());
    }
    boolean listed =
        create.copysets().stream()
            .allMatch(set -> before.roster().keySet().containsAll(set.nodes()));
    return listed ? null : "a data node has left the cluster meanwhile: try again";
  }

  @Nullable Integer lineageOf(String name) {
    CollectionEntry present = catalog.named(name);
    if (present != null) {
      return present.lineage();
    }
    List<Integer> ofAlias =
        catalog.withAlias(name).stream().map(CollectionEntry::lineage).distinct().toList();
    return ofAlias.size() == 1 ? ofAlias.getFirst() : catalog.formerNames().get(name);
  }

  AliasChange changeOf(List<Alias.Action> actions) {
    return new AliasChange(
        catalog, actions, before.groups().revision() + 1, before.featureVersion());
  }

  private @Nullable String objectionToRemaps(List<Remap> remaps) {
    return remaps.stream().anyMatch(this::isOutdated)
            || remaps.stream()
                .allMatch(it -> it.mapping().continues(entry(it.id()).spec().mapping()))
        ? null
        : "a mapping can only gain fields";
  }

  boolean isOutdated(Remap remap) {
    return !entries.containsKey(remap.id()) || entry(remap.id()).revision() != remap.revision();
  }

  private CollectionEntry entry(int id) {
    return requireNonNull(entries.get(id));
  }
}
