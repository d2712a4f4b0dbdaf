package quillstone.scatter.dispatch;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.ScoreFloor;

/** Some of a gather's shards, which wait in a queue and are then asked of one peer. */
final class Attempt {
  /** So few may all be slow by chance. More, with no answer for any, are a job that still runs. */
  static final int FEW_SHARDS = 2;

  final Gather gather;
  final Reason reason;

  /** Surveys, pilots and repeats have a queue of their own at a leaf, ahead of the other. */
  final boolean urgent;

  ShardSet asked;

  /** The shards that are neither answered nor declined. */
  ShardSet pending;

  /** The shards that another attempt has taken over. */
  ShardSet repeated = ShardSet.EMPTY;

  /** The shards for which its peer has been found slow. */
  ShardSet blamed = ShardSet.EMPTY;

  /** The floor that it was sent with, if above the task's own. */
  @Nullable ScoreFloor floor;

  /** Its number in its peer's {@link CallLog}, once it is sent. */
  long place;

  /** The piece before it, if its task was too long for one thread and was cut up. */
  @Nullable Attempt sibling;

  /** The peer whose outbox it was put in. */
  @Nullable Peer peer;

  /** Whether it has let a tick pass. */
  boolean hasWaited;

  /** Whether the peer has answered some of the shards, so that the others are slow. */
  boolean partlyAnswered;

  /** Whether the peer last said that it is computing on the task. */
  boolean computing;

  // Its pending shards, and how many its gather lacked, when it was last found wanted.
  private @Nullable ShardSet wantedPending;
  private int wantedOf;

  Attempt(Gather gather, ShardSet shards, Reason reason) {
    this.gather = gather;
    this.reason = reason;
    urgent = reason != Reason.FIRST || gather.isUrgent();
    asked = shards;
    pending = shards;
  }

  /** Changes its shards, before it is sent. */
  void ask(ShardSet shards) {
    asked = shards;
    pending = shards;
  }

  boolean isRepeat() {
    return reason != Reason.FIRST;
  }

  boolean isSmallRepeat() {
    return isRepeat() && asked.size() <= FEW_SHARDS;
  }

  /** Each tick asks this of all that is under way, and little of that has changed. */
  @SuppressWarnings("ReferenceEquality") // An equal set would only be counted again.
  boolean isWanted() {
    if (gather.isOver()) {
      return false;
    }
    if (pending != wantedPending || gather.missingCount() != wantedOf) {
      if (pending.isEmpty() || !gather.wants(pending)) {
        return false;
      }
      wantedPending = pending;
      wantedOf = gather.missingCount();
    }
    return true;
  }

  /** The missing shards that rest on this attempt alone. */
  ShardSet unbacked() {
    return gather.missingOf(pending.minus(repeated));
  }
}
