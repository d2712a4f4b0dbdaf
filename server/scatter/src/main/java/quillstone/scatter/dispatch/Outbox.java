package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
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

  private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
  private IdentityHashMap<Gather, Attempt> latest = new IdentityHashMap<>();
  private int shardCount;

  int shardCount() {
    return shardCount;
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  /** An item runs on one thread, so only those with few enough shards are joined. */
  void add(Gather gather, Peer peer, ShardSet shards, Reason reason, int mostJoined) {
    shardCount += shards.size();
    Attempt attempt = latest.get(gather);
    if (attempt != null && attempt.asked.size() + shards.size() <= mostJoined) {
      attempt.widen(shards);
      return;
    }
    attempt = new Attempt(gather, peer, shards, reason != Reason.FIRST);
    latest.put(gather, attempt);
    if (reason == Reason.FIRST) {
      attempts.addLast(attempt);
    } else {
      // Its query is older than the new ones, and their answers will show if it is slow again.
      attempts.addFirst(attempt);
    }
  }

  Load take(long nowNanos) {
    if (attempts.isEmpty()) {
      return Load.NONE;
    }
    ShardSet usual = attempts.getLast().asked;
    var left = new ArrayList<>(attempts);
    attempts.clear();
    latest = new IdentityHashMap<>(left.size());
    shardCount = 0;
    var batches = new ArrayList<Batch>(1);
    var ordered = new ArrayList<Attempt>(left.size());
    while (!left.isEmpty()) {
      // A proof depends only on what the evidence says, so equal evidence can be sent once.
      Evidence evidence = left.getFirst().gather.evidence();
      int first = ordered.size();
      left.removeIf(each -> each.gather.evidence().equals(evidence) && ordered.add(each));
      List<Attempt> batch = ordered.subList(first, ordered.size());
      var items = new ArrayList<Item>(batch.size());
      batch.forEach(attempt -> items.add(item(attempt, usual, nowNanos)));
      batches.add(new Batch(evidence.about(ShardSet.unionOf(batch, each -> each.asked)), items));
    }
    return new Load(usual, batches, ordered);
  }

  private static Item item(Attempt attempt, ShardSet usual, long nowNanos) {
    attempt.floor = attempt.gather.raisedFloor();
    return new Item(
        attempt.gather.task(),
        attempt.asked.equals(usual) ? null : attempt.asked,
        attempt.floor,
        NANOSECONDS.toMicros(attempt.gather.remainingNanos(nowNanos)),
        attempt.isUrgent());
  }
}
