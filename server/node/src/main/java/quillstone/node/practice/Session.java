package quillstone.node.practice;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.client.Response;
import quillstone.engine.UnnoticedStore;
import quillstone.search.SearchThreads;
import quillstone.transport.fault.Fault;

/**
 * One stretch of practice, on one {@link Stage}. It goes through <i>scenes</i>, which differ in
 * their load and their faults. One thread sends the requests, and another searches the stored
 * documents.
 */
final class Session {
  private static final int SCENE_REQUESTS = 1_000;
  private static final int REQUESTS_PER_STORED_SEARCH = 4;
  private static final long POLL_MILLIS = 20;

  /** Much runs once for each batch, so most scenes have small ones. */
  private static final int[] REQUESTS_AT_ONCE = {6, 24, 6, 12, 6, 48};

  // Once, the searches must wait for a place.
  private static final int FLOODED_SCENE = 7;
  private static final int FLOOD_AT_ONCE = 320;

  /** A young table is built only in a lull of the writes, and only for a store that is small. */
  private static final int SCENES_PER_LULL = 8;

  private static final Fault SLOW_SHARDS = new Fault.SlowShards(0.01, 150);
  private static final long LONGEST_FAULT_MILLIS = 60_000;
  private static final int SCENES_PER_CUT = 7;
  private static final long CUT_MILLIS = 300;

  /** What tells a session when to act. Any thread may ask. */
  interface Cues {
    boolean mustYield();

    /** How long to wait for each request, on average. */
    long gapNanos();

    boolean mustEnd();
  }

  private final Cues cues;
  private final AtomicLong answered;
  private final Semaphore room = new Semaphore(1);
  private final Semaphore storedTurns = new Semaphore(0);
  private int atOnce = 1;
  private volatile boolean over;

  /** It counts the requests that are answered in full. */
  Session(Cues cues, AtomicLong answered) {
    this.cues = cues;
    this.answered = answered;
  }

  /** Blocks until it must end. */
  void run(Stage stage, Supplier<Optional<UnnoticedStore>> stores, long seed)
      throws InterruptedException {
    var random = new SplittableRandom(seed);
    boolean small = stores.get().filter(UnnoticedStore::mayGetTable).isPresent();
    SplittableRandom other = random.split();
    Thread stored =
        Thread.ofPlatform().name("practice-stored").start(() -> searchStored(stores, other));
    try (var client = new PracticeClient(stage, random)) {
      for (long sent = 0; awaitTurn(); sent++) {
        if (sent % SCENE_REQUESTS == SCENE_REQUESTS / 10) {
          changeScene(stage, client, (int) (sent / SCENE_REQUESTS), small);
        }
        if (sent % REQUESTS_PER_STORED_SEARCH == 0 && storedTurns.availablePermits() == 0) {
          storedTurns.release();
        }
        var _ = client.sendNext().whenComplete((response, _) -> note(response));
        int burst = atOnce / REQUESTS_AT_ONCE[0];
        if (burst > 0 && sent % burst == 0) {
          LockSupport.parkNanos(burst * cues.gapNanos());
        }
      }
    } finally {
      over = true;
      stored.join();
    }
  }

  private void note(@Nullable Response response) {
    if (response != null && response.ok()) {
      answered.incrementAndGet();
    }
    room.release();
  }

  /** Returns false once it must end. */
  private boolean awaitTurn() throws InterruptedException {
    while (!cues.mustEnd()) {
      if (room.tryAcquire(POLL_MILLIS, MILLISECONDS)) {
        if (!cues.mustYield()) {
          return true;
        }
        room.release();
        LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MILLIS));
      }
    }
    return false;
  }

  private void changeScene(Stage stage, PracticeClient client, int scene, boolean small) {
    room.acquireUninterruptibly(atOnce - 1);
    atOnce = REQUESTS_AT_ONCE[scene % REQUESTS_AT_ONCE.length];
    atOnce = scene == FLOODED_SCENE ? FLOOD_AT_ONCE : atOnce;
    room.release(atOnce - 1);
    client.setWriting(!small || scene % SCENES_PER_LULL < SCENES_PER_LULL / 2);
    boolean busy = scene % 2 == 1;
    if (busy) {
      client.reconnect();
    }
    stage.heal();
    stage.pretendLoad(busy ? 0.4 : 0);
    if (busy && scene % 8 != 1) {
      stage.inflict(SLOW_SHARDS, LONGEST_FAULT_MILLIS);
    }
    if (scene % SCENES_PER_CUT == 3) {
      stage.isolate(scene, CUT_MILLIS);
    }
  }

  private void searchStored(Supplier<Optional<UnnoticedStore>> stores, SplittableRandom random) {
    BooleanSupplier unwanted = () -> over || cues.mustYield();
    try (SearchThreads threads = StoredSearches.newThreads()) {
      while (awaitStoredTurn()) {
        // The choice is made anew now and then, and the words of the last are forgotten.
        UnnoticedStore store = stores.get().orElse(null);
        var searches = store == null ? null : new StoredSearches(store, threads, random, unwanted);
        for (int i = 0; i < SCENE_REQUESTS && awaitStoredTurn(); i++) {
          if (searches != null && store != null && store.fitsInMemory()) {
            var _ = searches.searchOnce();
          }
        }
      }
    } catch (InterruptedException _) {
      // Nothing is left to do.
    }
  }

  private boolean awaitStoredTurn() throws InterruptedException {
    while (!over && !storedTurns.tryAcquire(POLL_MILLIS, MILLISECONDS)) {}
    return !over;
  }
}
