package quillstone.index.upkeep;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.Ledger;
import quillstone.index.state.Shard;
import quillstone.index.state.Snapshot;
import quillstone.postings.recent.RecentReader;

/**
 * Writes the frozen changes as one new segment for each shard that has any. One thread does that
 * while writes are slow. More join as the recent changes fill, so that writes seldom have to wait.
 */
public final class Folds implements AutoCloseable {
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
  private static final Duration HELPER_PAUSE = Duration.ofMillis(20);

  private static final double URGENT_FILL = 0.4;
  private static final double URGENCY_PER_HELPER = 0.25;

  private final Ledger ledger;
  private final Segments segments;
  private final Merges merges;
  private final Pace pace;
  private final Timer timer;
  private final Workers leader = new Workers("index-fold-lead", 1);
  private final Workers helpers;

  /** The segments of the fold in progress. They outlast a failure, so that a retry goes on. */
  private final Map<Integer, Segment> written = new ConcurrentHashMap<>();

  public Folds(
      Ledger ledger,
      Segments segments,
      Merges merges,
      Pace pace,
      int threads,
      MeterRegistry meters) {
    this.ledger = ledger;
    this.segments = segments;
    this.merges = merges;
    this.pace = pace;
    timer = meters.timer("quillstone.index.folds");
    helpers = new Workers("index-fold", threads);
    ledger.onFrozen(() -> leader.start(this::foldFrozen));
    leader.repeat(RETRY_PAUSE, this::foldFrozen);
  }

  /** Completes once every change applied before this call is in a segment. */
  public CompletableFuture<Void> flush() {
    return leader.run(
        () -> {
          foldFrozen();
          ledger.freeze();
          foldFrozen();
        });
  }

  @Override
  public void close() {
    leader.close();
    helpers.close();
  }

  private void foldFrozen() throws IOException {
    Snapshot snapshot = ledger.peek();
    if (snapshot.frozen() == null) {
      return;
    }
    long start = System.nanoTime();
    RecentReader reader = snapshot.frozen().reader();
    var waiting = new ConcurrentLinkedQueue<>(snapshot.shards());
    waiting.removeIf(shard -> shard.frozen().isEmpty() || written.containsKey(shard.number()));
    var running = new CompletableFuture<?>[helpers.threads()];
    for (int i = 0; i < running.length; i++) {
      int helper = i;
      running[i] = helpers.run(() -> foldEach(waiting, reader, helper));
    }
    CompletableFuture.allOf(running).join();
    ledger.finishFold(written);
    written.clear();
    timer.record(System.nanoTime() - start, TimeUnit.NANOSECONDS);
  }

  /** At 1 the first thread no longer rests, and the second joins it. */
  private double urgency() {
    return ledger.fill() / URGENT_FILL;
  }

  private void foldEach(Queue<Shard> waiting, RecentReader reader, int helper) throws IOException {
    double neededUrgency = helper == 0 ? 0 : 1 + (helper - 1) * URGENCY_PER_HELPER;
    while (!waiting.isEmpty()) {
      if (urgency() < neededUrgency || helper >= pace.threadsOf(helpers.threads())) {
        LockSupport.parkNanos(HELPER_PAUSE.toNanos());
        continue;
      }
      Shard shard = waiting.poll();
      if (shard != null) {
        try {
          merges.relieve(shard.number());
          written.put(
              shard.number(),
              pace.run(
                  this::urgency,
                  () -> Fold.write(segments, shard.number(), shard.frozen().values(), reader)));
        } catch (IOException | RuntimeException | Error e) {
          waiting.clear();
          throw e;
        }
      }
    }
  }
}
