package quillstone.model.schema;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.legacy.StoredOrigins;
import quillstone.model.wire.Added;

/**
 * A cluster's collections. A node that knows a view knows the catalog as of that view, since one
 * message brings both. See journal/collections.md.
 *
 * @param entries in order of their shards
 * @param unsettled the lineages whose members have changed, and may not all have each other's
 *     takedowns
 * @param formerNames the lineage that each name had when it went out of use
 * @param leftBehind the lineages that each alias of several has left, with no other in their place
 * @param dropped the shards of the collections that are gone
 * @param nextShard above every number that has been given out
 * @param era of the controllers when the last number was given out
 * @param templates the JSON of each index template, in order of name
 * @param copyRecord null until the first change at feature version 5. Use {@link #copies}
 * @param identities by lineage, the marks that do not follow from its present members
 * @param ended the latest lineages that left no takedown, the earliest first
 * @param remains whose the dropped shards were, while some disk may have them
 * @param joins those that are being checked, or are made and not yet settled
 * @param standings by id, that of the backup which a collection was restored or copied from
 * @param releases rises whenever a {@linkplain PendingJoin hold} ends
 * @param offsiteRecord null while it would be empty. Use {@link #offsite}
 * @param earlyRecord null until the first change at feature version 9. Use {@link #earlyNames}
 */
