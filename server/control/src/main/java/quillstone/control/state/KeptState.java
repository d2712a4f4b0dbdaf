package quillstone.control.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quillstone.control.log.Position;
import quillstone.control.shards.Group;
import quillstone.control.shards.Placement;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.CollectionCatalog;

/**
 * What each data node stores of the cluster state, so that it outlives the controllers' log. Seats
 * and marks are not in it: they change too often, and each disk can speak for its own copies.
 *
 * @param restores by collection, the founding one included
 * @param latestEpoch so that an override which moves nothing is news too, and its adoption leaves
 *     the holders out again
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
    Map<String, String> settings) {
  /**
   * Orders the states of one cluster. Two losses from one copy of the controllers may reuse a
   * position, but views go on above those of the state that was adopted. So the revision comes
   * first.
   */
  public record Stamp(long revision, Position position) {
    public boolean isAfter(Stamp other) {
      return revision != other.revision
          ? revision > other.revision
          : !other.position.reaches(position);
    }
  }

  public static KeptState of(ClusterState state) {
    var restores = new TreeMap<Integer, Restoration>();
    state.catalog().entries().forEach(it -> restores.put(it.id(), state.restorationOf(it.id())));
    restores.values().removeIf(Restoration.NONE::equals);
    return new KeptState(
        state.cluster(),
        new Stamp(state.groups().revision(), state.position()),
        state.catalog(),
        restores,
        state.members(),
        state.draining(),
        Placement.of(state.groups()),
        state.groups().list().stream().mapToLong(Group::epoch).max().orElse(0),
        state.settings());
  }

  /**
   * Whether the command's sender is answered only once its effect is kept. A new field must not
   * delay its put, and the stores have it too. A bundle that is forgotten is sent again.
   */
  public static boolean mustHave(Command command) {
    return switch (command) {
      case Command.OnCollections on ->
          !(on.command() instanceof CollectionCommand.Remap
              || on.command() instanceof CollectionCommand.RemapAll);
      case Command.OnShards _, Command.SettleBundle _, Command.AdoptSigningKey _ -> false;
      default -> true;
    };
  }

  /** Whether only their stamps differ. */
  public boolean saysTheSameAs(KeptState other) {
    return equals(other.at(stamp));
  }

  public KeptState at(Stamp other) {
    return new KeptState(
        cluster, other, catalog, restores, members, draining, placements, latestEpoch, settings);
  }
}
