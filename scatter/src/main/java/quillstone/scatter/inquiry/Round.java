package quillstone.scatter.inquiry;

import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Allowance;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.message.Part;

/** Joins the parts of one gather, and checks the guesses that it was sent with. */
final class Round implements Gather.Listener {
  private final Task task;
  private final Allowance memory;
  private final Runnable onStall;
  private final Consumer<Round> onEnd;
  private boolean repeatable;
  private long heldBytes;
  private Part all;
  private Part exact;
  private String laggards = "";

  Round(Task task, Allowance memory, Runnable onStall, Consumer<Round> onEnd) {
    this.memory = memory;
    this.task = task;
    this.onStall = onStall;
    this.onEnd = onEnd;
    all = Part.none(task);
    exact = all;
  }

  /** Notes that a wrong guess will be followed by another round, which needs time of its own. */
  void allowRepeat() {
    repeatable = true;
  }

  /** The widest result that no guess has spoilt. */
  Part exact() {
    return exact;
  }

  /** Whether shards answered that {@link #exact} lacks, because they were asked for too little. */
  boolean guessedWrong() {
    return !exact.shards().equals(all.shards());
  }

  String laggards() {
    return laggards;
  }

  @Override
  public void found(Part part) {
    long bytes = part.finding().heapBytes();
    if (bytes > Finding.SMALL_BYTES) {
      if (!memory.tryTake(bytes, heldBytes)) {
        return; // Its shards stay out of the result, which is then partial.
      }
      heldBytes += bytes;
    }
    all = all.plus(part, task).withinTextLimit();
    // Whatever a short list or a floor left out ranks below every hit that is here.
    boolean mayLackHits =
        task instanceof Task.Rank rank
            && (floor() < Math.max(rank.floor().score(), all.floor())
                || (all.cut() && all.hits().size() < rank.search().limit()));
    if (!mayLackHits || all.finding() instanceof Finding.Rejected) {
      exact = all;
    }
  }

  /** Invariant: it rests only on parts that are counted, and those are never taken back. */
  @Override
  public float floor() {
    return all.bar(task);
  }

  @Override
  public void stalled() {
    onStall.run();
  }

  @Override
  public boolean waitsOn() {
    return !(repeatable && guessedWrong());
  }

  @Override
  public void ended(ShardSet missing, String laggards) {
    this.laggards = laggards;
    memory.release(heldBytes);
    onEnd.accept(this);
  }
}
