package quillstone.checker.history;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Puts the events of all threads into one order, and hands them to each reader on a thread of its
 * own. A reader that falls behind holds up the clients, and one that fails ends the run.
 */
public final class Recorder implements Consumer<Event>, AutoCloseable {
  private static final int BATCH = 256;
  private static final int MAX_BATCHES_QUEUED = 1024;

  private final List<Lane> lanes;
  private final Semaphore room = new Semaphore(MAX_BATCHES_QUEUED);
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private List<Event> batch = new ArrayList<>();

  private record Lane(Consumer<Event> reader, ExecutorService thread) {}

  public Recorder(List<Consumer<Event>> readers) {
    lanes = readers.stream().map(r -> new Lane(r, Executors.newSingleThreadExecutor())).toList();
  }

  @Override
  public synchronized void accept(Event event) {
    batch.add(event);
    if (batch.size() == BATCH || event instanceof Event.Phase) {
      handOver();
    }
  }

  private void handOver() {
    List<Event> events = batch;
    batch = new ArrayList<>();
    for (Lane lane : lanes) {
      room.acquireUninterruptibly();
      lane.thread().execute(() -> deliver(events, lane.reader()));
    }
  }

  private void deliver(List<Event> events, Consumer<Event> reader) {
    try {
      events.forEach(reader);
    } catch (RuntimeException | Error e) {
      failure.completeExceptionally(e);
    } finally {
      room.release();
    }
  }

  /** Returns once every reader has seen every event, and throws if one has failed. */
  @Override
  public synchronized void close() {
    handOver();
    lanes.forEach(lane -> lane.thread().close());
    failure.getNow(null);
  }
}
