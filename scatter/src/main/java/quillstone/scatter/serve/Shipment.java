package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.Reply;

/**
 * The orders that came in one request. Their results go back together as soon as all are finished,
 * and otherwise after lingering a little for company. Owned by the responder's loop, but any thread
 * may {@link #post}.
 */
final class Shipment {
  private static final long MIN_LINGER_NANOS = MICROSECONDS.toNanos(1_500);
  private static final long MAX_LINGER_NANOS = MILLISECONDS.toNanos(8);

  private final Loop loop;
  private final Consumer<List<Reply.Piece>> send;
  private final Consumer<Order> onFinished;
  private final long arrivedNanos;
  private final List<Order> orders = new ArrayList<>();
  private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unpostedShards = new AtomicInteger();

  /** Whether the loop will soon look at what was posted, without being woken for it. */
  private final AtomicBoolean expected = new AtomicBoolean();

  private long holdUntilNanos;
  private int unfinished;
  private Loop.@Nullable Timer timer;
  private long dueNanos;

  /**
   * @param holdNanos for this long, an order's results wait until they are whole
   */
  Shipment(
      Loop loop, long holdNanos, Consumer<List<Reply.Piece>> send, Consumer<Order> onFinished) {
    this.loop = loop;
    this.send = send;
    this.onFinished = onFinished;
    arrivedNanos = loop.nanos();
    holdUntilNanos = arrivedNanos + holdNanos;
  }

  void add(Order order) {
    orders.add(order);
    unfinished++;
    unpostedShards.addAndGet(order.shards().size());
    long halfTimeNanos = (order.cutoffNanos() - arrivedNanos) / 2;
    holdUntilNanos = arrivedNanos + Math.min(holdUntilNanos - arrivedNanos, halfTimeNanos);
  }

  /**
   * Runs a report on some shards on the loop. Waking the loop costs as much as a small search, so
   * only the first and the last report of a reply do, and those that are urgent.
   */
  void post(int shards, boolean urgent, Runnable report) {
    posted.add(report);
    boolean last = unpostedShards.addAndGet(-shards) == 0;
    if (!expected.getAndSet(true) || last || urgent) {
      loop.execute(this::collect);
    }
  }

  /** A decline is urgent, since its shards must start again elsewhere. */
  void progressed(Order order, boolean urgent) {
    if (order.isFinished()) {
      unfinished--;
      onFinished.accept(order);
    }
    long nowNanos = loop.nanos();
    if (unfinished == 0) {
      ship();
    } else if (urgent) {
      shipBy(nowNanos);
    } else if (isHeld(order, nowNanos)) {
      shipBy(holdUntilNanos);
    } else {
      // In proportion to the wait so far: it adds little to it, and a long batch takes few replies.
      shipBy(
          nowNanos + Math.clamp((nowNanos - arrivedNanos) / 4, MIN_LINGER_NANOS, MAX_LINGER_NANOS));
    }
  }

  private boolean isHeld(Order order, long nowNanos) {
    return nowNanos - holdUntilNanos < 0 && !order.isFinished() && !order.hasUnsentDeclines();
  }

  private void collect() {
    runPosted();
    if (timer == null) {
      expected.set(false);
      runPosted();
    }
  }

  private void runPosted() {
    Runnable report;
    while ((report = posted.poll()) != null) {
      report.run();
    }
  }

  private void shipBy(long byNanos) {
    if (timer == null || byNanos - dueNanos < 0) {
      stopTimer();
      dueNanos = byNanos;
      timer =
          loop.schedule(
              byNanos - loop.nanos(),
              () -> {
                expected.set(false);
                runPosted();
                ship();
              });
    }
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void ship() {
    stopTimer();
    long nowNanos = loop.nanos();
    var pieces = new ArrayList<Reply.Piece>();
    long bytes = 0;
    for (Order order : orders) {
      if (isHeld(order, nowNanos)) {
        shipBy(holdUntilNanos);
        continue;
      }
      Reply.Piece piece = order.takePiece();
      if (piece == null) {
        continue;
      }
      Part part = piece.part();
      long more = part == null ? 0 : part.finding().textBytes();
      if (bytes + more > Finding.MAX_TEXT_BYTES) {
        send.accept(pieces);
        pieces = new ArrayList<>();
        bytes = 0;
      }
      pieces.add(piece);
      bytes += more;
    }
    orders.removeIf(Order::isFinished);
    if (!pieces.isEmpty()) {
      send.accept(pieces);
    }
  }
}
