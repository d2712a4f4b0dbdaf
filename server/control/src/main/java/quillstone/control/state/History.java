package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import quillstone.control.log.Position;
import quillstone.control.shards.FormerHolders;
import quillstone.control.shards.Group;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.schema.CollectionCatalog;

/**
 * The latest ledger, and the log index at which each part of it last changed, from which a node's
 * {@link Delta} follows. It must be shown every entry. Owned by the controller's loop.
 */
public final class History {
  /**
   * A group, and when it last changed.
   *
   * @param movedAt when the nodes that it involves last changed, which every node must hear of
   */
  private record Dated(Group group, long changedAt, long movedAt) {}

  private Position position;
  private Ledger ledger;

  /** By shard. */
  private final Map<Integer, Dated> groupOf = new HashMap<>();

  /**
   * Every group by its first shard, the latest changed last, so that a delta costs what it holds.
   */
  private final LinkedHashMap<Integer, Dated> byAge = new LinkedHashMap<>();

  private final Map<NodeId, Long> enrolledAt = new HashMap<>();

  private final Map<NodeId, Long> folderChangedAt = new HashMap<>();
  private Map<NodeId, Long> folders = Map.of();
  private long foldersChangedAt;
  private List<NodeId> draining;
  private final CatalogAges ages;
  private long rosterChangedAt;
  private long catalogChangedAt;
  private long restoreChangedAt;
  private long keyAdoptedAt;
  private long batonsChangedAt;
  private long formerHoldersChangedAt;

  /** A node from before this needs the whole list of members, to see who is no longer on it. */
  private long rosterCutAt;

  /** Starts from a ledger of unknown past, so everything counts as just changed. */
  public History(Position position, Ledger ledger) {
    this.position = position;
    this.ledger = ledger;
    draining = drainingIn(ledger);
    ages = new CatalogAges(ledger.catalog(), position.index());
    ledger.groups().list().forEach(group -> date(group, position.index()));
    noteFolders();
    catalogChangedAt = position.index();
    rosterCutAt = position.index();
    restoreChangedAt = position.index();
    keyAdoptedAt = position.index();
    formerHoldersChangedAt = position.index();
    batonsChangedAt = position.index();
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
    noteCatalog(before, affected);
    if (!after.shards().logs().equals(before.shards().logs()) || rosterChangedAt == next.index()) {
      noteFolders();
    }
    after.groups().list().forEach(group -> noteGroup(group, affected));
    if (!Objects.equals(before.restore(), after.restore())
        || !before.laterRestores().equals(after.laterRestores())) {
      restoreChangedAt = position.index();
    }
    if (!Objects.equals(before.shards().former(), after.shards().former())) {
      formerHoldersChangedAt = position.index();
    }
    if (before.signingKey() == null && after.signingKey() != null) {
      keyAdoptedAt = position.index();
    }
    if (!before.batons().equals(after.batons())) {
      batonsChangedAt = position.index();
    }
    if (!before.holds().equals(after.holds())) {
      leaves(after).forEach(leave -> affected.add(new NodeId(leave.name())));
    }
    return affected;
  }

  /** What a node that holds the state at {@code known} lacks. */
  public Delta since(Position known, Member node) {
    boolean whole = known.equals(Position.START) || known.era() != position.era();
    long seen = whole ? -1 : known.index();
    boolean complete = whole || node.has(Role.COORDINATOR);
    FormerHolders former = ledger.shards().formerHolders();
    CollectionCatalog catalog = catalogChangedAt > seen ? ledger.catalog() : null;
    Omissions omissions = null;
    if (catalog != null && !whole && ledger.featureVersion() >= FeatureVersion.OMISSIONS) {
      omissions = ages.omissionsAfter(seen);
      catalog = omissions.cutFrom(catalog);
    }
    return new Delta(
        ledger.cluster(),
        whole ? Position.START : known,
        position,
        whole ? ledger.founding() : null,
        catalog,
        ledger.restoring(),
        restoreChangedAt > seen ? ledger.restore() : null,
        restoreChangedAt > seen ? ledger.laterRestores() : null,
        formerHoldersChangedAt > seen || rosterCutAt > seen
            ? (complete ? former : partOf(former, node))
            : null,
        complete,
        rosterCutAt > seen,
        membersSince(seen),
        ledger.groups().revision(),
        groupsSince(seen, node),
        ledger.settings(),
        keyAdoptedAt > seen ? ledger.signingKey() : null,
        draining,
        foldersSince(seen),
        ledger.controllers(),
        leaves(ledger).map(Hold::process).toList(),
        omissions,
        ledger.ancestry(),
        complete && batonsChangedAt > seen ? ledger.changedBatons() : null);
  }

