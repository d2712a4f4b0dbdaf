package quillstone.scatter.dispatch;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.scatter.message.ShardReply;

/**
 * The latest request for which a leaf has finished a search. A leaf that has had no work to show
 * that with gets a <i>trial</i>: a probe that asks for a search for nothing.
 */
final class Trials {
  private long servedId = -1;
  private @Nullable ShardSet wanted;

  // The latest trial.
  private long lastId = -1;
  private long lastNanos;

  /** Whether it has finished a search that was asked for after this request, to whichever peer. */
  boolean hasServedSince(long id) {
    return servedId > id;
  }

  /** Asks for a trial of these shards, unless one that is later than the request is still young. */
  void want(ShardSet shards, long sinceId, long nowNanos) {
    if (lastId < sinceId || nowNanos - lastNanos >= WaitEstimate.PATIENCE_NANOS) {
      wanted = shards;
    }
  }

  boolean isWanted() {
    return wanted != null;
  }

  /** The trial that this request is to carry, if any. */
  @Nullable ShardSet take(long id, long nowNanos) {
    ShardSet shards = wanted;
    if (shards != null) {
      wanted = null;
      lastId = id;
      lastNanos = nowNanos;
    }
    return shards;
  }

  void served(long id) {
    servedId = Math.max(servedId, id);
  }

  /** Returns whether the reply ends a trial: nothing else has neither results nor activity. */
  boolean heard(ShardReply reply) {
    boolean passed =
        reply.results().isEmpty() && reply.activity() == null && reply.call() <= lastId;
    if (passed) {
      served(reply.call());
    }
    return passed;
  }
}
