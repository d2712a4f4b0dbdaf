package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;
import quillstone.scatter.message.Parcel;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.Reply;
import quillstone.scatter.message.Request;

/**
 * An errand at the node that runs it. Each of its shards must be answered or declined once. Owned
 * by the responder's loop, but any thread may read what was asked and whether it is cancelled.
 */
public final class Order {
  private static final Parcel NOTHING = new Parcel(new Task.Measure(List.of()));

  private volatile Request.Errand errand;
  private volatile Task task;
  private final long cutoffNanos;
  private final Shipment shipment;
  private ShardSet open;
  private @Nullable Part unsent;
  private ShardSet unsentDeclines = ShardSet.EMPTY;
  private Runnable onCancel = () -> {};
  private volatile boolean cancelled;

  Order(Request.Errand errand, long nowNanos, Shipment shipment) {
    this.errand = errand;
    this.task =
        errand.parcel().task() instanceof Task.Rank rank
            ? rank.narrowedTo(wantsShortList() ? shortList() : rank.search().limit(), floor())
            : errand.parcel().task();
    this.cutoffNanos = nowNanos + MICROSECONDS.toNanos(errand.remainingMicros());
    this.shipment = shipment;
    this.open = errand.shards();
  }

  /** The task as its coordinator made it. */
  public Parcel parcel() {
    return errand.parcel();
  }

  /** The task with the short list as its limit, if one is wanted, and with the floor. */
  public Task task() {
    return task;
  }

  public ShardSet shards() {
    return errand.shards();
  }

  public int shortList() {
    return errand.shortList();
  }

  public float floor() {
    return errand.floor();
  }

  public boolean wantsShortList() {
    return errand.shortList() > 0;
  }

  public long cutoffNanos() {
    return cutoffNanos;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  public void onCancel(Runnable action) {
    onCancel = action;
  }

  public void answer(Part part) {
    if (!cancelled && !part.shards().isEmpty()) {
      unsent = unsent == null ? part : unsent.plus(part, task);
      open = open.minus(part.shards());
      shipment.progressed(this, false);
    }
  }

  public void decline(ShardSet shards) {
    if (!cancelled && !shards.isEmpty()) {
      unsentDeclines = unsentDeclines.union(shards);
      open = open.minus(shards);
      shipment.progressed(this, true);
    }
  }

  /** Like {@link #answer}, for any thread. */
  public void postAnswer(Part part) {
    if (!cancelled) {
      shipment.post(part.shards().size(), false, () -> answer(part));
    }
  }

  /** Like {@link #decline}, for any thread. */
  public void postDecline(ShardSet shards) {
    if (!cancelled) {
      shipment.post(shards.size(), true, () -> decline(shards));
    }
  }

  long id() {
    return errand.id();
  }

  boolean isFinished() {
    return open.isEmpty();
  }

  boolean hasUnsentDeclines() {
    return !unsentDeclines.isEmpty();
  }

  void cancel() {
    cancelled = true;
    // A slow search may hold this order for seconds yet, and the collector would copy its query.
    errand = new Request.Errand(id(), NOTHING, ShardSet.EMPTY, 0, 0, 0);
    task = NOTHING.task();
    unsent = null;
    unsentDeclines = ShardSet.EMPTY;
    open = ShardSet.EMPTY;
    onCancel.run();
    shipment.progressed(this, false);
  }

  /** Takes all that has not been sent, if there is any. */
  Reply.@Nullable Piece takePiece() {
    if (unsent == null && unsentDeclines.isEmpty()) {
      return null;
    }
    Part part = unsent == null ? null : unsent.shortenedTo(errand.shortList()).withinTextLimit();
    var piece = new Reply.Piece(errand.id(), part, unsentDeclines);
    unsent = null;
    unsentDeclines = ShardSet.EMPTY;
    return piece;
  }
}
