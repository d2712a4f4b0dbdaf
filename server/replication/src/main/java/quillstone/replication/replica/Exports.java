package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quillstone.model.store.ShardExport;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/** The shards' files that peers are copying. Each export lapses once it is no longer read. */
final class Exports {
  private static final long IDLE_NANOS = SECONDS.toNanos(15);
  private static final Reply.FileBytes NOTHING = new Reply.FileBytes(new byte[0]);

  private static final class Open {
    final Reply.Moment moment;
    final CompletableFuture<ShardExport> export;
    boolean used = true;

    Open(Reply.Moment moment, CompletableFuture<ShardExport> export) {
      this.moment = moment;
      this.export = export;
    }
  }

  private final ReplicaContext local;
  private final Map<Long, Open> byId = new HashMap<>();

  Exports(ReplicaContext local) {
    this.local = local;
  }

  /** A request that is repeated, and so has the same id, gets the same export. */
  CompletableFuture<Reply> open(long id, int shard, Reply.Moment now) {
    Open open = byId.get(id);
    if (open == null) {
      open = new Open(now, local.store.export(shard));
      byId.put(id, open);
      lapseIfIdle(id, open);
    }
    Reply.Moment moment = open.moment;
    return open.export.thenApply(export -> new Reply.Exported(id, export.files(), moment));
  }

  CompletableFuture<Reply.FileBytes> read(Request.ReadFile request) {
    Open open = byId.get(request.export());
    if (open == null) {
      return CompletableFuture.completedFuture(NOTHING);
    }
    open.used = true;
    return open.export
        .thenCompose(e -> e.read(request.name(), request.offset(), local.settings.batchBytes()))
        .handle((bytes, failure) -> failure == null ? new Reply.FileBytes(bytes) : NOTHING);
  }

  private void lapseIfIdle(long id, Open open) {
    if (open.used) {
      open.used = false;
      local.loop.schedule(IDLE_NANOS, () -> lapseIfIdle(id, open));
    } else {
      byId.remove(id);
      local.loop.when(open.export, ShardExport::close, _ -> {});
    }
  }
}
