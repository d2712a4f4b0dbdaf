package quillstone.replication.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Cursors;
import quillstone.replication.log.LogReader.Opened;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/**
 * The copies on a disk that was put back after its node had run on another.
 *
 * <p>Readers take a version as decided if none of the three replicas has a rival of it. Such a disk
 * was not among the three, and may have one. So peers are shown an empty copy, and it is discarded
 * once a recovery has shown that they have every acknowledged write. An override takes it as it is.
 */
final class SupersededCopies {
  /** No log can be followed from the start, so a peer will compare the shards once they count. */
  private static final Reply.Moment NOTHING_YET =
      new Reply.Moment(LogPosition.START, Cursors.NONE, /* serving= */ false, ShardSet.EMPTY);

  private final ReplicaContext local;
  private ShardSet discarded = ShardSet.EMPTY;
  private Runnable onDiscard = () -> {};

  SupersededCopies(ReplicaContext local) {
    this.local = local;
  }

  /** Call it before the log is written to. One that was cut short only seems to be that old. */
  void recall(Opened log, ShardOutcome.Booted booted) {
    LogPosition reported = booted.reported();
    boolean replaced =
        reported != null
            && log.end().boot() < reported.boot()
            && !log.end().equals(LogPosition.START)
            && !log.damaged()
            && log.pieces() == null;
    local.holdings.setSuperseded(
        replaced
            ? local.store.shards().union(local.store.incomplete())
            : log.knowledge().supersededShards());
  }

  void watch(Runnable listener) {
    onDiscard = listener;
  }

  ShardSet shards() {
    ShardSet noted = local.holdings.knowledge().supersededShards();
    return noted.isEmpty() ? noted : noted.minus(local.overridden());
  }

  /** Has the copies dropped, unless an override leaves them out first. */
  void discard(ShardSet shards) {
    discarded = discarded.union(shards);
    local.loop.execute(onDiscard);
  }

  boolean isDiscardingAnyOf(ShardSet shards) {
    return discarded.intersect(shards()).intersects(shards);
  }

  /** Those that may be dropped now. An accepted loss leaves a copy out only once it is declared. */
  ShardSet discarded() {
    return local.earlierOverrides.isOnRecord() ? discarded.intersect(shards()) : ShardSet.EMPTY;
  }

  /** Completes once no start can replay their changes into the copies that take their place. */
  CompletableFuture<Void> clearLogOf(ShardSet dropped) {
    if (!shards().intersects(dropped)) {
      return CompletableFuture.completedFuture(null);
    }
    var trimmed = new CompletableFuture<Void>();
    local.trimmer.trimNow(() -> trimmed.complete(null));
    return trimmed;
  }

  /** The copies have been dropped, or an override has taken them. */
  void forget(ShardSet shards) {
    discarded = discarded.minus(shards);
    local.holdings.setSuperseded(local.holdings.knowledge().supersededShards().minus(shards));
  }

  /** What an empty copy would answer, or null if the request is to be served as usual. */
  @Nullable Reply answerInPlace(Request request, ShardSet asked) {
    if (!(request instanceof Request.FromPeer) || !shards().intersects(asked)) {
      return null;
    }
    return switch (request) {
      case Request.Hello _ -> new Reply.Done();
      case Request.Scan _ -> new Reply.Scanned(List.of(), asked, NOTHING_YET);
      case Request.Follow _ -> new Reply.Followed(List.of(), LogPosition.START, NOTHING_YET);
      default -> new Reply.Declined(Reply.Obstacle.NOT_READY, local.placement.groups().revision());
    };
  }
}
