package quillstone.replication.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Cursors.Cursor;
import quillstone.replication.message.Reply.Followed;
import quillstone.replication.message.Reply.Moment;
import quillstone.replication.message.Reply.Scanned;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.replication.replica.PullSteps.Purpose;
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
   * @param withServingPeer those of them that the peer was serving at that moment
   * @param uncontested those of them in which it had no open promise either
   * @param changes how many the peer's log named
   * @param failed whether a step went wrong, such as a read here or at the peer
   */
  record Result(
      ShardSet caughtUp,
      ShardSet withServingPeer,
      ShardSet uncontested,
      int changes,
      boolean failed) {}

  private final PullSteps talk;
  private final Holdings holdings;
  private final NodeId peer;
  private final ShardSet shards;
  private final PullRoom room;
  private final Consumer<Result> onEnd;
  private ShardSet caughtUp = ShardSet.EMPTY;
  private ShardSet withServingPeer = ShardSet.EMPTY;
  private ShardSet uncontested = ShardSet.EMPTY;
  private int changes;

  Pull(
      ReplicaContext local,
      Scope scope,
      NodeId peer,
      Purpose purpose,
      @Nullable ErasureRoomClaim roomClaim,
      Consumer<Result> onEnd) {
    this.talk = new PullSteps(local, peer, scope.view(), purpose, () -> end(/* failed= */ true));
    this.holdings = local.holdings;
    this.peer = peer;
    this.shards = scope.shards();
    this.room = new PullRoom(talk, shards, roomClaim);
    this.onEnd = onEnd;
  }

  PullSteps conversation() {
    return talk;
  }

  PullRoom room() {
    return room;
  }

  /** Does not compare the given shards again, so that a series of pulls gets to them all. */
  void start(ShardSet caughtUpBefore) {
    if (talk.local.imports.replacing().intersects(shards)) {
      // An earlier pull was left while another member's files were being put in place.
      talk.pause(talk.local.settings.followNanos(), () -> start(caughtUpBefore));
      return;
    }
    ShardSet unplaced = shards.minus(placed()).minus(caughtUpBefore);
    if (unplaced.isEmpty()) {
      follow(placed(), null);
    } else {
      talk.ask(unplaced, new Request.Scan(""), reply -> firstPage(unplaced, (Scanned) reply));
    }
  }

  private ShardSet placed() {
    return shards.intersect(holdings.places().reaching(peer, LogPosition.START));
  }

  private void firstPage(ShardSet unplaced, Scanned page) {
    // A long comparison names no other shard, so that it outlasts their collections.
    ShardSet paged = page.finished().isEmpty() ? ShardSet.of(unplaced.next(0)) : page.finished();
    Runnable compare = () -> compare(paged, page, page.moment());
    if (page.finished().isEmpty()) {
      // More than a page: copying the files beats indexing it all again, where that is safe.
      FileCopy.attempt(
          talk,
          room,
          unplaced,
          export -> {
            if (export == null) {
              compare.run();
            } else {
              copied(export.contents().shards(), export.moment());
            }
          });
    } else {
      compare.run();
    }
  }

  private void compare(ShardSet paged, Scanned page, Moment begun) {
    // A former member can lose its copy between two pages and no view ends. The pages would then
    // fall short of what the first one vouched for.
    if (!page.moment().vouched().covers(begun.vouched().about(paged))) {
      talk.fail();
      return;
    }
    Backfill.run(
        talk,
        paged,
        page.heads(),
        room,
        () -> {
          if (page.finished().isEmpty()) {
            var next = new Request.Scan(page.heads().getLast().key().id());
            talk.ask(paged, next, reply -> compare(paged, (Scanned) reply, begun));
          } else {
            talk.local.compared.increment(page.finished().size());
            copied(page.finished(), begun);
          }
        });
  }

  /** The log tells of whatever has changed since the copy began. */
  private void copied(ShardSet copied, Moment begun) {
    holdings.advancePlace(peer, copied, begun.logEnd());
    reached(copied, begun);
    follow(placed(), null);
  }

  /** The first page sets the goal, so that a pull ends however fast the log grows. */
  private void follow(ShardSet followed, @Nullable Moment goal) {
    Cursor from = holdings.places().earliest(peer, followed);
    talk.ask(
        followed,
        new Request.Follow(from.position(), talk.purpose() == Purpose.RECOVER),
        reply -> {
          if (reply instanceof Followed page) {
            take(followed, page, goal == null ? page.moment() : goal);
          } else {
            holdings.losePlace(peer, from.shards());
            end(/* failed= */ false);
          }
        });
  }

  private void take(ShardSet followed, Followed page, Moment goal) {
    List<Head> heads = page.unpack();
    changes += heads.size();
    Backfill.run(
        talk,
        followed,
        heads,
        room,
        () -> {
          holdings.advancePlace(peer, followed, page.reached());
          if (page.reached().isBefore(goal.logEnd())) {
            follow(followed, goal);
          } else {
            reached(followed, goal);
            end(/* failed= */ false);
          }
        });
  }

  private void reached(ShardSet reached, Moment moment) {
    holdings.learn(moment.vouched().about(reached));
    caughtUp = caughtUp.union(reached);
    if (moment.serving()) {
      withServingPeer = withServingPeer.union(reached);
      uncontested = uncontested.union(moment.uncontested().intersect(reached));
    }
  }

  private void end(boolean failed) {
    talk.close();
    onEnd.accept(new Result(caughtUp, withServingPeer, uncontested, changes, failed));
  }
}
