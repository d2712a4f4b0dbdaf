package quillstone.checker.load;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Offers requests at a fixed rate, whatever the cluster does, to every coordinator alike: the
 * faulted ones too, since they are the likeliest to answer from a stale replica.
 */
public final class Workload implements AutoCloseable {
  private static final double WRITES_PER_SEARCH = 0.24;
  private static final double GETS_PER_SEARCH = 0.1;
  private static final int SECONDS_BETWEEN_LISTS = 3;

  private final Clients clients;
  private final Mix mix;
  private final Supplier<List<Endpoint>> coordinators;
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final Thread pacer;
  private volatile boolean writing = true;
  private volatile boolean closed;
  private long offered;
  private long dropped;

  /** Starts at once, and owns {@code mix} until closed. */
  public Workload(
      Clients clients, Mix mix, Supplier<List<Endpoint>> coordinators, int searchesPerSecond) {
    this.clients = clients;
    this.mix = mix;
    this.coordinators = coordinators;
    pacer = Thread.ofPlatform().name("pacer").start(() -> pace(searchesPerSecond));
  }

  public void setWriting(boolean writing) {
    this.writing = writing;
  }

  public BackupReader beforeBackup() {
    return new BackupReader(clients, mix.keys());
  }

  private void pace(int searchesPerSecond) {
    long startNanos = System.nanoTime();
    long searches = 0;
    long writes = 0;
    long gets = 0;
    long lists = 0;
    while (!closed) {
      if (searches > (System.nanoTime() - startNanos) / 1e9 * searchesPerSecond) {
        LockSupport.parkNanos(200_000);
        continue;
      }
      var asked = mix.searches();
      searches += asked.size();
      offer(via -> clients.search(via, asked));
      if (writes < searches * WRITES_PER_SEARCH) {
        var changes = mix.writes();
        writes += changes.size();
        if (writing) {
          offer(via -> clients.write(via, changes));
        }
      }
      if (lists < searches / searchesPerSecond / SECONDS_BETWEEN_LISTS) {
        lists++;
        offer(clients::listTakedowns);
      }
      if (gets < searches * GETS_PER_SEARCH) {
        var keys = mix.gets();
        gets += keys.size();
        offer(via -> clients.get(via, keys));
      }
    }
  }

  private void offer(Consumer<Endpoint> request) {
    offered++;
    List<Endpoint> all = coordinators.get();
    int first = mix.nextInt(all.size());
    for (int i = 0; i < all.size(); i++) {
      Endpoint via = all.get((first + i) % all.size());
      if (via.hasRoom()) {
        senders.execute(() -> request.accept(via));
        return;
      }
    }
    dropped++;
  }

  /** For after {@link #close}. */
  public String summary() {
    return "Of %,d requests that were due, %,d were not sent, since no coordinator had room."
        .formatted(offered, dropped);
  }

  /** Stops, and waits for the answers that are still out. */
  @Override
  public void close() {
    closed = true;
    try {
      pacer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    senders.close();
  }
}
