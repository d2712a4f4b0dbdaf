package quillstone.replication.storage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Frame;

/**
 * Bounds from above where and when each id last changed in the log. Ids share a slot by hash, and
 * writes to other groups soon reach every slot. So the latest change of the id's shard bounds it
 * too.
 */
final class LatestChanges {
  private record Moment(long offset, long nanos) {}

  private final long boot;
  private final long[] offsetBySlot;
  private final long[] nanosBySlot;
  private final Map<Integer, Moment> byShard = new HashMap<>();
  private final Moment start;
  private long allChangedNanos;

  LatestChanges(long boot, int slotCount, long nowNanos) {
    this.boot = boot;
    this.offsetBySlot = new long[slotCount];
    this.nanosBySlot = new long[slotCount];
    Arrays.fill(nanosBySlot, nowNanos);
    this.start = new Moment(0, nowNanos);
    this.allChangedNanos = nowNanos;
  }

  /** Call it before the index can show any of the frame. */
  void add(Frame frame, long nowNanos) {
    var now = new Moment(frame.position().offset(), nowNanos);
    for (Frame.Batch batch : frame.batches()) {
      for (Change change : batch.changes()) {
        int slot = slotOf(change.key());
        offsetBySlot[slot] = now.offset;
        nanosBySlot[slot] = nowNanos;
        byShard.put(change.key().shard(), now);
      }
    }
  }

  void noteChangeOfAll(long nowNanos) {
    allChangedNanos = nowNanos;
  }

  /** Always a position of this boot. */
  LogPosition of(Key key) {
    return new LogPosition(boot, Math.min(offsetBySlot[slotOf(key)], ofShard(key).offset));
  }

  long nanosSince(Key key, long nowNanos) {
    return Math.min(
        nowNanos - allChangedNanos,
        Math.max(nowNanos - nanosBySlot[slotOf(key)], nowNanos - ofShard(key).nanos));
  }

  private Moment ofShard(Key key) {
    return byShard.getOrDefault(key.shard(), start);
  }

  private int slotOf(Key key) {
    return Math.floorMod(key.id().hashCode(), offsetBySlot.length);
  }
}
