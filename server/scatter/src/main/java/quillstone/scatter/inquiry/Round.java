package quillstone.scatter.inquiry;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.dispatch.QueryEvidence;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.Holdup;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.PartMerger;

/**
 * One gather at the coordinator: it joins the parts, and checks the floors that they had, and the
 * lists that were cut short.
 */
final class Round implements Gather.Listener {
  static final int WHOLE_LISTS = Integer.MAX_VALUE;

  private final Task task;
  private final Allowance memory;
  private final Gather gather;
  private final PartMerger all;
  private final Consumer<Round> onEnd;
  private final int listLength;
  private final int pilotedShards;

  /** The shards of each part that filled its short list, and so may have had further hits. */
  private final List<ShardSet> cutShort = new ArrayList<>(0);

  private Runnable onPart = () -> {};
  private Runnable onStall = () -> {};
  private Once<Round> late = new Once<>(_ -> {});
  private @Nullable Holdup lateHoldup;
  private long heldBytes;

  /**
   * The result before the floor last rose past the bar, or before an earlier rise if that was
   * spoilt.
   */
  private Part earlier;

  Round(
      Task task,
      ShardSet shards,
      QueryEvidence evidence,
      long cutoffNanos,
      boolean urgent,
      Allowance memory,
      Consumer<Round> onEnd) {
    this(task, WHOLE_LISTS, null, shards, evidence, cutoffNanos, urgent, memory, onEnd);
  }

  /**
   * No peer is asked for more than {@code listLength} hits of a ranking.
   *
   * @param piloted what a pilot has found in some of the shards, which are not asked again
   */
  Round(
      Task task,
      int listLength,
      @Nullable Part piloted,
      ShardSet shards,
      QueryEvidence evidence,
      long cutoffNanos,
      boolean urgent,
      Allowance memory,
      Consumer<Round> onEnd) {
    this.task = task;
    this.memory = memory;
    this.onEnd = onEnd;
    Task sent = task;
    if (task instanceof Task.Rank(Search search, Statistics statistics, ScoreFloor floor)
        && listLength < search.limit()) {
      sent = new Task.Rank(search.paged(search.after(), listLength), statistics, floor);
      this.listLength = listLength;
    } else {
      this.listLength = WHOLE_LISTS;
    }
    all = new PartMerger(task, shards);
    earlier = all.merged();
    if (piloted != null) {
      add(piloted);
    }
    ShardSet asked = shards.minus(all.shards());
    pilotedShards = all.shardCount();
    gather = new Gather(new EncodedTask(sent), asked, evidence, cutoffNanos, urgent, this);
  }

  Gather gather() {
    return gather;
  }

  Task task() {
    return task;
  }

  void onPart(Runnable action) {
    onPart = action;
  }

  void onStall(Runnable action) {
    onStall = action;
  }

  /**
   * Runs the action when the round stalls, or is still running after this long. If no shard has
   * answered by then, it runs once more after half as long again.
   */
  void onLate(Loop loop, long afterNanos, Consumer<Round> action) {
    late =
        new Once<>(
            round -> {
              lateHoldup = gather.holdup();
              if (all.shardCount() == pilotedShards) {
                late = new Once<>(action);
                late.orAfter(loop, afterNanos / 2, this);
              }
              action.accept(round);
            });
    late.orAfter(loop, afterNanos, this);
  }

  /** What held it up when it was found {@linkplain #onLate late}, or null if it never was. */
  @Nullable Holdup lateHoldup() {
    return lateHoldup;
  }

  /** Stops it, and tells nobody. */
  void cancel() {
    if (!gather.isOver()) {
      gather.cancel();
      release();
    }
  }

  /** The shards that have answered. */
  ShardSet answered() {
    return all.shards();
  }

  /** The widest result that no floor, and no short list, has spoilt. */
  Part exact() {
    Part merged = all.merged();
    return merged.isExact(task) && !mayLackHits(merged.hits()) ? merged : earlier;
  }

  /**
   * Invariant: what a short list left out ranks below its last hit. So none of that is wanted
   * unless the whole list is among the best.
   */
  private boolean mayLackHits(List<Hit> best) {
    for (ShardSet shards : cutShort) {
      int won = 0;
      for (Hit hit : best) {
        won += shards.contains(hit.shard()) ? 1 : 0;
      }
      if (won >= listLength) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether shards answered that {@link #exact} lacks, because of their floor or their short list.
   */
  boolean floorWasTooHigh() {
    return exact().shards().size() < all.shardCount();
  }

  @Override
  public void found(Part part) {
    add(part);
    onPart.run();
  }

  private void add(Part part) {
    long bytes = part.heapBytes();
    if (bytes > Finding.SMALL_BYTES) {
      if (!memory.tryTake(bytes, heldBytes)) {
        return; // Its shards stay out of the result, which is then partial.
      }
      heldBytes += bytes;
    }
    // Further hits only raise the bar, so a result is spoilt only by a higher floor, or by a short
    // list, after which the query is ranked again. A hedge's floor is a bar that was reached
    // already.
    if (part.floor().isAbove(all.floor()) && part.floor().isAbove(all.knownBar())) {
      earlier = exact();
    }
    if (part.hits().size() >= listLength) {
      cutShort.add(part.shards());
    }
    all.add(part);
  }

  /** Invariant: it rests only on parts that are counted, and those are never taken back. */
  @Override
  public ScoreFloor floor() {
    return all.bar();
  }

  @Override
  public void stalled() {
    onStall.run();
    late.accept(this);
  }

  @Override
  public void ended() {
    release();
    onEnd.accept(this);
  }

  private void release() {
    late.cancel();
    memory.release(heldBytes);
  }
}
