package quillstone.control.state;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quillstone.control.shards.AdoptedGroups;
import quillstone.control.shards.ShardLedger;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry.Phase;

/** Takes what the data nodes have kept in place of what a ledger from before a loss says. */
final class Adoption {
  private Adoption() {}

  static Ledger of(KeptState kept, Ledger old) {
    var restores = new TreeMap<>(kept.restores());
    Restoration founding = restores.getOrDefault(old.founding().firstShard(), Restoration.NONE);
    restores.remove(old.founding().firstShard());
    return new Ledger(
        old.cluster(),
        old.founding(),
        founding.running(),
        founding.restore(),
        roster(kept),
        shards(kept, old),
        Collections.unmodifiableMap(new TreeMap<>(kept.settings())),
        kept.catalog().equals(old.catalog()) ? old.changedCatalog() : kept.catalog(),
        Collections.unmodifiableMap(restores),
        old.signingKey(),
        null,
        List.of(),
        old.controllers());
  }

  private static Map<NodeId, Enrolment> roster(KeptState kept) {
    var roster = new TreeMap<NodeId, Enrolment>();
    for (Member member : kept.members()) {
      roster.put(member.id(), new Enrolment(member, kept.draining().contains(member.id())));
    }
    return Collections.unmodifiableMap(roster);
  }

  private static ShardLedger shards(KeptState kept, Ledger old) {
    List<NodeId> dataNodes =
        Stream.of(
                kept.members().stream().filter(member -> member.has(Role.DATA)).map(Member::id),
                kept.placements().stream().flatMap(placement -> placement.involved().stream()),
                kept.replaced().stream(),
                kept.unlisted().stream())
            .flatMap(nodes -> nodes)
            .distinct()
            .toList();
    ShardSet unopened =
        ShardSet.unionOf(
            kept.catalog().entries(),
            entry -> entry.phase() == Phase.OPENING ? entry.shards() : ShardSet.EMPTY);
    return AdoptedGroups.seat(
        old.shards(),
        kept.placements(),
        kept.stamp().revision(),
        unopened,
        dataNodes,
        kept.replaced(),
        kept.folders());
  }
}
