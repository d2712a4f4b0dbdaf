package quillstone.transport.thread;

import io.netty.channel.IoHandlerFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import quillstone.model.runtime.Beat;
import quillstone.model.runtime.Loop;

/**
 * The beat of the threads that serve clients. Each reads what is left in its sockets at every
 * multiple of the period, and the last to finish hands over what all have read. Thread-safe.
 */
public final class SocketBeat implements Beat {
  /** A client that has named a short timeout is expected to do so again for this long. */
  private static final long HURRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final List<BeatReader> readers = new CopyOnWriteArrayList<>();
  private final List<Batch> batches = new CopyOnWriteArrayList<>();
  private final List<Batch> patientBatches = new CopyOnWriteArrayList<>();
  private volatile long periodNanos;
  private volatile long hurriedUntilNanos = System.nanoTime();

  // Guarded by this object's lock.
  private final BeatPacer pacer = new BeatPacer(System.nanoTime());
  private long latestBeatNanos = System.nanoTime();
  private long patientBeatNanos = latestBeatNanos;
  private int unfinished;

  SocketBeat() {}

  /** The threads of these handlers keep this beat. */
  IoHandlerFactory keptBy(IoHandlerFactory handlers) {
    return loop -> {
      var reader = new BeatReader(this, loop, handlers.newHandler(loop));
      readers.add(reader);
      return reader;
    };
  }

  @Override
  public long periodNanos() {
    return periodNanos;
  }

  @Override
  public Executor to(Loop loop, Runnable afterBatch) {
    var batch = new Batch(loop, afterBatch);
    batches.add(batch);
    return batch;
  }

  @Override
  public Executor patientlyTo(Loop loop) {
    var batch = new Batch(loop, () -> {});
    patientBatches.add(batch);
    return batch;
  }

  @Override
  public synchronized void suggest(long leastNanos, long mostNanos) {
    pacer.suggest(leastNanos, mostNanos);
  }

  /** Takes the share of the machine's cores that is in use. */
  public synchronized void noteMachineLoad(double load) {
    pacer.noteLoad(load);
  }

  /** Notes that a small request begins, and gives its number for {@link #noteAnswer}. */
  public synchronized long noteRequest() {
    BeatReader reader = BeatReader.current();
    if (reader != null) {
      reader.noteRequest();
    }
    return pacer.noteRequest();
  }

  public synchronized void noteAnswer(long request) {
    pacer.noteAnswer(request);
    review();
  }

  /**
   * Notes that one of the calling thread's connections has begun, or ceased, to need more than one
   * look at its socket for a request or a response. Meanwhile that thread does not rest.
   */
  public void noteTransfer(boolean begun) {
    BeatReader reader = BeatReader.current();
    if (reader != null) {
      reader.noteTransfer(begun);
    }
  }

  /**
   * Notes a request's own timeout. After one that a rest could use up, no thread rests for a time.
   */
  public void noteTimeout(long nanos) {
    if (nanos < BeatPacer.LONGEST_NANOS) {
      hurriedUntilNanos = System.nanoTime() + HURRY_NANOS;
    }
  }

  boolean isHurried(long nowNanos) {
    return nowNanos - hurriedUntilNanos < 0;
  }

  /** Has the calling thread serve its sockets after its present tasks, as any other would. */
  public static void readOnce() {
    BeatReader reader = BeatReader.current();
    if (reader != null) {
      reader.readOnce();
    }
  }

  /** See {@link BeatPacer#noteSpread}. */
  synchronized void noteSpread(int requests, int late, double lateShare) {
    pacer.noteSpread(requests, late, lateShare, System.nanoTime());
  }

  /** A thread has read all that it had at this beat. One that is late holds the others up once. */
  synchronized void noteRead(long beatNanos) {
    boolean overdue = unfinished > 0 && beatNanos != latestBeatNanos;
    if (beatNanos - latestBeatNanos > 0) {
      latestBeatNanos = beatNanos;
      unfinished = readers.size();
    }
    unfinished -= beatNanos == latestBeatNanos ? 1 : 0;
    review();
    if (unfinished <= 0 || overdue) {
      batches.forEach(Batch::handOver);
      handOverPatient();
    }
  }

  /** Hands over all that waits, since no beat will follow. */
  synchronized void noteStopped() {
    batches.forEach(Batch::handOver);
    patientBatches.forEach(Batch::handOver);
  }

  private void handOverPatient() {
    long period = Math.max(1, pacer.patientPeriodNanos());
    boolean due = Math.floorDiv(latestBeatNanos, period) != Math.floorDiv(patientBeatNanos, period);
    patientBeatNanos = latestBeatNanos;
    for (Batch batch : patientBatches) {
      // A client that writes alone would wait in vain, and each time.
      if (due || batch.lastSize == 1) {
        batch.handOver();
      }
    }
  }

  private void review() {
    long before = periodNanos;
    long now = readers.isEmpty() ? 0 : pacer.periodNanos(System.nanoTime());
    if (now != before) {
      periodNanos = now;
      readers.forEach(BeatReader::adoptPeriod);
    }
  }

  /** What waits for one loop. */
  private static final class Batch implements Executor {
    private final Loop loop;
    private final Runnable afterBatch;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Guarded by the beat's lock. */
    private int lastSize = 1;

    Batch(Loop loop, Runnable afterBatch) {
      this.loop = loop;
      this.afterBatch = afterBatch;
    }

    @Override
    public void execute(Runnable task) {
      BeatReader reader = BeatReader.current();
      if (reader != null && reader.isCollecting()) {
        tasks.add(task);
      } else {
        loop.execute(task);
      }
    }

    void handOver() {
      var taken = new ArrayList<Runnable>();
      for (Runnable task; (task = tasks.poll()) != null; ) {
        taken.add(task);
      }
      if (!taken.isEmpty()) {
        lastSize = taken.size();
        taken.add(afterBatch);
        loop.execute(() -> taken.forEach(Runnable::run));
      }
    }
  }
}
