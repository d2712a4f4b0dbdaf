package quillstone.store.upkeep;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quillstone.store.disk.HugePages;
import quillstone.store.disk.SegmentFile;
import quillstone.store.state.IndexSnapshot;
import quillstone.store.state.IndexState;

/**
 * Keeps what searches use in the page cache. Segments are mapped for random reads, and Linux then
 * ignores which of their pages are used: it evicts the busiest as soon as any. So while pages are
 * being missed, this tells it. While the indexes fit in memory, it puts them in huge pages. Its one
 * thread owns its state.
 */
public final class CacheKeeper implements AutoCloseable {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Path PROCESS = Path.of("/proc/self/stat");

  /** The place of the count of major faults, among the fields after the process's name. */
  private static final int MISSES_FIELD = 9;

  /** With fewer in a tick, the cache takes many minutes to turn over. */
  private static final int MISSES_TO_ACT = 50;

  /** A round over a large cache takes longer, but so does evicting all of it. */
  private static final int REST_PER_WORK = 30;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Pages are joined with this share of the indexes in memory, and split with under that. */
  private static final double FITTING_SHARE = 0.95;

  private static final double CROWDED_SHARE = 0.85;

  /** Of each tick, so that a gigabyte takes about ten seconds. */
  private static final long JOINING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final IndexState state;
  private final Pace pace;
  private final Workers thread = new Workers("index-cache", 1);
  private long misses;
  private long changes;
  private long restUntilNanos = System.nanoTime();

  CacheKeeper(IndexState state, Pace pace) {
    this.pace = pace;
    this.state = state;
    // After a restart of the machine, searches would otherwise read the index a page at a time.
    thread.start(() -> forEachFile(SegmentFile::preload));
    if (Files.isReadable(PROCESS)) {
      thread.repeat(TICK, this::tick);
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private void tick() throws IOException {
    long missesBefore = misses;
    long changesBefore = changes;
    String stat = Files.readString(PROCESS);
    misses = Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[MISSES_FIELD]);
    changes = state.changeCount();
    boolean missing = misses - missesBefore >= MISSES_TO_ACT;
    // The segments of a load are soon merged away.
    boolean lasting = pace.isSearched() || changes == changesBefore;
    sizePages(missing, lasting);
    if (missing && System.nanoTime() - restUntilNanos >= 0) {
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      forEachFile(SegmentFile::markUsedPages);
      restUntilNanos =
          System.nanoTime() + REST_PER_WORK * (THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    }
  }

  private void sizePages(boolean missing, boolean mayJoin) {
    try (IndexSnapshot snapshot = state.pin()) {
      List<HugePages> files =
          snapshot.catalog().files().stream().map(SegmentFile::hugePages).toList();
      if (!missing && (!mayJoin || files.stream().allMatch(HugePages::areJoined))) {
        return;
      }
      int count = files.stream().mapToInt(HugePages::count).sum();
      int present = files.stream().mapToInt(HugePages::countPresent).sum();
      if (present < CROWDED_SHARE * count) {
        files.forEach(HugePages::split);
      } else if (mayJoin && present >= FITTING_SHARE * count) {
        long deadlineNanos = System.nanoTime() + JOINING_NANOS;
        files.forEach(pages -> pages.join(deadlineNanos));
      }
    }
  }

  private void forEachFile(Consumer<SegmentFile> action) {
    try (IndexSnapshot snapshot = state.pin()) {
      for (SegmentFile file : snapshot.catalog().files()) {
        if (!thread.isClosed()) {
          action.accept(file);
        }
      }
    }
  }
}
