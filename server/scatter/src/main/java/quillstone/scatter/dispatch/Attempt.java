package quillstone.scatter.dispatch;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.ScoreFloor;

/** Some of a gather's shards, asked of one peer. */
final class Attempt {
  final Gather gather;
  final Peer peer;

  /** Whether it follows another attempt. */
  final boolean repeated;

  /** Its place in its call, once it is sent. */
  int item;

  ShardSet asked;

  /** The shards that are neither answered nor declined. */
  ShardSet pending;

  /** The shards that no other attempt has taken over. */
  ShardSet unrepeated;

  /** The shards for which its peer has been found slow. */
  ShardSet blamed = ShardSet.EMPTY;

  /** The floor that it was sent with, if above the task's own. */
  @Nullable ScoreFloor floor;

  /** Whether the peer has finished later work, so that this is not merely in its queue. */
  boolean overtaken;

  /** Whether the peer has answered some of the shards, so that the others are slow. */
  boolean partlyAnswered;

  /** Whether the peer last said that it is computing on the task. */
  boolean computing;

  Attempt(Gather gather, Peer peer, ShardSet shards, boolean repeated) {
    this.peer = peer;
    this.gather = gather;
    this.repeated = repeated;
    asked = shards;
    pending = shards;
    unrepeated = shards;
  }

  /** Takes on the shards of a further copyset, before it is sent. */
  void widen(ShardSet more) {
    asked = asked.union(more);
    pending = asked;
    unrepeated = asked;
  }

  /**
   * Surveys, pilots and repeated attempts have a queue of their own at a leaf, ahead of the other.
   */
  boolean isUrgent() {
    return repeated || gather.isUrgent();
  }

  boolean isWanted() {
    return gather.wants(pending);
  }

  /** Whether it is still in the peer's queue, as far as is known. */
  boolean isQueued() {
    return !overtaken && !partlyAnswered;
  }

  /** The missing shards that rest on this attempt alone. */
  ShardSet unbacked() {
    return unrepeated.intersect(pending).intersect(gather.missing());
  }
}
