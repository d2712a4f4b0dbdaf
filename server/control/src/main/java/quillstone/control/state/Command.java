package quillstone.control.state;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** A change to the {@link Ledger}. */
public sealed interface Command {
  /** Creates the cluster. Only the first counts. */
  @Tag(-2027)
  record Found(
      long cluster,
      CollectionSpec collection,
      boolean restoring,
      List<Member> members,
      List<Copyset> copysets)
      implements Command {}

  /**
   * Names the backup and the list that a collection is filled from, and is given again once their
   * takedowns are written. See {@link Restore}.
   *
   * @param unrouted never true before {@link quillstone.model.cluster.FeatureVersion#ROUTED_ORDER}
   */
  @Tag(11)
  record BeginRestore(
      String backup,
      int parts,
      List<String> ancestors,
      @Added(1) long listMillis,
      @Added(2) boolean takedownsInPlace,
      @Added(3) int collection,
      @Added(4) boolean unrouted)
      implements Command {
    /** One that says nothing of routings. */
    public BeginRestore(
        String backup,
        int parts,
        List<String> ancestors,
        long listMillis,
        boolean takedownsInPlace,
        int collection) {
      this(backup, parts, ancestors, listMillis, takedownsInPlace, collection, false);
    }
  }

  /**
   * Begins a restore, and joins its collection to the lineages that {@link RestorePlacement} finds.
   *
   * @param checked the collections of which the coordinator has seen that none would lose a
   *     document
   */
  @Tag(13)
  record PlaceRestore(
      BeginRestore begin,
      BackupDescent descent,
      List<Integer> checked,
      @Added(1) Map<Integer, Long> seen)
      implements Command {
    /** One that asks for no revisions, as {@link CollectionCommand.JoinAsSeen} does. */
    public PlaceRestore(BeginRestore begin, BackupDescent descent, List<Integer> checked) {
      this(begin, descent, checked, Map.of());
    }
  }

  /** Every write of a bundle is on a majority, or has yielded to a version that is. */
  @Tag(12)
  record SettleBundle(int part, int bundle, boolean last, @Added(1) int collection)
      implements Command {}

  /** Ends the restore that a collection was created for. Nothing starts another. */
  @Tag(1732)
  record EndRestore(@Added(1) int collection) implements Command {}

  /** Sets some of the cluster's settings, and returns others to their defaults. */
  @Tag(40)
  record Configure(Map<String, String> values, List<String> reset) implements Command {}

  /** Only the first counts. */
  @Tag(41)
  record AdoptSigningKey(SigningKey key) implements Command {}

  /**
   * Ends the wait that follows an accepted loss.
   *
   * @param revision of the ledger that waits. It does nothing to any other
   * @param kept the latest that the data nodes have, or null if none is later than the ledger
   * @param whole whether enough nodes were heard that no acknowledged change can be missing from it
   * @param ancestry of the branch that begins, or null while some node would not know what that is
   */
  @Tag(60)
  record Adopt(
      long revision, @Nullable KeptState kept, boolean whole, @Added(1) @Nullable Ancestry ancestry)
      implements Command {
    public Adopt(long revision, @Nullable KeptState kept, boolean whole) {
      this(revision, kept, whole, null);
    }
  }

  /**
   * Covers the state of a node that has started since, and notes which nodes it says have copies.
   *
   * @param taking null if its definitions are not to be taken
   */
  @Tag(61)
  record AdoptLate(KeptState kept, @Nullable Taking taking) implements Command {
    /**
     * What the leader went by.
     *
     * @param seen the ledger's definitions. It is rejected if they have changed since
     */
    public record Taking(Definitions seen, Ancestry.Basis basis) {}

    public static AdoptLate taking(KeptState kept, Ledger ledger) {
      Definitions result = Definitions.of(Adoption.withDefinitionsOf(kept, ledger));
      var basis = new Ancestry.Basis(kept.stamp(), kept.definitions().digest(), result.digest());
      return new AdoptLate(kept, new Taking(Definitions.of(ledger), basis));
    }
  }

  /** Adds a node, or changes its rack, roles or addresses. */
  @Tag(-3266)
  record Register(Member member) implements Command {}

  /** Starts or stops moving all replicas off a node. */
  @Tag(6468)
  record Drain(NodeId node, boolean draining) implements Command {}

  /** A {@link Drain} of each, or of none if one is refused. */
  @Tag(70)
  record DrainAll(List<NodeId> nodes, boolean draining) implements Command {}

  /** Replaces the holds, if they are still those that its sender went by. */
  @Tag(71)
  record ChangeHolds(List<Hold> seen, List<Hold> holds) implements Command {}

  /**
   * Names the controllers to be. The leader then gets there step by step.
   *
   * @param seen those that were wanted so far. It is rejected if they have changed since
   */
  @Tag(72)
  record SetControllers(List<NodeId> seen, List<NodeId> wanted) implements Command {}

  /** Replaces a standby's baton, if that still has the token which its sender has seen. */
  @Tag(80)
  record PassBaton(String link, long seen, Batons.Baton next) implements Command {}

  /** Has a held standby take this baton's token, if the one that it has fits. */
  @Tag(81)
  record KeepBaton(int index, Batons.Baton baton) implements Command {}

  /** Removes a node that holds nothing. If it returns, the leader drains it again. */
  @Tag(5005)
  record Forget(NodeId node) implements Command {}

  /** Changes views, marks or moves. */
  @Tag(-7463)
  record OnShards(ShardCommand command) implements Command {}

  /**
   * Creates, deletes or joins collections.
   *
   * @param heapBytes it is rejected if it grows the catalog past what a node with so much heap can
   *     hold. 0 sets no limit
   */
  @Tag(50)
  record OnCollections(CollectionCommand command, @Added(1) long heapBytes) implements Command {
    public OnCollections(CollectionCommand command) {
      this(command, 0);
    }
  }
}
