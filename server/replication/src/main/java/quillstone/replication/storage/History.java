package quillstone.replication.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.replication.log.Frame;
import quillstone.replication.message.PackedHeads;

/**
 * The ids and versions in the latest part of the log, for peers to follow. They stay in memory, up
 * to a limit, so the files and the text in them can go as soon as the index has a checkpoint.
 */
public final class History {
  /** About what a step or a part takes in memory, apart from its heads. */
  private static final int OVERHEAD_BYTES = 256;

  /** The heads up to a position. */
  public record Page(List<PackedHeads> heads, LogPosition reached) {}

  private record Part(ShardSet shards, PackedHeads heads) {}

  private record Step(List<Part> parts) {
    long bytes() {
      return OVERHEAD_BYTES
          + parts.stream().mapToLong(part -> OVERHEAD_BYTES + part.heads.bytes().length).sum();
    }
  }

  private final long limitBytes;
  private final TreeMap<LogPosition, Step> steps = new TreeMap<>();
  private final TreeMap<LogPosition, ShardSet> rebuilds = new TreeMap<>();
  private long bytes;

  public History(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds the log's next frame, once its changes are searchable. */
  public void add(Frame frame) {
    // Any disk's log once began at the start, so that position says nothing of what came before.
    if (steps.isEmpty() && !frame.previous().equals(LogPosition.START)) {
      put(frame.previous(), new Step(List.of()));
    }
    if (!frame.position().equals(frame.previous())) {
      List<Part> parts =
          frame.batches().stream()
              .map(batch -> new Part(batch.shards(), PackedHeads.of(batch.changes())))
              .toList();
      put(frame.position(), new Step(parts));
    }
    if (!frame.rebuilt().isEmpty()) {
      rebuilds.put(frame.position(), frame.rebuilt());
    }
    while (bytes > limitBytes && steps.size() > 1) {
      bytes -= steps.pollFirstEntry().getValue().bytes();
      rebuilds.remove(steps.firstKey());
    }
  }

  /**
   * What has happened to the shards since the position, or null if the log cannot say. That is so
   * for a position that was trimmed, one from a life that this disk does not remember, and one from
   * before a shard was rebuilt.
   */
  public @Nullable Page after(LogPosition position, ShardSet shards, int pageSize) {
    if (!steps.containsKey(position)
        || rebuilds.tailMap(position, false).values().stream().anyMatch(shards::intersects)) {
      return null;
    }
    var heads = new ArrayList<PackedHeads>();
    LogPosition reached = position;
    int work = 0;
    for (Map.Entry<LogPosition, Step> entry : steps.tailMap(position, false).entrySet()) {
      if (work >= pageSize) {
        break;
      }

      for (Part part : entry.getValue().parts) {
        if (part.shards.intersects(shards)) {
          heads.add(part.heads);
          work += part.heads.count();
        } else {
          work++;
        }
      }
      reached = entry.getKey();
    }
    return new Page(heads, reached);
  }

  private void put(LogPosition position, Step step) {
    steps.put(position, step);
    bytes += step.bytes();
  }
}
