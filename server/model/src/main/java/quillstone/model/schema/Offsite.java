package quillstone.model.schema;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;

/**
 * What would outlive the loss of this cluster, and what it keeps against the loss of others.
 *
 * @param backups by lineage, when its latest whole backup began, in milliseconds
 * @param gathered by index, how many of its backups have been completed from parts
 * @param changedBranch null until a controller has said where its data folder is
 */
public record Offsite(
    List<Standby> standbys,
    List<HeldStandby> held,
    Map<Integer, Long> backups,
    @Added(1) Map<Integer, Long> gathered,
    @Added(2) @Nullable Branch changedBranch) {
  public static final Offsite NONE = new Offsite(List.of(), List.of(), Map.of(), Map.of(), null);

  /** Of all links together, since every node is sent them with the collections. */
  public static final int MAX_LINK_CHARS = 2 << 20;

  public Branch branch() {
    return changedBranch == null ? Branch.ORIGINAL : changedBranch;
  }

  /** That of this cluster's exports. A standby can show it to be a copy where no folder does. */
  public long mark() {
    long mark = branch().mark();
    return standbys.stream().anyMatch(Standby::isSuspended) ? 31 * mark + 1 : mark;
  }

  public List<Standby> standbysOf(int lineage) {
    return standbys.isEmpty()
        ? List.of()
        : standbys.stream().filter(each -> each.lineage() == lineage).toList();
  }

  /** Whether a join has brought this member, whose takedowns a standby may lack. */
  public boolean awaits(int member) {
    return standbys.stream().anyMatch(each -> each.joined().containsKey(member));
  }

  /** The same where the lineage's standbys are to be given this member's takedowns too. */
  public Offsite withUncopied(CollectionEntry member) {
    return new Offsite(
        standbys.stream()
            .map(
                each ->
                    each.lineage() == member.lineage()
                        ? each.in(each.lineage(), List.of(member.id()), Map.of())
                        : each)
            .toList(),
        held,
        backups,
        gathered,
        changedBranch);
  }

  public @Nullable HeldStandby heldIn(int index) {
    return held.stream().filter(each -> each.index() == index).findFirst().orElse(null);
  }

  /** The earliest of these collections' latest backups. Null if none has had one. */
  public @Nullable Instant oldestBackupOf(List<CollectionEntry> collections) {
    return collections.stream()
        .filter(each -> each.isListed() && backups.containsKey(each.lineage()))
        .map(each -> Instant.ofEpochMilli(backups.getOrDefault(each.lineage(), 0L)))
        .min(Instant::compareTo)
        .orElse(null);
  }
}
