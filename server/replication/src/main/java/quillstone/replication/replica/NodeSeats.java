package quillstone.replication.replica;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.Seat;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.CopyClaims;

/**
 * This node's part in the groups.
 *
 * @param groups those that concern it
 * @param wanted the shards of those groups, and those that it must hand over
 * @param leftOut where an override has left its copy out
 * @param handingOver those of them that no longer concern it, and that it keeps for the members
 * @param answerable where it has a seat, or had one whose successor does not count yet
 * @param blank where it has a seat, and a copy on which nobody relies
 * @param superseded whether a later process has started under this node's name
 */
record NodeSeats(
    List<Group> groups,
    ShardSet wanted,
    ShardSet leftOut,
    ShardSet handingOver,
    ShardSet answerable,
    ShardSet serving,
    ShardSet blank,
    boolean superseded) {
  static NodeSeats of(Groups all, NodeId self, long boot) {
    List<Group> groups = all.list().stream().filter(group -> group.concerns(self)).toList();
    if (!seated(groups, self, seat -> seat.boot() > boot).isEmpty()) {
      ShardSet none = ShardSet.EMPTY;
      return new NodeSeats(List.of(), none, none, none, none, none, none, true);
    }
    ShardSet concerning = ShardSet.unionOf(groups, Group::shards);
    ShardSet leftOut = all.leftOutAt(self);
    return new NodeSeats(
        groups,
        concerning.union(leftOut),
        leftOut,
        leftOut.minus(concerning),
        seated(groups, self, _ -> true).union(leaving(groups, self)),
        seated(groups, self, Seat::serving),
        seated(groups, self, Seat::blank),
        false);
  }

  /** The shards of its groups, by their members. */
  List<ShardSet> copysets() {
    var byMembers = new LinkedHashMap<List<NodeId>, ShardSet>();
    groups.forEach(group -> byMembers.merge(group.members(), group.shards(), ShardSet::union));
    return List.copyOf(byMembers.values());
  }

  /**
   * Where an accepted loss may have dropped the entry that made its seat blank. The log shows that:
   * it is of a later boot than the seat's, or of the boot that is said to serve, and yet has no
   * record of a recovery.
   */
  static ShardSet perhapsBlank(Groups all, NodeId self, LogPosition logEnd, CopyClaims claims) {
    return all.followAcceptedLoss()
        ? seated(
                all.list(),
                self,
                seat ->
                    seat.boot() < logEnd.boot() || (seat.boot() == logEnd.boot() && seat.serving()))
            .minus(claims.recovered())
        : ShardSet.EMPTY;
  }

  /** Where it has a seat that is not blank, or is the former member, whom marks may still name. */
  static ShardSet reliedOn(Groups all, NodeId self) {
    return seated(all.list(), self, seat -> !seat.blank()).union(leaving(all.list(), self));
  }

  /** A node that is moving in again must first forget what it had for its earlier seat. */
  private static ShardSet leaving(List<Group> groups, NodeId self) {
    return ShardSet.unionOf(
        groups.stream()
            .filter(g -> g.concerns(self) && g.seatOf(self) == null && !g.isIncoming(self))
            .toList(),
        Group::shards);
  }

  private static ShardSet seated(List<Group> groups, NodeId self, Predicate<Seat> test) {
    ShardSet shards = ShardSet.EMPTY;
    for (Group group : groups) {
      Seat seat = group.seatOf(self);
      if (seat != null && test.test(seat)) {
        shards = shards.union(group.shards());
      }
    }
    return shards;
  }
}
