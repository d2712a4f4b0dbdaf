package quillstone.replication.replica;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.message.Reply.Followed;
import quillstone.replication.message.Reply.Scanned;
import quillstone.replication.message.Request;

/**
 * Takes a peer's deletes and takedowns ahead of a {@link Pull} that has no room for its puts. Their
 * text must go, and nothing else may ever make that room.
 *
 * <p>It passes over puts, so it vouches for nothing. Its place in the peer's log is its own, and
 * the pull still has to go the whole way.
 */
final class Removals {
  private final Conversation talk;
  private final ShardSet shards;

  /** This node has the peer's removals up to here. Null until the shards have been compared. */
  private @Nullable LogPosition place;

  Removals(Conversation talk, ShardSet shards) {
    this.talk = talk;
    this.shards = shards;
    LogPosition pulled = talk.local.holdings.places().earliest(talk.peer, shards).position();
    this.place = pulled.equals(LogPosition.START) ? null : pulled;
  }

  /** Takes what is new. If the peer's log has lost the place, that is left to the next call. */
  void take(Runnable then) {
    if (place == null) {
      compare(shards, "", null, then);
    } else {
      follow(place, null, then);
    }
  }

  private void compare(ShardSet left, String afterId, @Nullable LogPosition begun, Runnable then) {
    talk.ask(
        left,
        new Request.Scan(afterId),
        reply -> {
          var page = (Scanned) reply;
          LogPosition since = begun == null ? page.moment().logEnd() : begun;
          Backfill.runForRemovals(
              talk, left, page.heads(), () -> compared(left, page, since, then));
        });
  }

  private void compared(ShardSet left, Scanned page, LogPosition begun, Runnable then) {
    if (page.finished().isEmpty()) {
      compare(left, page.heads().getLast().key().id(), begun, then);
    } else if (page.finished().containsAll(left)) {
      place = begun;
      then.run();
    } else {
      compare(left.minus(page.finished()), "", begun, then);
    }
  }

  /** The first page sets the goal, so that the pull gets its turn however fast the log grows. */
  private void follow(LogPosition from, @Nullable LogPosition goal, Runnable then) {
    // Of any other follower, the peer would note that it holds all that is before this position.
    talk.ask(
        shards,
        new Request.Follow(from, /* toRecover= */ true),
        reply -> {
          if (reply instanceof Followed page) {
            LogPosition end = goal == null ? page.moment().logEnd() : goal;
            Backfill.runForRemovals(talk, shards, page.unpack(), () -> followed(page, end, then));
          } else {
            place = null;
            then.run();
          }
        });
  }

  private void followed(Followed page, LogPosition goal, Runnable then) {
    place = page.reached();
    if (page.reached().isBefore(goal)) {
      follow(page.reached(), goal, then);
    } else {
      then.run();
    }
  }
}
