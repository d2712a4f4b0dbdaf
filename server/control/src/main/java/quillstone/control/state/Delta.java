package quillstone.control.state;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.control.shards.FormerHolders;
import quillstone.control.shards.Group;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.wire.Added;

/**
 * The present value of what changed between two positions. It brings any state from {@code since}
 * onwards up to {@code position}.
 *
 * @param founding present only in a delta from the start, which holds everything
 * @param catalog null if it has not changed
 * @param restore null if there is none, or it has not changed
 * @param laterRestores null if they have not changed
 * @param formerHolders null if they have not changed. Unless complete, no other member's departures
 * @param complete whether it has every changed group, as a coordinator needs
 * @param allMembers whether {@code members} replaces the list, rather than amends it
 * @param settings all of them, changed or not
 * @param signingKey null if there is none, or it has not changed
 * @param draining all the nodes that are being drained, changed or not
 * @param folders the data folders that have changed
 * @param controllers changed or not, and null while they are the founders
 * @param leaving all the processes that have leave to stop, changed or not
 * @param omissions null if the catalog is whole, or absent
 * @param ancestry changed or not, and null unless a loss has been accepted
 * @param batons null if they have not changed, or the node is no coordinator
 */
public record Delta(
    long cluster,
    Position since,
    Position position,
    @Nullable CollectionSpec founding,
    @Nullable CollectionCatalog catalog,
    boolean restoring,
    @Nullable Restore restore,
    @Nullable Map<Integer, Restoration> laterRestores,
    @Nullable FormerHolders formerHolders,
    boolean complete,
    boolean allMembers,
    List<Member> members,
    long revision,
    List<Group> groups,
    @Added(40) Map<String, String> settings,
    @Added(41) @Nullable SigningKey signingKey,
    @Added(42) List<NodeId> draining,
    @Added(43) Map<NodeId, Long> folders,
    @Added(44) @Nullable ControllerSet controllers,
    @Added(45) List<Long> leaving,
    @Added(46) @Nullable Omissions omissions,
    @Added(47) @Nullable Ancestry ancestry,
    @Added(48) @Nullable Batons batons) {
  /** One of a cluster in which no node is being drained. */
  public Delta(
      long cluster,
      Position since,
      Position position,
      @Nullable CollectionSpec founding,
      @Nullable CollectionCatalog catalog,
      boolean restoring,
      @Nullable Restore restore,
      @Nullable Map<Integer, Restoration> laterRestores,
      @Nullable FormerHolders formerHolders,
      boolean complete,
      boolean allMembers,
      List<Member> members,
      long revision,
      List<Group> groups,
      Map<String, String> settings,
      @Nullable SigningKey signingKey) {
    this(
        cluster,
        since,
        position,
        founding,
        catalog,
        restoring,
        restore,
        laterRestores,
        formerHolders,
        complete,
        allMembers,
        members,
        revision,
        groups,
        settings,
        signingKey,
        List.of(),
        Map.of(),
        null,
        List.of(),
        null,
        null,
        null);
  }

  /** The catalog that follows from one that a node holds. */
  CollectionCatalog catalogAfter(CollectionCatalog held) {
    if (catalog == null) {
      return held;
    }
    return omissions == null ? catalog : omissions.fillIn(catalog, held);
  }
}
