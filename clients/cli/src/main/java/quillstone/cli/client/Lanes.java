package quillstone.cli.client;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Gathers items into batches, and delivers several batches at once.
 *
 * <p>Items of one id keep their order: an id always uses the same lane, a lane has one batch out at
 * a time, and no batch names an id twice.
 */
public final class Lanes<T> implements AutoCloseable {
  private static final int LANES = 12;
  private static final int BATCH_CHARS = 2 << 20;
  private static final Executor OWN_THREAD = Thread::startVirtualThread;

  /** Deals with one batch, on a thread of its own. A failure stops the lanes. */
  public interface Delivery<T> {
    void deliver(List<T> batch) throws IOException, InterruptedException;
  }

  private final class Lane {
    final Map<String, T> waiting = new LinkedHashMap<>();
    long chars;
    CompletableFuture<Void> sending = CompletableFuture.completedFuture(null);
  }

  private final int batchItems;
  private final Delivery<T> delivery;
  private final List<Lane> lanes = new ArrayList<>();

  public Lanes(int batchItems, Delivery<T> delivery) {
    this.batchItems = batchItems;
    this.delivery = delivery;
    for (int i = 0; i < LANES; i++) {
      lanes.add(new Lane());
    }
  }

  /** Queues an item that takes about so many characters in a request. */
  public void add(String id, T item, int chars) throws IOException {
    Lane lane = laneOf(id);
    if (lane.waiting.containsKey(id)
        || lane.waiting.size() == batchItems
        || lane.chars + chars > BATCH_CHARS) {
      flush(lane);
    }
    lane.waiting.put(id, item);
    lane.chars += chars;
  }

  /** Delivers the batch that has this id, and waits for it. */
  public void deliverNow(String id) throws IOException {
    flush(laneOf(id));
    await(laneOf(id));
  }

  /** Delivers the rest, and waits for every batch. */
  @Override
  public void close() throws IOException {
    try {
      if (lanes.stream().noneMatch(lane -> lane.sending.isCompletedExceptionally())) {
        for (Lane lane : lanes) {
          flush(lane);
        }
      }
    } finally {
      // The other lanes' answers count even if one has failed.
      lanes.forEach(lane -> lane.sending.exceptionally(_ -> null).join());
    }
    for (Lane lane : lanes) {
      await(lane);
    }
  }

  private void await(Lane lane) throws IOException {
    try {
      lane.sending.join();
    } catch (CompletionException e) {
      // A new exception each time, since close() meets a failure that add() has thrown already.
      throw new IOException(requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  private Lane laneOf(String id) {
    return lanes.get(Math.floorMod(id.hashCode(), LANES));
  }

  private void flush(Lane lane) throws IOException {
    await(lane);
    List<T> batch = List.copyOf(lane.waiting.values());
    lane.waiting.clear();
    lane.chars = 0;
    if (!batch.isEmpty()) {
      lane.sending = CompletableFuture.runAsync(() -> deliver(batch), OWN_THREAD);
    }
  }

  private void deliver(List<T> batch) {
    try {
      delivery.deliver(batch);
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
