package quillstone.control.state;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quillstone.control.shards.AdoptedGroups;
import quillstone.control.shards.ShardLedger;
import quillstone.control.shards.ShardLifecycle;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Ledger.Enrolment;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry.Phase;

/** Takes what the data nodes have kept in place of what a ledger from before a loss says. */
final class Adoption {
  private Adoption() {}

  static Ledger.Applied apply(Command.Adopt adopt, Ledger old) {
    if (adopt.revision() != old.groups().revision()) {
      return rejected(old);
    }
    KeptState kept = adopt.kept();
    Ledger after =
        kept == null
            ? old.with(ShardLifecycle.renew(old.shards(), ShardSet.EMPTY))
            : old.with(kept.definitions()).with(shards(kept, old)).afterLoss(roster(kept));
    after = after.with(adopt.ancestry());
    return new Ledger.Applied(adopt.whole() ? after : after.withForgottenCopies(), Ledger.DONE);
  }

  static Ledger.Applied apply(Command.AdoptLate adopt, Ledger old) {
    KeptState kept = adopt.kept();
    Ancestry ancestry = old.ancestry();
    Command.AdoptLate.Taking taking = adopt.taking();
    if (ancestry == null
        || old.lostAfter() != null
        || ancestry.covers(kept.stamp())
        || (taking != null && !taking.seen().equals(Definitions.of(old)))) {
      return rejected(old);
    }
    long firstView = ancestry.firstView();
    ancestry = ancestry.covering(kept.stamp(), kept.ancestry());
    Ledger after = old;
    ShardLedger shards = old.shards();
    if (taking != null) {
      ancestry = ancestry.basedOn(taking.basis());
      after = withDefinitionsOf(kept, old);
      shards =
          AdoptedGroups.seatLate(
              shards, kept.placements(), kept.stamp().revision(), unopened(kept), firstView);
    }
    // A node that has started since has spoken for its disk, and one that was struck off has none.
    List<NodeId> absent =
        dataNodes(kept).stream()
            .filter(node -> !old.shards().hasStartedSince(node, firstView))
            .filter(
                node -> old.roster().containsKey(node) || !old.shards().logs().containsKey(node))
            .toList();
    ShardSet added = after.catalog().shards().minus(old.catalog().shards());
    shards =
        AdoptedGroups.noteLateHolders(
            shards, kept.placements(), absent, kept.replaced(), kept.folders(), added);
    return new Ledger.Applied(withHolders(after.with(shards), kept).with(ancestry), Ledger.DONE);
  }

  /** Too few nodes may have been heard to be sure that no later copy is missing from them. */
  static Ledger withDefinitionsOf(KeptState kept, Ledger old) {
    return old.with(kept.definitions().asSettledAs(Definitions.of(old))).withForgottenCopies();
  }

  /** Lists the nodes that the groups have come to name. The feature version does not fall. */
  private static Ledger withHolders(Ledger ledger, KeptState kept) {
    var involved = new HashSet<NodeId>();
    ledger.groups().list().forEach(group -> involved.addAll(group.involved()));
    int version = ledger.featureVersion();
    return ledger.withRoster(
        roster -> {
          for (Member it : kept.members()) {
            if (involved.contains(it.id())) {
              var member =
                  new Member(
                      it.id(),
                      it.rack(),
                      it.roles(),
                      it.address(),
                      it.http(),
                      Math.max(version, it.featureVersion()));
              roster.putIfAbsent(it.id(), new Enrolment(member, kept.draining().contains(it.id())));
            }
          }
        });
  }

  private static Ledger.Applied rejected(Ledger ledger) {
    return new Ledger.Applied(ledger, new ShardOutcome.Rejected("the cluster has gone on since"));
  }

  private static Map<NodeId, Enrolment> roster(KeptState kept) {
    var roster = new TreeMap<NodeId, Enrolment>();
    for (Member member : kept.members()) {
      roster.put(member.id(), new Enrolment(member, kept.draining().contains(member.id())));
    }
    return Collections.unmodifiableMap(roster);
  }

  private static ShardLedger shards(KeptState kept, Ledger old) {
    return AdoptedGroups.seat(
        old.shards(),
        kept.placements(),
        kept.stamp().revision(),
        unopened(kept),
        dataNodes(kept),
        kept.replaced(),
        kept.folders());
  }

  private static List<NodeId> dataNodes(KeptState kept) {
    return Stream.of(
            kept.members().stream().filter(member -> member.has(Role.DATA)).map(Member::id),
            kept.placements().stream().flatMap(placement -> placement.involved().stream()),
            kept.replaced().stream(),
            kept.unlisted().stream())
        .flatMap(nodes -> nodes)
        .distinct()
        .toList();
  }

  private static ShardSet unopened(KeptState kept) {
    return ShardSet.unionOf(
        kept.catalog().entries(),
        entry -> entry.phase() == Phase.OPENING ? entry.shards() : ShardSet.EMPTY);
  }
}