public record CollectionCatalog(
    List<CollectionEntry> entries,
    List<Integer> unsettled,
    Map<String, Integer> formerNames,
    @Added(1) Map<String, List<Integer>> leftBehind,
    ShardSet dropped,
    int nextShard,
    long era,
    @Added(2) Map<String, String> templates,
    @Added(3) @Nullable CopyRecord copyRecord,
    @Added(6) Map<Integer, LineageIdentity> identities,
    @Added(7) List<EndedLineage> ended,
    @Added(9) List<Remains> remains,
    @Added(10) List<PendingJoin> joins,
    @Added(11) Map<Integer, BackupStanding> standings,
    @Added(12) long releases,
    @Added(13) @Nullable Offsite offsiteRecord,
    @Added(19) @Nullable EarlyNames earlyRecord) {
  /** Every node is sent a line for each whenever one changes. */
  public static final int MAX_COLLECTIONS = 1000;

  /** Of all collections together. Health walks every replica. */
  public static final int MAX_LIVE_SHARDS = 4 * ShardSet.MAX_SHARDS;

  /** Of all templates together, since every node is sent them with the collections. */
  public static final int MAX_TEMPLATE_CHARS = 1 << 20;

  /** One with no templates. */
  public CollectionCatalog(
      List<CollectionEntry> entries,
      List<Integer> unsettled,
      Map<String, Integer> formerNames,
      Map<String, List<Integer>> leftBehind,
      ShardSet dropped,
      int nextShard,
      long era) {
    this(entries, unsettled, formerNames, leftBehind, dropped, nextShard, era, Map.of(), null);
  }

  /** One that has yet to be given its lineages' identities. */
  public CollectionCatalog(
      List<CollectionEntry> entries,
      List<Integer> unsettled,
      Map<String, Integer> formerNames,
      Map<String, List<Integer>> leftBehind,
      ShardSet dropped,
      int nextShard,
      long era,
      Map<String, String> templates,
      @Nullable CopyRecord copyRecord) {
    this(
        entries,
        unsettled,
        formerNames,
        leftBehind,
        dropped,
        nextShard,
        era,
        templates,
        copyRecord,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        0,
        null,
        null);
  }

  public CollectionCatalog with(
      Map<Integer, LineageIdentity> newIdentities, List<EndedLineage> newEnded) {
    var copy = new Draft();
    copy.identities = newIdentities;
    copy.ended = newEnded;
    return copy.build();
  }

  public CollectionCatalog withEntries(List<CollectionEntry> newEntries) {
    var copy = new Draft();
    copy.entries = newEntries;
    return copy.build();
  }

  /** With no lineage unsettled, for a comparison. */
  public CollectionCatalog settled() {
    var copy = new Draft();
    copy.unsettled = List.of();
    return copy.build();
  }

  public CollectionCatalog withFormerNames(Map<String, Integer> newNames) {
    var copy = new Draft();
    copy.formerNames = newNames;
    return copy.build();
  }

  public CollectionCatalog withCopies(CopyRecord newRecord) {
    var copy = new Draft();
    copy.copyRecord = newRecord;
    return copy.build();
  }

  public CollectionCatalog withRemains(List<Remains> newRemains) {
    var copy = new Draft();
    copy.remains = newRemains;
    return copy.build();
  }

  public CollectionCatalog withJoins(List<PendingJoin> newJoins, long newReleases) {
    var copy = new Draft();
    copy.joins = newJoins;
    copy.releases = newReleases;
    return copy.build();
  }

  public CollectionCatalog withStandings(Map<Integer, BackupStanding> newStandings) {
    var copy = new Draft();
    copy.standings = Collections.unmodifiableMap(new TreeMap<>(newStandings));
    return copy.build();
  }

  public CollectionCatalog with(Offsite newOffsite) {
    var copy = new Draft();
    copy.offsiteRecord = newOffsite.equals(Offsite.NONE) ? null : newOffsite;
    return copy.build();
  }

  public CollectionCatalog with(EarlyNames names) {
    var copy = new Draft();
    copy.earlyRecord = names;
    return copy.build();
  }

  public EarlyNames earlyNames() {
    return earlyRecord == null ? EarlyNames.of(byName()) : earlyRecord;
  }

  public Offsite offsite() {
    return offsiteRecord == null ? Offsite.NONE : offsiteRecord;
  }

  /** That of a cluster which has only the collection that it was created with. */
  public static CollectionCatalog of(CollectionSpec founding) {
    int first = founding.firstShard();
    return new CollectionCatalog(
        List.of(CollectionEntry.opening(founding, first, 0).in(CollectionEntry.Phase.OPEN)),
        List.of(),
        Map.of(),
        Map.of(),
        ShardSet.EMPTY,
        first + founding.shardCount(),
        0);
  }

  public CopyRecord copies() {
    return copyRecord == null ? StoredOrigins.convert(entries, formerNames, nextShard) : copyRecord;
  }

  /** The collection that has the shard, unless that is gone or not yet known here. */
  public @Nullable CollectionEntry ownerOf(int shard) {
    int low = 0;
    for (int high = entries.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).id() <= shard) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    CollectionEntry below = low == 0 ? null : entries.get(low - 1);
    return below != null && shard - below.id() < below.spec().shardCount() ? below : null;
  }

  /** Whether the entry, which may be of an earlier catalog, still holds. */
  public boolean isCurrent(CollectionEntry entry) {
    CollectionEntry now = ownerOf(entry.id());
    return now != null && now.revision() == entry.revision();
  }

  public boolean isListed(int id) {
    CollectionEntry entry = ownerOf(id);
    return entry != null && entry.isListed();
  }

  /** The listed collection of this name. */
  public @Nullable CollectionEntry named(String name) {
    return entries.stream()
        .filter(each -> each.isListed() && each.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** The listed collections of each name and alias, in a new map. */
  public Map<String, List<CollectionEntry>> byName() {
    var byName = new HashMap<String, List<CollectionEntry>>();
    for (CollectionEntry entry : entries) {
      if (entry.isListed()) {
        byName.put(entry.name(), List.of(entry));
        entry
            .aliases()
            .keySet()
            .forEach(alias -> byName.computeIfAbsent(alias, _ -> new ArrayList<>()).add(entry));
      }
    }
    return byName;
  }

  public List<CollectionEntry> withAlias(String alias) {
    return entries.stream().filter(each -> each.aliases().containsKey(alias)).toList();
  }

  public List<CollectionEntry> membersOf(int lineage) {
    return entries.stream().filter(each -> each.lineage() == lineage).toList();
  }

  /** The members that must have every takedown of the lineage. */
  public List<CollectionEntry> heirsOf(int lineage) {
    return membersOf(lineage).stream().filter(each -> !each.isClosing()).toList();
  }

  /** Those of the lineage of the collection that has the shard. */
  public List<Standby> standbysOf(int shard) {
    CollectionEntry owner = ownerOf(shard);
    return owner == null ? List.of() : offsite().standbysOf(owner.lineage());
  }

  /** Rises with each change of the lineage's members. */
  public long revisionOf(int lineage) {
    return membersOf(lineage).stream().mapToLong(CollectionEntry::revision).max().orElse(0);
  }

  /** The revision of the lineage of each of these collections, unless it is gone. */
  public Map<Integer, Long> revisionsOf(List<Integer> ids) {
    var revisions = new TreeMap<Integer, Long>();
    ids.stream()
        .map(this::ownerOf)
        .filter(Objects::nonNull)
        .forEach(entry -> revisions.computeIfAbsent(entry.lineage(), this::revisionOf));
    return revisions;
  }

  public ShardSet shards() {
    return ShardSet.unionOf(entries, CollectionEntry::shards);
  }

  /** The shards of the collections that have been deleted, and are not yet dropped. */
  public ShardSet closing() {
    return ShardSet.unionOf(entries, each -> each.isClosing() ? each.shards() : ShardSet.EMPTY);
  }

  /** A copy that is being changed. */
  private final class Draft {
    List<CollectionEntry> entries = entries();
    List<Integer> unsettled = unsettled();
    Map<String, Integer> formerNames = formerNames();
    @Nullable CopyRecord copyRecord = copyRecord();
    Map<Integer, LineageIdentity> identities = identities();
    List<EndedLineage> ended = ended();
    List<Remains> remains = remains();
    List<PendingJoin> joins = joins();
    Map<Integer, BackupStanding> standings = standings();
    long releases = releases();
    @Nullable Offsite offsiteRecord = offsiteRecord();
    @Nullable EarlyNames earlyRecord = earlyRecord();

    CollectionCatalog build() {
      return new CollectionCatalog(
          entries,
          unsettled,
          formerNames,
          leftBehind,
          dropped,
          nextShard,
          era,
          templates,
          copyRecord,
          identities,
          ended,
          remains,
          joins,
          standings,
          releases,
          offsiteRecord,
          earlyRecord);
    }
  }
}
