package quillstone.checker.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import quillstone.checker.history.Search.Shape;
import quillstone.checker.history.Write;

/**
 * Offers requests at a fixed rate, whatever the cluster does, to every coordinator alike: the
 * faulted ones too, since they are the likeliest to answer from a stale replica.
 */
public final class Workload implements AutoCloseable {
  private static final double WRITES_PER_SEARCH = 0.24;
  private static final double GETS_PER_SEARCH = 0.1;
  private static final int SEARCHES_PER_MISTAKE = 200;
  private static final int SEARCHES_PER_RACE = 400;
  private static final List<Mistake> MISTAKES = List.of(Mistake.values());
  private static final long NANOS_BETWEEN_LISTS = SECONDS.toNanos(3);
  private static final int SURGE = 20;
  private static final Duration OVERLOAD = Duration.ofSeconds(8);

  /** What could not be sent in an overload is not sent after it. */
  private static final long MAX_OVERLOAD_DEBT_NANOS = 50_000_000;

  /** The ways to ask too much. */
  public enum Pressure {
    NONE,
    /** Twenty times the rate, or as much of that as can be sent. */
    SURGE,
    /** A quarter of the requests for searches are costly. */
    COSTLY_SEARCHES
  }

  private final Clients clients;
  private final Mix mix;
  private final Supplier<List<Endpoint>> coordinators;
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final Histogram lagMicros = new Histogram(2);
  private final Thread pacer;
  private volatile boolean writing = true;
  private volatile boolean closed;
  private volatile Pressure pressure = Pressure.NONE;
  private long searches;
  private long writes;
  private long gets;
  private long mistakes;
  private long races;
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

  /** Creates and deletes indices, and moves aliases, until it is closed. */
  public void changeIndices() {
    senders.execute(() -> clients.changeIndices(dispatcher()));
  }

  /** Replaces the index behind an alias that is in use, again and again, until it is closed. */
  public void reindex(long seed) {
    senders.execute(() -> clients.reindex(dispatcher(), new SplittableRandom(seed)));
  }

  private Dispatcher dispatcher() {
    return clients.dispatcher(coordinators, () -> writing, () -> !closed);
  }

  public BackupReader beforeBackup() {
    return new BackupReader(clients, mix.keys());
  }

  /** Offers far more than the cluster can take, and returns when that is over. */
  public void overload(Pressure kind) throws InterruptedException {
    pressure = kind;
    try {
      Thread.sleep(OVERLOAD);
    } finally {
      pressure = Pressure.NONE;
    }
  }

  private void pace(int searchesPerSecond) {
    long dueNanos = System.nanoTime();
    long listDueNanos = dueNanos + NANOS_BETWEEN_LISTS;
    while (!closed) {
      long behindNanos = System.nanoTime() - dueNanos;
      if (behindNanos < 0) {
        LockSupport.parkNanos(200_000);
        continue;
      }
      Pressure now = pressure;
      int asked = offerNext(now);
      if (dueNanos - listDueNanos >= 0) {
        listDueNanos += NANOS_BETWEEN_LISTS;
        offer(clients::listTakedowns);
      }
      dueNanos += SECONDS.toNanos(asked) / searchesPerSecond / (now == Pressure.SURGE ? SURGE : 1);
      if (now == Pressure.NONE) {
        lagMicros.recordValue(behindNanos / 1000);
      } else if (behindNanos > MAX_OVERLOAD_DEBT_NANOS) {
        dueNanos += behindNanos;
      }
    }
  }

  /** Offers some searches and whatever is due with them, and returns how many searches. */
  private int offerNext(Pressure now) {
    boolean costly = now == Pressure.COSTLY_SEARCHES && mix.nextInt(4) == 0;
    var asked = costly ? List.of(mix.search(Shape.COSTLY)) : mix.searches();
    searches += asked.size();
    offer(via -> clients.search(via, asked));
    if (writes < searches * WRITES_PER_SEARCH) {
      var changes = mix.writes();
      writes += changes.size();
      if (writing) {
        offer(via -> clients.write(via, changes));
      }
    }
    if (gets < searches * GETS_PER_SEARCH) {
      var keys = mix.gets();
      gets += keys.size();
      offer(via -> clients.get(via, keys));
    }
    if (mistakes < searches / SEARCHES_PER_MISTAKE) {
      Mistake mistake = MISTAKES.get((int) (mistakes++ % MISTAKES.size()));
      Write write = mix.doomed(mistake.kind);
      offer(via -> clients.blunder(via, mistake, write));
    }
    if (races < searches / SEARCHES_PER_RACE) {
      long serial = races++;
      senders.execute(() -> clients.race(serial, coordinators, () -> writing && !closed));
    }
    return asked.size();
  }

  private void offer(Consumer<Endpoint> request) {
    int counted = pressure == Pressure.NONE ? 1 : 0;
    offered += counted;
    List<Endpoint> all = coordinators.get();
    int first = mix.nextInt(all.size());
    for (int i = 0; i < all.size(); i++) {
      Endpoint via = all.get((first + i) % all.size());
      if (via.hasRoom()) {
        senders.execute(() -> request.accept(via));
        return;
      }
    }
    dropped += counted;
  }

  /** For after {@link #close}. */
  public String summary() {
    return "Of %,d requests due outside overloads, %,d found no coordinator with room. 99%% left within %.1f ms."
        .formatted(offered, dropped, lagMicros.getValueAtPercentile(99) / 1000.0);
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
