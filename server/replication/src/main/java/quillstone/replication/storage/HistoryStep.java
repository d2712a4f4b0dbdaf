package quillstone.replication.storage;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Frame;
import quillstone.replication.message.PackedHeads;

/** What {@link History} keeps of one frame of the log. */
record HistoryStep(LogPosition position, ShardSet rebuilt, List<Part> parts) {
  /** About what a step or a part takes in memory, apart from its heads. */
  private static final int OVERHEAD_BYTES = 256;

  /** And in a file. */
  private static final int STORED_OVERHEAD_BYTES = 8;

  /** The heads of one batch. */
  record Part(ShardSet shards, PackedHeads heads) {}

  static HistoryStep of(Frame frame) {
    return new HistoryStep(
        frame.position(),
        frame.rebuilt(),
        frame.batches().stream()
            .map(batch -> new Part(batch.shards(), PackedHeads.of(batch.changes())))
            .toList());
  }

  /** The first page of the steps that follow a position. */
  static History.Page page(
      LogPosition after, Iterable<HistoryStep> steps, ShardSet shards, int pageSize) {
    var heads = new ArrayList<PackedHeads>();
    LogPosition reached = after;
    int work = 0;
    for (HistoryStep step : steps) {
      if (work >= pageSize) {
        break;
      }
      for (Part part : step.parts) {
        if (part.shards.intersects(shards)) {
          heads.add(part.heads);
          work += part.heads.count();
        } else {
          work++;
        }
      }
      reached = step.position;
    }
    return new History.Page(heads, reached);
  }

  long heapBytes() {
    return bytes(OVERHEAD_BYTES);
  }

  long storedBytes() {
    return bytes(STORED_OVERHEAD_BYTES);
  }

  private long bytes(int overhead) {
    return overhead + parts.stream().mapToLong(part -> overhead + part.heads.bytes().length).sum();
  }
}
