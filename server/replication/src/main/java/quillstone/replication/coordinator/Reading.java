package quillstone.replication.coordinator;

import java.util.Collections;
import java.util.List;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.replication.message.Reply.Standing;

/**
 * What a version round has found of one id.
 *
 * @param group as it was in the round's view
 * @param head the greatest that any replica reported
 * @param settled whether all three are known to have it, or to have had it
 * @param standings what each of the holders says of its rivals
 * @param promised whether a majority granted the operation's claim
 * @param routed whether the operation goes by the order of a routed collection
 */
record Reading(
    Group group,
    Head head,
    List<NodeId> holders,
    boolean settled,
    List<Standing> standings,
    boolean promised,
    boolean routed) {
  Version version() {
    return head.version();
  }

  /**
   * Whether no write that ignores this version can replace it, once it is settled in this view. A
   * rival needs the promises of a majority. If those are forgotten, its change would show on one of
   * the three, since it cannot be sent in this view without a promise of this view.
   */
  boolean isUnrivalled() {
    return !mayHaveRivals(version())
        || standings.contains(Standing.DECIDED)
        || (isConfirmable(version())
            && (Collections.frequency(standings, Standing.CONFIRMED) >= Group.MAJORITY
                || (holders.size() == Group.REPLICAS && !standings.contains(Standing.CHALLENGED))));
  }

  /**
   * A version from before its collection was routed has rivals in two contests, and replicas judge
   * it in one. So it must be known to be decided, or else be stored again. A takedown's only rivals
   * are takedowns, which have one contest.
   */
  boolean isConfirmable(Version version) {
    return !routed || version.isByBallot() || version.takenDown();
  }

  /**
   * One from before an override is taken as it is. Stored again, it would outrank a later write on
   * a copy that was left out.
   */
  boolean mayHaveRivals(Version version) {
    return version.mayHaveRivals() && version.stamp().view() >= group.epoch();
  }

  /** Whether only the stamps order that version and the one that was read. */
  boolean isOfContest(Version other) {
    Version read = version();
    return !read.takenDown()
        && read.epoch() == other.epoch()
        && read.external() == other.external();
  }

  /** Whether a majority might confirm it, once those that lack it have it. */
  boolean mayBeConfirmed() {
    return isConfirmable(version())
        && holders.size() < Group.REPLICAS
        && standings.contains(Standing.CONFIRMED);
  }
}
