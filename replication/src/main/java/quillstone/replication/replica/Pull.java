package quillstone.replication.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Cursors.Cursor;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Reply.Followed;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.Conversation.Purpose;
import quillstone.replication.storage.Holdings;

/**
 * Takes all that a peer held at some moment after the pull began, and then the peer's cursors too.
 *
 * <p>A shard with no place in the peer's log is compared whole. One pull compares only a few such
 * shards, and then follows the log for all that have a place, so that none loses it again while the
 * others are compared.
 */
final class Pull {
  /**
   * How a pull ended.
   *
   * @param caughtUp the shards that now hold all that the peer did
   * @param peerServed whether the peer was serving at that moment
   */
  record Result(ShardSet caughtUp, boolean peerServed, boolean anyNews) {
    static final Result NOTHING = new Result(ShardSet.EMPTY, false, false);
  }

  private final Conversation talk;
  private final Holdings holdings;
  private final NodeId peer;
  private final ShardSet shards;
  private final Consumer<Result> onEnd;
  private @Nullable Followed goal;
  private boolean anyNews;

  Pull(Local local, Scope scope, NodeId peer, Purpose purpose, Consumer<Result> onEnd) {
    this.talk = new Conversation(local, peer, scope.view(), purpose, () -> end(Result.NOTHING));
    this.holdings = local.holdings;
    this.peer = peer;
    this.shards = scope.shards();
    this.onEnd = onEnd;
  }

  Conversation conversation() {
    return talk;
  }

  void start() {
    ShardSet unplaced = shards.minus(placed());
    if (unplaced.isEmpty()) {
      follow(shards);
    } else {
      compare(unplaced, "", null);
    }
  }

  private ShardSet placed() {
    return shards.intersect(holdings.places().reaching(peer, LogPosition.START));
  }

  /** The place is where the log ended before the first page: it tells of all later changes. */
  private void compare(ShardSet unplaced, String afterId, @Nullable LogPosition begunAt) {
    talk.ask(
        unplaced,
        new Request.Scan(afterId),
        reply -> {
          var page = (Reply.Scanned) reply;
          LogPosition place = begunAt == null ? page.logEnd() : begunAt;
          Backfill.run(
              talk,
              unplaced,
              page.heads(),
              () -> {
                if (page.finished().isEmpty()) {
                  compare(unplaced, page.heads().getLast().key().id(), place);
                } else {
                  talk.local.compared.increment(page.finished().size());
                  holdings.advancePlace(peer, page.finished(), place);
                  follow(placed());
                }
              });
        });
  }

  private void follow(ShardSet followed) {
    Cursor from = holdings.places().earliest(peer, followed);
    if (from.position().equals(LogPosition.START)) {
      talk.fail();
      return;
    }
    talk.ask(
        followed,
        new Request.Follow(from.position(), talk.purpose() == Purpose.RECOVER),
        reply -> {
          if (reply instanceof Followed page) {
            take(followed, page);
          } else {
            holdings.losePlace(peer, from.shards());
            end(Result.NOTHING);
          }
        });
  }

  private void take(ShardSet followed, Followed page) {
    // The first page sets the goal, so that a pull ends however fast the log grows.
    Followed first = goal == null ? page : goal;
    goal = first;
    List<Head> heads = page.heads().stream().flatMap(packed -> packed.unpack().stream()).toList();
    anyNews |= !heads.isEmpty();
    Backfill.run(
        talk,
        followed,
        heads,
        () -> {
          holdings.advancePlace(peer, followed, page.reached());
          if (page.reached().isBefore(first.end())) {
            follow(followed);
          } else {
            holdings.learn(first.vouched());
            end(new Result(followed, first.serving(), anyNews));
          }
        });
  }

  private void end(Result result) {
    talk.close();
    onEnd.accept(result);
  }
}