  private static Stream<Hold> leaves(Ledger ledger) {
    return ledger.holds().stream().filter(hold -> hold.kind() == Hold.Kind.LEAVE);
  }

  private Map<NodeId, Long> foldersSince(long seen) {
    if (foldersChangedAt <= seen) {
      return Map.of();
    }
    var changed = new TreeMap<>(folders);
    changed.keySet().removeIf(node -> folderChangedAt.getOrDefault(node, -1L) <= seen);
    return changed;
  }

  /** An older controller sends none, so all are news once the last of those is upgraded. */
  private void noteFolders() {
    if (ledger.featureVersion() < FeatureVersion.FOLDERS) {
      return;
    }
    Map<NodeId, Long> latest = ledger.shards().folders();
    latest.forEach(
        (node, folder) -> {
          if (!folder.equals(folders.get(node))) {
            folderChangedAt.put(node, position.index());
            foldersChangedAt = position.index();
          }
        });
    folders = latest;
  }

  /** A node's own part, and what a {@link KeptState} needs of those that have left the roster. */
  private FormerHolders partOf(FormerHolders former, Member node) {
    return former.about(other -> other.equals(node.id()) || !ledger.roster().containsKey(other));
  }

  private static List<NodeId> drainingIn(Ledger ledger) {
    return ledger.roster().values().stream()
        .filter(Enrolment::draining)
        .map(enrolment -> enrolment.member().id())
        .toList();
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
    boolean needsAll = node.has(Role.COORDINATOR);
    var groups = new ArrayList<Group>();
    for (Dated dated : byAge.sequencedValues().reversed()) {
      if (dated.changedAt <= seen) {
        break;
      }
      if (needsAll || dated.movedAt > seen || dated.group.involved().contains(node.id())) {
        groups.add(dated.group);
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
    draining = drainingIn(ledger);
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

  @SuppressWarnings("ReferenceEquality") // An untouched catalog is the same instance.
  private void noteCatalog(Ledger before, Set<NodeId> affected) {
    if (ledger.changedCatalog() == before.changedCatalog()) {
      return;
    }
    catalogChangedAt = position.index();
    ages.advance(before.catalog(), ledger.catalog(), position.index());
    ledger.roster().values().stream()
        .map(Enrolment::member)
        .filter(member -> member.has(Role.COORDINATOR))
        .forEach(member -> affected.add(member.id()));
    for (int shard : ledger.catalog().dropped().intersect(before.catalog().shards())) {
      affected.addAll(requireNonNull(groupOf.remove(shard)).group.involved());
      byAge.remove(shard);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An untouched group is the same instance.
  private void noteGroup(Group group, Set<NodeId> affected) {
    Dated known = groupOf.get(group.shards().next(0));
    if (known != null && known.group == group) {
      return;
    }
    List<NodeId> concerned = group.involved();
    affected.addAll(concerned);
    long movedAt = -1;
    Dated former = null;
    for (int shard : group.shards()) {
      Dated held = groupOf.get(shard);
      if (held == null) {
        movedAt = position.index();
      } else if (held != former) {
        former = held;
        byAge.remove(shard);
        List<NodeId> formerly = former.group.involved();
        affected.addAll(formerly);
        movedAt = Math.max(movedAt, formerly.equals(concerned) ? former.movedAt : position.index());
      }
    }
    date(group, movedAt);
  }

  private void date(Group group, long movedAt) {
    var dated = new Dated(group, position.index(), movedAt);
    group.shards().forEach(shard -> groupOf.put(shard, dated));
    byAge.putLast(group.shards().next(0), dated);
  }
}
