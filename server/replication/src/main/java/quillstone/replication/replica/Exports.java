package quillstone.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardExport;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/** The exports that peers are copying. Each lapses once it is no longer read. */
final class Exports {
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /**
   * A reader hears this soon that its piece is not made yet, or it would take this node for dead.
   */
  private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A piece may have to wait for the heap of the largest merge. One that takes longer is stuck. */
  private static final long STUCK_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final class Open {
    final NodeId reader;
    final ShardSet shards;
    final Reply.Moment moment;
    final CompletableFuture<ShardExport> export;
    boolean used = true;

    // The piece that was asked for last, which is kept in case its answer is lost.
    long number = -1;
    long askedNanos;
    CompletableFuture<Reply> answer = completedFuture(new Reply.Gap());

    Open(NodeId reader, ShardSet shards, Request.Export request, Reply.Moment moment) {
      this.reader = reader;
      this.shards = shards;
      this.moment = moment;
      export = local.store.export(shards, request.limits());
    }

    /** Until it has begun, it may take any of the shards that were asked for. */
    ShardSet taken() {
      return export.state() == Future.State.SUCCESS
          ? export.resultNow().contents().shards()
          : shards;
    }

    CompletableFuture<Reply> read(long wanted) {
      used = true;
      if (wanted == number + 1 && answer.isDone()) {
        number = wanted;
        askedNanos = local.loop.nanos();
        answer =
            export
                .thenCompose(ShardExport::next)
                .handle(
                    (piece, failure) -> failure == null ? new Reply.Piece(piece) : new Reply.Gap());
      }
      if (wanted != number || (!answer.isDone() && local.loop.nanos() - askedNanos > STUCK_NANOS)) {
        return completedFuture(new Reply.Gap());
      }
      CompletableFuture<Reply> timely = answer.copy();
      Loop.Timer timer = local.loop.schedule(HOLD_NANOS, () -> timely.complete(new Reply.Done()));
      local.loop.when(timely, _ -> timer.cancel(), _ -> {});
      return timely;
    }

    void close() {
      local.loop.when(export, ShardExport::close, _ -> {});
    }
  }

  private final ReplicaContext local;
  private final Map<Long, Open> byId = new LinkedHashMap<>();

  Exports(ReplicaContext local) {
    this.local = local;
  }

  /** A request that is repeated, and so has the same id, gets the same export. */
  CompletableFuture<Reply> open(
      NodeId reader, long id, ShardSet shards, Request.Export request, Reply.Moment now) {
    Open open = byId.get(id);
    if (open == null) {
      // The reader has left these, and the new one might wait for their heap.
      byId.values().stream()
          .filter(left -> left.reader.equals(reader) && left.taken().intersects(shards))
          .forEach(Open::close);
      open = new Open(reader, shards, request, now);
      byId.put(id, open);
      lapseIfIdle(id, open);
    }
    Reply.Moment moment = open.moment;
    return open.export.thenApply(export -> new Reply.Exported(id, export.contents(), moment));
  }

  CompletableFuture<Reply> read(Request.ReadPiece request) {
    Open open = byId.get(request.export());
    return open == null ? completedFuture(new Reply.Gap()) : open.read(request.number());
  }

  private void lapseIfIdle(long id, Open open) {
    if (open.used) {
      open.used = false;
      local.loop.schedule(IDLE_NANOS, () -> lapseIfIdle(id, open));
    } else {
      byId.remove(id);
      open.close();
    }
  }
}
