package quillstone.scatter.inquiry;

import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.dispatch.QueryEvidence;
import quillstone.scatter.message.EncodedTask;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.PartMerger;

/** One gather at the coordinator: it joins the parts, and checks the floors that they had. */
final class Round implements Gather.Listener {
  private final Task task;
  private final Allowance memory;
  private final Gather gather;
  private final PartMerger all;
  private final Consumer<Round> onEnd;
  private Runnable onPart = () -> {};
  private Runnable onStall = () -> {};
  private Once<Round> late = new Once<>(_ -> {});
  private long heldBytes;

  /** The result before the floor last rose, or before an earlier rise if that was spoilt. */
  private Part earlier;

  Round(
      Task task,
      ShardSet shards,
      QueryEvidence evidence,
      long cutoffNanos,
      boolean urgent,
      Allowance memory,
      Consumer<Round> onEnd) {
    this.task = task;
    this.memory = memory;
    this.onEnd = onEnd;
    gather = new Gather(new EncodedTask(task), shards, evidence, cutoffNanos, urgent, this);
    all = new PartMerger(task, shards);
    earlier = all.merged();
  }

  Gather gather() {
    return gather;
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
              if (answered().isEmpty()) {
                late = new Once<>(action);
                late.orAfter(loop, afterNanos / 2, this);
              }
              action.accept(round);
            });
    late.orAfter(loop, afterNanos, this);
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

  /** The widest result that no floor has spoilt. */
  Part exact() {
    Part merged = all.merged();
    return merged.isExact(task) ? merged : earlier;
  }

  /** Whether shards answered that {@link #exact} lacks, because their floor was too high. */
  boolean floorWasTooHigh() {
    return exact().shards().size() < all.shardCount();
  }

  @Override
  public void found(Part part) {
    long bytes = part.heapBytes();
    if (bytes > Finding.SMALL_BYTES) {
      if (!memory.tryTake(bytes, heldBytes)) {
        return; // Its shards stay out of the result, which is then partial.
      }
      heldBytes += bytes;
    }
    // Further hits only raise the bar, so nothing but a higher floor can spoil a result.
    if (part.floor().isAbove(all.floor())) {
      earlier = exact();
    }
    all.add(part);
    onPart.run();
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
