package quillstone.replication.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.log.Frame;
import quillstone.replication.message.PackedHeads;

/**
 * The ids and versions that the log has had, for peers to follow. The latest are in memory and all
 * are in {@link HistoryFiles}, each up to a limit. So the log's own files, and the text in them,
 * can go as soon as the index has a checkpoint.
 */
public final class History {
  /** About one page. */
  private static final int CHAPTER_BYTES = 128 << 10;

  /** The heads up to a position. */
  public record Page(List<PackedHeads> heads, LogPosition reached) {}

  private final long limitBytes;
  private final HistoryFiles files;
  private final TreeMap<LogPosition, HistoryStep> steps = new TreeMap<>();
  private final TreeMap<LogPosition, ShardSet> rebuilds = new TreeMap<>();
  private long bytes;

  // The last of the steps, which the files have not been given yet.
  private LogPosition filedUpTo = LogPosition.START;
  private final List<HistoryStep> unfiled = new ArrayList<>();
  private long unfiledBytes;

  public History(Loop loop, Disk disk, ReplicationSettings settings) {
    limitBytes = settings.historyBytes();
    files = new HistoryFiles(loop, disk, settings.historyFileBytes());
  }

  /** Adds the log's next frame, once its changes are searchable. */
  public void add(Frame frame) {
    // Any disk's log once began at the start, so that position says nothing of what came before.
    if (steps.isEmpty() && !frame.previous().equals(LogPosition.START)) {
      put(new HistoryStep(frame.previous(), ShardSet.EMPTY, List.of()));
    }
    if (!frame.position().equals(frame.previous())) {
      put(HistoryStep.of(frame));
    }
    if (!frame.rebuilt().isEmpty()) {
      rebuilds.put(frame.position(), frame.rebuilt());
    }
    while (bytes > limitBytes && steps.size() > 1) {
      bytes -= steps.pollFirstEntry().getValue().heapBytes();
      rebuilds.remove(steps.firstKey());
    }
    if (unfiledBytes >= CHAPTER_BYTES
        || (!steps.isEmpty() && filedUpTo.isBefore(steps.firstKey()))) {
      file();
    }
  }

  /**
   * Gives what has happened to the shards since the position, or null if the log cannot say. That
   * is so for a position that is too old, one from a life that this disk does not remember, and one
   * from before a shard was rebuilt.
   */
  public void after(
      LogPosition position, ShardSet shards, int pageSize, Consumer<@Nullable Page> then) {
    if (explains(position, shards)) {
      then.accept(
          HistoryStep.page(position, steps.tailMap(position, false).values(), shards, pageSize));
    } else {
      files.stepsAfter(
          position,
          shards,
          end -> explains(end, shards),
          found ->
              then.accept(
                  found.isEmpty() ? null : HistoryStep.page(position, found, shards, pageSize)));
    }
  }

  /**
   * Runs the task once the files have been given every step, so that a start can do without the
   * log's copy, and name no id of any shard but these.
   */
  void settle(ShardSet inUse, Runnable then) {
    file();
    files.keepOnly(inUse, then);
  }

  private boolean explains(LogPosition position, ShardSet shards) {
    return steps.containsKey(position)
        && rebuilds.tailMap(position, false).values().stream().noneMatch(shards::intersects);
  }

  private void file() {
    if (!unfiled.isEmpty()) {
      files.append(filedUpTo, unfiled);
      filedUpTo = unfiled.getLast().position();
      unfiled.clear();
      unfiledBytes = 0;
    }
  }

  private void put(HistoryStep step) {
    if (steps.isEmpty()) {
      filedUpTo = step.position();
    } else {
      if (step.position().boot() != steps.lastKey().boot()) {
        file();
      }
      unfiled.add(step);
      unfiledBytes += step.storedBytes();
    }
    steps.put(step.position(), step);
    bytes += step.heapBytes();
  }
}
