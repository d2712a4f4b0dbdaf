package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;
import quillstone.model.search.Finding;
import quillstone.scatter.message.Part;
import quillstone.scatter.message.Reply;

/**
 * The orders that came in one request. Their results go back together as soon as all are finished,
 * and otherwise after lingering a little for company.
 */
final class Shipment {
  private static final long MIN_LINGER_NANOS = MICROSECONDS.toNanos(1_500);
  private static final long MAX_LINGER_NANOS = MILLISECONDS.toNanos(8);

  private final Loop loop;
  private final Consumer<List<Reply.Piece>> send;
  private final Consumer<Order> onFinished;
  private final long arrivedNanos;
  private final List<Order> orders = new ArrayList<>();
  private int unfinished;
  private Loop.@Nullable Timer linger;

  Shipment(Loop loop, Consumer<List<Reply.Piece>> send, Consumer<Order> onFinished) {
    this.loop = loop;
    this.send = send;
    this.onFinished = onFinished;
    this.arrivedNanos = loop.nanos();
  }

  void add(Order order) {
    orders.add(order);
    unfinished++;
  }

  /** A decline is urgent, since its shards must start again elsewhere. */
  void progressed(Order order, boolean urgent) {
    if (order.isFinished()) {
      unfinished--;
      onFinished.accept(order);
    }
    if (unfinished == 0) {
      ship();
    } else if (urgent) {
      shipAfter(0);
    } else if (linger == null) {
      // In proportion to the wait so far: it adds little to it, and a long batch takes few replies.
      shipAfter(Math.clamp((loop.nanos() - arrivedNanos) / 4, MIN_LINGER_NANOS, MAX_LINGER_NANOS));
    }
  }

  private void shipAfter(long delayNanos) {
    stopLingering();
    linger = loop.schedule(delayNanos, this::ship);
  }

  private void stopLingering() {
    if (linger != null) {
      linger.cancel();
      linger = null;
    }
  }

  private void ship() {
    stopLingering();
    var pieces = new ArrayList<Reply.Piece>();
    long bytes = 0;
    for (Order order : orders) {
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
