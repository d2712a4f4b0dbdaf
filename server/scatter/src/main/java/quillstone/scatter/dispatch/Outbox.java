package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.scatter.message.ShardRequest.Batch;
import quillstone.scatter.message.ShardRequest.Item;

/** What one tick has for one peer. A gather's shards in several copysets become one item. */
final class Outbox {
  /**
   * The content of a request.
   *
   * @param attempts in the order of the batches' items
   */
  record Load(ShardSet usualShards, List<Batch> batches, List<Attempt> attempts) {
    static final Load NONE = new Load(ShardSet.EMPTY, List.of(), List.of());
  }

  /**
   * A repeat's query is older than the new ones, and their answers will show if it is slow again.
   */
  private static final Comparator<Attempt> ORDER =
      (a, b) ->
          a.isRepeat() == b.isRepeat()
              ? Long.compare(a.gather.number(), b.gather.number())
              : Boolean.compare(b.isRepeat(), a.isRepeat());

  /** Each item has a copy of its task, and its node decodes each. So a longer one is not cut up. */
  private static final int LONG_TASK_BYTES = 64 << 10;

  /** A message ends with the item that brings its tasks to this size. The rest waits for a tick. */
  private static final int FULL_BYTES = 4 << 20;

  private final List<Attempt> attempts = new ArrayList<>();
  private int shardCount;

  int shardCount() {
    return shardCount;
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  /** Whether some repeat would be of no use any more by this time. It passes the peer's queue. */
  boolean hasRepeatDueBy(long nanos) {
    for (Attempt attempt : attempts) {
      if (attempt.isRepeat() && attempt.isWanted() && attempt.gather.remainingNanos(nanos) < 0) {
        return true;
      }
    }
    return false;
  }

  void add(Attempt attempt) {
    shardCount += attempt.asked.size();
    attempts.add(attempt);
  }

  /**
   * An item runs on one thread, so only those with few enough shards are joined.
   *
   * @param encoded whether the message will leave this process
   */
  Load take(long mostJoined, boolean encoded, long nowNanos) {
    attempts.removeIf(attempt -> attempt.gather.isOver());
    shardCount = 0;
    if (attempts.isEmpty()) {
      return Load.NONE;
    }
    List<Attempt> left = joined(mostJoined, encoded);
    attempts.clear();
    if (encoded) {
      keepExcess(left);
    }
    ShardSet usual = left.getLast().asked;
    var batches = new ArrayList<Batch>(1);
    var ordered = new ArrayList<Attempt>(left.size());
    while (!left.isEmpty()) {
      // A proof depends only on what the evidence says, so equal evidence can be sent once.
      Evidence evidence = left.getFirst().gather.evidence();
      var items = new ArrayList<Item>(left.size());
      var others = new ArrayList<Attempt>(0);
      ShardSet shards = ShardSet.EMPTY;
      for (Attempt attempt : left) {
        if (Objects.equals(attempt.gather.evidence(), evidence)) {
          ordered.add(attempt);
          items.add(item(attempt, usual, nowNanos));
          shards = shards.union(attempt.asked);
        } else {
          others.add(attempt);
        }
      }
      batches.add(new Batch(evidence.about(shards), items));
      left = others;
    }
    return new Load(usual, batches, ordered);
  }

  /** Moves what does not fit the message back into the outbox. */
  private void keepExcess(List<Attempt> taken) {
    long bytes = 0;
    int fitting = 0;
    while (fitting < taken.size() && bytes < FULL_BYTES) {
      bytes += taken.get(fitting++).gather.task().encodedBytes();
    }
    if (fitting < taken.size()) {
      List<Attempt> excess = taken.subList(fitting, taken.size());
      excess.forEach(this::add);
      excess.clear();
    }
  }

  private List<Attempt> joined(long mostShards, boolean encoded) {
    attempts.sort(ORDER);
    var joined = new ArrayList<Attempt>(attempts.size());
    Attempt last = null;
    for (Attempt attempt : attempts) {
      if (last != null
          && last.gather.equals(attempt.gather)
          && last.reason == attempt.reason
          && (last.asked.size() + attempt.asked.size() <= mostShards
              || (encoded && attempt.gather.task().encodedBytes() > LONG_TASK_BYTES))) {
        last.ask(last.asked.union(attempt.asked));
      } else {
        joined.add(attempt);
        last = attempt;
      }
    }
    return joined;
  }

  private static Item item(Attempt attempt, ShardSet usual, long nowNanos) {
    ShardSet shards = attempt.asked.equals(usual) ? null : attempt.asked;
    Item item = attempt.gather.item(shards, attempt.urgent, nowNanos);
    attempt.floor = item.floor();
    return item;
  }
}
