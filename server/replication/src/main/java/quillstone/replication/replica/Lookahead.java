package quillstone.replication.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.message.Reply.Followed;
import quillstone.replication.message.Reply.Scanned;
import quillstone.replication.message.Request;

/**
 * Goes through a peer's heads ahead of a {@link Pull} that has no room for its puts.
 *
 * <p>It vouches for nothing. Its place in the peer's log is its own, and the pull still has to go
 * the whole way.
 */
final class Lookahead {
  /** What is done with the heads. */
  interface Reader {
    /** Heads of other shards are to be passed over. The walk ends here unless it runs the task. */
    void read(ShardSet shards, List<Head> heads, Runnable next);
  }

  private final PullSteps talk;
  private final ShardSet shards;
  private final Reader reader;

  /** The reader has had the peer's heads up to here. Null until the shards have been compared. */
  private @Nullable LogPosition place;

  Lookahead(PullSteps talk, ShardSet shards, Reader reader) {
    this.reader = reader;
    this.talk = talk;
    this.shards = shards;
    LogPosition pulled = talk.local.holdings.places().earliest(talk.peer, shards).position();
    this.place = pulled.equals(LogPosition.START) ? null : pulled;
  }

  /**
   * Reads what is new. Says false if the peer's log has lost the place: the next call makes up for
   * that.
   */
  void walk(Consumer<Boolean> then) {
    if (place == null) {
      compare(shards, "", null, then);
    } else {
      follow(place, null, then);
    }
  }

  private void compare(
      ShardSet left, String afterId, @Nullable LogPosition begun, Consumer<Boolean> then) {
    talk.ask(
        left,
        new Request.Scan(afterId),
        reply -> {
          var page = (Scanned) reply;
          LogPosition since = begun == null ? page.moment().logEnd() : begun;
          reader.read(left, page.heads(), () -> compared(left, page, since, then));
        });
  }

  private void compared(ShardSet left, Scanned page, LogPosition begun, Consumer<Boolean> then) {
    if (page.finished().isEmpty()) {
      compare(left, page.heads().getLast().key().id(), begun, then);
    } else if (page.finished().containsAll(left)) {
      place = begun;
      then.accept(true);
    } else {
      compare(left.minus(page.finished()), "", begun, then);
    }
  }

  /** The first page sets the goal, so that the pull gets its turn however fast the log grows. */
  private void follow(LogPosition from, @Nullable LogPosition goal, Consumer<Boolean> then) {
    // Of any other follower, the peer would note that it holds all that is before this position.
    talk.ask(
        shards,
        new Request.Follow(from, /* toRecover= */ true),
        reply -> {
          if (reply instanceof Followed page) {
            LogPosition end = goal == null ? page.moment().logEnd() : goal;
            reader.read(shards, page.unpack(), () -> followed(page, end, then));
          } else {
            place = null;
            then.accept(false);
          }
        });
  }

  private void followed(Followed page, LogPosition goal, Consumer<Boolean> then) {
    place = page.reached();
    if (page.reached().isBefore(goal)) {
      follow(page.reached(), goal, then);
    } else {
      then.accept(true);
    }
  }
}
