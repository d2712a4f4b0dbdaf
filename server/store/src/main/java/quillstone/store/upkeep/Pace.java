package quillstone.store.upkeep;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.DiskGate;
import quillstone.store.IndexFollower;

/**
 * Spreads flushes and merges out while the node is being searched. At full speed each takes a core
 * for seconds, and on a small machine the searches of those seconds are late. Thread-safe.
 */
public final class Pace {
  /** A node that has had no search for this long has no reason to hold back. */
  private static final long UNSEARCHED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MIN_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A longer stretch was a wait for the disk or the processor, and earns no longer rest. */
  private static final long MAX_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final ScopedValue<Worker> WORKER = ScopedValue.newInstance();

  /** Threads that were sent away for the sake of searches stay away this long after the last. */
  private static final long CROWDED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A small segment costs a ranking as much as it does so many look-ups of terms or ids. */
  private static final int LOOK_UPS_PER_RANKING = 8;

  private final double share;
  private final int threadsBesideSearches;
  private final LongAdder rankings = new LongAdder();
  private final LongAdder lookUps = new LongAdder();
  private volatile @Nullable IndexFollower follower;
  private final StoreCommons.@Nullable Share commons = StoreCommons.current();

  /** Of any store of the node. */
  private final AtomicLong lastSearchNanos =
      commons == null ? noSearchYet() : commons.lastSearchNanos();

  /**
   * @param share how much of its time a paced thread may work, above 0 and up to 1
   * @param threadsBesideSearches how many threads may flush while searches come, and how many index
   */
  public Pace(double share, int threadsBesideSearches) {
    this.threadsBesideSearches = threadsBesideSearches;
    this.share = share;
  }

  static AtomicLong noSearchYet() {
    return new AtomicLong(System.nanoTime() - CROWDED_NANOS);
  }

  public void noteSearch() {
    long now = System.nanoTime();
    if (commons != null) {
      commons.noteUse(now);
    }
    // Many threads call it, and a write for each search would have them fight over the line.
    if (now - lastSearchNanos.get() > MIN_WORK_NANOS) {
      lastSearchNanos.set(now);
    }
  }

  public void countSearches(int ranked, int lookedUp) {
    rankings.add(ranked);
    lookUps.add(lookedUp);
  }

  /** Names who answers some of those searches in place of segments. */
  public void noteFollower(IndexFollower attached) {
    follower = attached;
  }

  /** How many there have been since the node started. */
  SegmentSearches.Totals searches() {
    IndexFollower known = follower;
    long all = rankings.sum() + lookUps.sum() / LOOK_UPS_PER_RANKING;
    return known == null
        ? new SegmentSearches.Totals(all, 0, 0)
        : new SegmentSearches.Totals(all, known.searchCount(), known.coveredDocuments());
  }

  /** Whether a search has come in the last seconds. */
  public boolean isSearched() {
    return System.nanoTime() - lastSearchNanos.get() < CROWDED_NANOS;
  }

  /** How many of so many threads may work now. Writes that need more have to wait. */
  public int threadsOf(int threads) {
    return isSearched() ? Math.min(threads, threadsBesideSearches) : threads;
  }

  /** A merge has no steps, but it writes all along. So a paced thread rests at the gate. */
  public static DiskGate restingAt(DiskGate gate) {
    return new DiskGate() {
      @Override
      public void pass() {
        if (WORKER.isBound()) {
          WORKER.get().stopIfUnwanted();
          WORKER.get().rest();
        }
        gate.pass();
      }

      @Override
      public void passRead() {
        gate.passRead();
      }
    };
  }

  /**
   * @param urgency from 0, for the node's share, to 1 or more, for no rest at all
   */
  <T> T run(DoubleSupplier urgency, IOSupplier<T> work) throws IOException {
    return run(urgency, () -> false, work);
  }

  /** Likewise, but the work ends with a {@link CancellationException} once it is unwanted. */
  <T> T run(DoubleSupplier urgency, BooleanSupplier unwanted, IOSupplier<T> work)
      throws IOException {
    var worker = new Worker(urgency, unwanted);
    T result = ScopedValue.where(WORKER, worker).call(work::get);
    worker.rest();
    return result;
  }

  private final class Worker {
    private final DoubleSupplier urgency;
    private long restedNanos = System.nanoTime();

    private BooleanSupplier unwanted;

    Worker(DoubleSupplier urgency, BooleanSupplier unwanted) {
      this.urgency = urgency;
      this.unwanted = unwanted;
    }

    void stopIfUnwanted() {
      if (unwanted.getAsBoolean()) {
        // It passes the gate again to remove what it has written.
        unwanted = () -> false;
        throw new CancellationException();
      }
    }

    void rest() {
      long now = System.nanoTime();
      if (now - restedNanos < MIN_WORK_NANOS) {
        return;
      }
      if (now - lastSearchNanos.get() < UNSEARCHED_NANOS) {
        double working = share + (1 - share) * Math.min(1, urgency.getAsDouble());
        LockSupport.parkNanos(
            (long) (Math.min(now - restedNanos, MAX_WORK_NANOS) * (1 / working - 1)));
      }
      restedNanos = System.nanoTime();
    }
  }
}
