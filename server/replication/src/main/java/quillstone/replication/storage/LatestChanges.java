package quillstone.replication.storage;

import java.util.HashMap;
import java.util.Map;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Frame;

/**
 * Bounds from above where each id last changed in the log. Ids share a slot by hash, and writes to
 * other groups soon reach every slot. So the latest change of the id's shard bounds it too.
 */
final class LatestChanges {
  private final long boot;
  private final long[] offsetBySlot;
  private final Map<Integer, Long> offsetByShard = new HashMap<>();

  LatestChanges(long boot, int slotCount) {
    this.boot = boot;
    this.offsetBySlot = new long[slotCount];
  }

  /** Call it before the index can show any of the frame. */
  void add(Frame frame) {
    Long offset = frame.position().offset();
    for (Frame.Batch batch : frame.batches()) {
      for (Change change : batch.changes()) {
        offsetBySlot[slotOf(change.key())] = offset;
        offsetByShard.put(change.key().shard(), offset);
      }
    }
  }

  /** Always a position of this boot. */
  LogPosition of(Key key) {
    return new LogPosition(
        boot, Math.min(offsetBySlot[slotOf(key)], offsetByShard.getOrDefault(key.shard(), 0L)));
  }

  private int slotOf(Key key) {
    return Math.floorMod(key.id().hashCode(), offsetBySlot.length);
  }
}
