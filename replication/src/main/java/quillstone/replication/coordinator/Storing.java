package quillstone.replication.coordinator;

import static java.util.stream.Collectors.partitioningBy;
import static quillstone.control.shards.Group.MAJORITY;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Loop;
import quillstone.replication.coordinator.Batcher.Batch;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/**
 * Settles a batch of changes in one view: all three replicas store them, or two do and the third is
 * marked. Only then may anyone be told, because from then on no replica can prove itself fresh
 * without them.
 */
final class Storing implements Exchanges.Listener {
  /** Later than this share of its time, refusing a write is kinder than risking an unknown. */
  private static final double SEND_BY = 0.75;

  /**
   * A change to settle.
   *
   * @param own whether it is the operation's own write, and not a version that it read
   */
  record Item(Operation operation, Change change, boolean own, Runnable onSettled) {}

  private final Quorums quorums;
  private final Batch<Item> batch;
  private final long startNanos;
  private final TreeMap<NodeId, LogPosition> stored = new TreeMap<>();

  private Loop.@Nullable Timer graceTimer;
  private boolean ended;

  Storing(Quorums quorums, Batch<Item> batch) {
    this.quorums = quorums;
    this.batch = batch;
    this.startNanos = quorums.loop.nanos();
  }

  void start() {
    for (Item item : batch.items()) {
      Operation operation = item.operation;
      if (item.own && !operation.isExposed() && operation.deadline().hasSpent(SEND_BY)) {
        operation.blockedBy(Reason.OVERLOADED);
        operation.giveUp();
      }
    }
    var _ = quorums.exchanges.open(batch.group().members(), batch.scope(), this::request, this);
  }

  private @Nullable Request request() {
    var changes = new ArrayList<Change>(batch.items().size());
    for (Item item : batch.items()) {
      // Nothing is sent for an operation that has been answered: a refusal must stay true.
      if (!item.operation.isDone()) {
        changes.add(item.change);
        if (item.own) {
          item.operation.expose();
        }
      }
    }
    return ended || changes.isEmpty() ? null : new Request.Store(changes);
  }

  @Override
  public void onReply(NodeId from, Reply reply) {
    quorums.grace.keptUp(from);
    stored.put(from, ((Reply.Stored) reply).position());
    if (stored.size() == REPLICAS) {
      settled();
    } else if (stored.size() == MAJORITY) {
      Seat third =
          batch.group().seats().stream()
              .filter(seat -> !stored.containsKey(seat.node()))
              .findFirst()
              .orElseThrow();
      graceTimer = quorums.grace.after(third, startNanos, () -> mark(third.node()));
    }
  }

  /**
   * Deletes and takedowns may use room that puts may not, so they go on in a batch of their own.
   */
  @Override
  public void onDeclined(NodeId from, Reply.Obstacle obstacle) {
    if (obstacle != Reply.Obstacle.DISK_FULL) {
      return;
    }
    Collection<List<Item>> parts =
        batch.items().stream()
            .collect(partitioningBy(item -> item.change.action() == Action.PUT))
            .values();
    if (parts.stream().noneMatch(List::isEmpty) && end()) {
      parts.forEach(
          part -> new Storing(quorums, new Batch<>(batch.group(), batch.scope(), part)).start());
    }
  }

  /** Replies of the old view count for nothing: one may be from a disk that was since wiped. */
  @Override
  public void onViewEnded() {
    if (end()) {
      batch.items().forEach(quorums::store);
    }
  }

  private void mark(NodeId missing) {
    var first = stored.firstEntry();
    var second = stored.lastEntry();
    var mark =
        new Mark(
            batch.scope().shards(),
            missing,
            first.getKey(),
            first.getValue(),
            second.getKey(),
            second.getValue());
    quorums.marker.commit(
        new MarkInView(batch.scope().view(), mark),
        () -> !ended && !batch.items().stream().allMatch(item -> item.operation.isDone()),
        this::settled);
  }

  private void settled() {
    if (end()) {
      batch.items().forEach(item -> item.onSettled.run());
    }
  }

  /** True the first time. The exchange stays open a little, to hear that the third is alive. */
  private boolean end() {
    if (graceTimer != null) {
      graceTimer.cancel();
    }
    boolean first = !ended;
    ended = true;
    return first;
  }
}
