package quillstone.control.state;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.control.placement.PlacementSettings;
import quillstone.control.shards.Group;
import quillstone.control.shards.Placement;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.wire.Added;

/**
 * What each data node stores of the cluster state, so that it outlives the controllers' log. Seats
 * and marks are not in it: they change too often, and each disk can speak for its own copies.
 *
 * @param restores by collection, the founding one included
 * @param latestEpoch so that an override which moves nothing is news too, and its adoption leaves
 *     the holders out again
 * @param replaced the nodes of which a replaced data folder may have text
 * @param unlisted the nodes that are no longer members, and whose disks may have text
 * @param folders the number of each one's data folder, so that a later change of it is noticed
 * @param ancestry null unless a loss has been accepted
 */
public record KeptState(
    long cluster,
    Stamp stamp,
    CollectionCatalog catalog,
    Map<Integer, Restoration> restores,
    List<Member> members,
    List<NodeId> draining,
    List<Placement> placements,
    long latestEpoch,
    Map<String, String> settings,
    @Added(1) List<NodeId> replaced,
    @Added(2) List<NodeId> unlisted,
    @Added(3) Map<NodeId, Long> folders,
    @Added(4) @Nullable Ancestry ancestry) {
  /**
   * Orders the states of one cluster. Two losses from one copy of the controllers may reuse a
   * position, but views go on above those of the state that was adopted. So the revision comes
   * first.
   *
   * @param branch of the state's {@link Ancestry}
   */
  public record Stamp(long revision, Position position, @Added(1) long branch) {
    public boolean isAfter(Stamp other) {
      return revision != other.revision
          ? revision > other.revision
          : !other.position.reaches(position);
    }
  }

  public static KeptState of(ClusterState state) {
    var unlisted = new TreeSet<>(state.formerHolders().byNode().keySet());
    state.members().forEach(member -> unlisted.remove(member.id()));
    return new KeptState(
        state.cluster(),
        new Stamp(state.groups().revision(), state.position(), Ancestry.branchOf(state.ancestry())),
        state.catalog(),
        Definitions.restoresIn(state.catalog(), state::restorationOf),
        state.members(),
        state.draining(),
        Placement.of(state.groups()),
        state.groups().list().stream().mapToLong(Group::epoch).max().orElse(0),
        state.settings(),
        List.copyOf(state.formerHolders().replacedByNode().keySet()),
        List.copyOf(unlisted),
        state.folders(),
        state.ancestry());
  }

  public Definitions definitions() {
    return new Definitions(catalog, restores, settings);
  }

  /** Whether this state came about by changes to that one. */
  public boolean follows(Stamp earlier) {
    return stamp.branch() == earlier.branch()
        ? stamp.isAfter(earlier)
        : ancestry != null && ancestry.hasTakenIn(earlier);
  }

  /** Whether a command's sender is answered only once its effect is kept. */
  public enum Need {
    NONE,
    /** The command repairs shards, so it must also work while none has two replicas to keep it. */
    IF_POSSIBLE,
    ALWAYS
  }

  /**
   * A new field must not delay its put, and the stores have it too. A bundle that is forgotten is
   * sent again, a hold or a baton is soon over, and the controllers are those of the log that
   * survives.
   */
  public static Need needOf(Command command) {
    return switch (command) {
      case Command.OnCollections on
          when on.command() instanceof CollectionCommand.Remap
              || on.command() instanceof CollectionCommand.RemapAll ->
          Need.NONE;
      case Command.OnShards _,
          Command.SettleBundle _,
          Command.AdoptSigningKey _,
          Command.ChangeHolds _,
          Command.PassBaton _,
          Command.KeepBaton _,
          Command.SetControllers _ ->
          Need.NONE;
      case Command.Drain _, Command.DrainAll _ -> Need.IF_POSSIBLE;
      case Command.Configure change
          when PlacementSettings.NAMES.containsAll(change.values().keySet())
              && PlacementSettings.NAMES.containsAll(change.reset()) ->
          Need.IF_POSSIBLE;
      default -> Need.ALWAYS;
    };
  }

  /** Whether only their stamps differ. */
  public boolean saysTheSameAs(KeptState other) {
    return equals(other.at(stamp));
  }

  public KeptState at(Stamp other) {
    return new KeptState(
        cluster,
        other,
        catalog,
        restores,
        members,
        draining,
        placements,
        latestEpoch,
        settings,
        replaced,
        unlisted,
        folders,
        ancestry);
  }
}
