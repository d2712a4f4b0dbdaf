package quillstone.scatter.serve;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Finding;
import quillstone.model.search.SearchWeight;
import quillstone.model.search.Task;
import quillstone.model.wire.MalformedException;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.ShardRequest.Item;

/**
 * Makes one call's jobs, within the node's room for long queries. Each coordinator bounds its own,
 * but any number of them may ask this node. Owned by the server's loop.
 */
final class CallIntake {
  private static final EncodedTask UNREAD = new EncodedTask(new Task.Measure(List.of()));

  /** The encoded bytes, and the texts that are made of them. */
  private static final long COPIES = 2;

  private final Allowance room;
  private final List<ShardJob> refused = new ArrayList<>();
  private long heldBytes;

  CallIntake(Allowance room) {
    this.room = room;
  }

  /** Adds a job for each item, and returns those that are to be run. */
  List<ShardJob> admit(List<Item> items, ShardSet usualShards, ReplyBatcher batcher) {
    var admitted = new ArrayList<ShardJob>(items.size());
    for (Item item : items) {
      if (take(item.task())) {
        admitted.add(batcher.add(item, usualShards));
      } else {
        var unread = new Item(UNREAD, item.shards(), null, item.remainingMicros(), item.urgent());
        refused.add(batcher.add(unread, usualShards));
      }
    }
    return admitted;
  }

  /** Call it once all jobs are added. */
  void declineTheRest() {
    refused.forEach(job -> job.decline(job.shards()));
  }

  void release() {
    room.release(heldBytes);
    heldBytes = 0;
  }

  private boolean take(EncodedTask encoded) {
    if (encoded.longBytes() == 0) {
      return true;
    }
    // It is decoded only if there is room, and weighed then.
    if (!room.tryTake(0, 0)) {
      return false;
    }
    try {
      long bytes = COPIES * encoded.longBytes() + objectBytes(encoded.task());
      boolean taken = room.tryTake(bytes, 0);
      heldBytes += taken ? bytes : 0;
      return taken;
    } catch (MalformedException _) {
      return false;
    }
  }

  private static long objectBytes(Task task) {
    return switch (task) {
      case Task.Rank rank -> SearchWeight.of(rank.search());
      case Task.Read read -> SearchWeight.of(read.query());
      case Task.Measure measure -> SearchWeight.of(measure.terms());
      case Task.Expand expand ->
          Finding.ITEM_BYTES * expand.size()
              + (expand.among() == null ? 0 : SearchWeight.of(expand.among()));
      case Task.Tally _ -> 0;
    };
  }
}
