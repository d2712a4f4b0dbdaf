package quillstone.replication.replica;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/**
 * Adds up the puts that a peer has and this node lacks. Heads have no sizes, so it fetches the
 * bodies and drops them, but no more of them than would fit.
 */
final class Shortfall {
  private final PullSteps talk;
  private final Consumer<Boolean> onEnd;
  private long roomBytes;

  private Shortfall(PullSteps talk, long roomBytes, Consumer<Boolean> onEnd) {
    this.talk = talk;
    this.roomBytes = roomBytes;
    this.onEnd = onEnd;
  }

  /** Says whether they are known to fit in so many bytes. */
  static void fits(PullSteps talk, ShardSet shards, long roomBytes, Consumer<Boolean> onEnd) {
    var heads = new Lookahead(talk, shards, new Shortfall(talk, roomBytes, onEnd)::count);
    heads.walk(
        whole -> {
          if (whole) {
            onEnd.accept(true);
          } else {
            // The pull keeps its place for as long as it waits, though the peer has forgotten it.
            heads.walk(onEnd);
          }
        });
  }

  private void count(ShardSet shards, List<Head> heads, Runnable next) {
    List<Head> puts =
        heads.stream().filter(head -> head.live() && shards.contains(head.key().shard())).toList();
    talk.await(
        talk.local.store.heads(puts.stream().map(Head::key).toList()),
        own -> fetch(shards, missing(puts, own), next));
  }

  private static List<Head> missing(List<Head> theirs, List<Head> own) {
    return IntStream.range(0, theirs.size())
        .filter(i -> theirs.get(i).version().addsTo(own.get(i).version()))
        .mapToObj(theirs::get)
        .toList();
  }

  private void fetch(ShardSet shards, List<Head> missing, Runnable next) {
    if (roomBytes < 0) {
      onEnd.accept(false);
    } else if (missing.isEmpty()) {
      next.run();
    } else {
      talk.awaitTurn(TransferTurns.Cargo.CHANGES, () -> ask(shards, missing, next));
    }
  }

  private void ask(ShardSet shards, List<Head> missing, Runnable next) {
    talk.ask(
        shards,
        new Request.Fetch(missing.stream().limit(Backfill.KEYS_PER_FETCH).map(Head::key).toList()),
        reply -> {
          talk.endTurn();
          List<Change> fetched = ((Reply.Bodies) reply).changes();
          for (int i = 0; i < fetched.size(); i++) {
            // A log names an id once for each write, and only the last is to be stored.
            if (fetched.get(i).version().equals(missing.get(i).version())) {
              roomBytes -= fetched.get(i).body().length;
            }
          }
          fetch(shards, missing.subList(fetched.size(), missing.size()), next);
        });
  }
}
