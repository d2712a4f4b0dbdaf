package quillstone.store.upkeep;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.state.FrozenBuffer;
import quillstone.store.state.IndexState;

/** Flushes frozen buffers, several side by side if writes come that fast. */
public final class Flusher implements AutoCloseable {
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** From this fill of the buffers on, a flush no longer rests for searches. */
  private static final double URGENT_FILL = 0.4;

  private final IndexState state;
  private final SegmentFiles files;
  private final Merger merger;
  private final Pace pace;
  private final Timer timer;
  private final Workers threads;
  private final Set<FrozenBuffer> claimed = ConcurrentHashMap.newKeySet();

  Flusher(
      IndexState state,
      SegmentFiles files,
      Merger merger,
      Pace pace,
      int threadCount,
      MeterRegistry meters) {
    this.state = state;
    this.files = files;
    this.merger = merger;
    this.pace = pace;
    timer = meters.timer("quillstone.index.folds");
    threads = new Workers("index-flush", threadCount);
    state.onFrozen(() -> threads.start(this::flushUnclaimed));
    threads.repeat(
        RETRY_PAUSE,
        () -> {
          // Searches may have begun, which lowers the size at which a buffer is due.
          state.tidyBuffers();
          flushUnclaimed();
        });
  }

  @Override
  public void close() {
    threads.close();
  }

  private void flushUnclaimed() throws IOException {
    for (FrozenBuffer next; (next = claim()) != null; ) {
      FrozenBuffer buffer = next;
      try {
        merger.yieldToBacklog();
        long startNanos = System.nanoTime();
        pace.run(() -> state.fill() / URGENT_FILL, () -> buffer.flush(files, state));
        timer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
      } finally {
        claimed.remove(buffer);
      }
    }
  }

  private synchronized @Nullable FrozenBuffer claim() {
    return claimed.size() >= pace.threadsOf(threads.threads())
        ? null
        : state.frozen().stream().filter(claimed::add).findFirst().orElse(null);
  }
}
