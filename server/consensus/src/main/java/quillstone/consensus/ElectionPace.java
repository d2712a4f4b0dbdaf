package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.InterruptedIOException;
import java.lang.reflect.Field;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Slows elections down to the pace of the disks. An election takes four durable writes in a row,
 * and Ratis's timeouts allow them 150 ms in all. So a candidate waits longer for its votes, and the
 * others do not stand against it meanwhile. On quick disks nothing changes. Thread-safe.
 */
final class ElectionPace {
  /** One write that stalled for minutes says little of the next. */
  private static final long LONGEST_WRITE_NANOS = SECONDS.toNanos(10);

  private static final long LONGEST_PATIENCE_NANOS = SECONDS.toNanos(60);
  static final int WRITES_PER_ELECTION = 4;

  /** A controller that is held back measures its disk this often, since it may have recovered. */
  private static final long MEASURE_NANOS = MILLISECONDS.toNanos(500);

  private static final long LOOK_NANOS = MILLISECONDS.toNanos(50);

  private final LongSupplier writeNanos;
  private RaftServer.@Nullable Division division;
  private long cutShortNanos;
  private long standAfterNanos = System.nanoTime();

  /** The time of a write that the present wait for its turn allows for. */
  private long allowedWriteNanos;

  private long measureAtNanos = System.nanoTime();
  private long yieldedTerm = -1;
  private boolean stretched;

  /** The supplier says how long this controller's last durable write took. */
  ElectionPace(LongSupplier writeNanos) {
    this.writeNanos = writeNanos;
  }

  synchronized void attach(RaftServer.Division started) {
    division = started;
  }

  /** Blocks while it is another's turn to stand. Ratis interrupts it, and soon asks again. */
  void awaitTurn() throws InterruptedIOException {
    try {
      for (long nanos = nanosUntilTurn(); nanos > 0; nanos = nanosUntilTurn()) {
        NANOSECONDS.sleep(Math.min(nanos, LOOK_NANOS));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("it is another's turn to stand");
    }
  }

  /** Sets how long the election that is about to begin waits for its votes. */
  synchronized void prepareToStand() {
    long patienceNanos =
        Math.min(
            2 * Math.max(WRITES_PER_ELECTION * write(), cutShortNanos), LONGEST_PATIENCE_NANOS);
    if (division != null && patienceNanos > MILLISECONDS.toNanos(RatisSettings.TIMEOUT_MILLIS)) {
      RatisSettings.setFirstTimeout(
          division.getRaftServer().getProperties(), NANOSECONDS.toMillis(patienceNanos));
      goesByFirstTimeout(division).set(true);
      stretched = true;
    }
  }

  /** Ratis gave a request for a vote up after this long. The voter's disk may be the slow one. */
  synchronized void cutShort(long nanos) {
    cutShortNanos = Math.max(cutShortNanos, nanos);
  }

  /**
   * Another is about to stand with this controller's consent. It is waited for once in a term,
   * since it may never hear the answer.
   */
  synchronized void yieldIn(long term) {
    if (term > yieldedTerm) {
      yieldedTerm = term;
      holdBack(WRITES_PER_ELECTION * write());
    }
  }

  /** After a vote, so that the winner is heard of first, and losers do not stand together again. */
  synchronized void voted() {
    holdBack(ThreadLocalRandom.current().nextLong(write() + 1));
  }

  /** A leader is known, so its loss must be noticed as soon as ever. */
  synchronized void ended() {
    cutShortNanos = 0;
    if (stretched && division != null) {
      goesByFirstTimeout(division).set(false);
      stretched = false;
    }
  }

  /** Whether it is held back by a measure of its disk that may be out of date. */
  synchronized boolean wantsMeasure() {
    return nanosUntilTurn() > 0 && System.nanoTime() - measureAtNanos >= 0;
  }

  synchronized void measured() {
    measureAtNanos = System.nanoTime() + MEASURE_NANOS;
  }

  /** What is left of the wait shrinks with the time of a write. */
  private synchronized long nanosUntilTurn() {
    long now = System.nanoTime();
    long left = Math.max(0, standAfterNanos - now);
    long write = write();
    if (write < allowedWriteNanos) {
      left = (long) ((double) left * write / allowedWriteNanos);
      allowedWriteNanos = write;
      standAfterNanos = now + left;
    }
    return left;
  }

  private void holdBack(long nanos) {
    if (nanos > nanosUntilTurn()) {
      standAfterNanos = System.nanoTime() + nanos;
      allowedWriteNanos = write();
      measured();
    }
  }

  private long write() {
    return Math.min(writeNanos.getAsLong(), LONGEST_WRITE_NANOS);
  }

  /**
   * Ratis fixes its timeouts when it starts, but for those of its first election, which it reads
   * each time. Only this private flag says which apply.
   */
  private static AtomicBoolean goesByFirstTimeout(RaftServer.Division division) {
    try {
      Field flag = division.getClass().getDeclaredField("firstElectionSinceStartup");
      flag.setAccessible(true);
      return (AtomicBoolean) flag.get(division);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis cannot wait for a slow election", e);
    }
  }
}
