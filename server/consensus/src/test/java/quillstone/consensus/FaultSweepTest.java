package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static javax.management.MBeanServerDelegate.DELEGATE_NAME;
import static javax.management.MBeanServerNotification.UNREGISTRATION_NOTIFICATION;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import javax.management.MBeanServer;
import javax.management.NotificationListener;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.consensus.FailingFiles.Call;

/** No I/O error costs a committed entry, though there is no peer to copy it from. */
@Isolated("its load would unsettle the elections of other tests")
@Execution(ExecutionMode.SAME_THREAD)
class FaultSweepTest {
  /** A life adds this many, and so closes a segment, takes a snapshot and purges the log. */
  private static final int ADDED = 6;

  private static final int LARGE_ENTRY_BYTES = 40_000;
  private static final int SMALL_ENTRY_BYTES = 4;
  private static final int LIVES_AT_ONCE = 16;

  /** It outlasts the second between two openings of the log. */
  private static final long SPELL_MILLIS = 1500;

  @TempDir static Path root;
  private static Path prepared;
  private static int stored;

  /** Fails the nth call, and all that follow for a spell. */
  private static final class Fault implements Predicate<String> {
    private final int nth;
    private final long spellMillis;
    private int calls;
    private String last = "";
    private long beganNanos;
    private String struck = "nothing";

    Fault(int nth, long spellMillis) {
      this.nth = nth;
      this.spellMillis = spellMillis;
    }

    @Override
    public synchronized boolean test(String path) {
      // The probe's megabyte takes over a hundred writes, which would all show the same.
      boolean repeated = path.contains("probe") && path.equals(last);
      last = path;
      if (!repeated && ++calls == nth) {
        beganNanos = System.nanoTime();
        struck = path;
        return true;
      }
      return calls >= nth && System.nanoTime() - beganNanos < MILLISECONDS.toNanos(spellMillis);
    }
  }

  /** A log with one snapshot, just short of its second. */
  @BeforeAll
  static void prepare() throws IOException {
    prepared = root.resolve("prepared");
    try (var log = new LoneLog(prepared)) {
      while (log.index() < 2L * RatisSettings.ENTRIES_PER_SNAPSHOT - ADDED) {
        log.add(stored++, SMALL_ENTRY_BYTES);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyCallMayFailOnceOrForASpell(Call call) throws Exception {
    var none = new Fault(Integer.MAX_VALUE, 0);
    live(call, none);
    assertThat(none.calls).as("calls in a life").isGreaterThan(3);

    var lives = new ArrayList<Callable<Void>>();
    for (int nth = 1; nth <= none.calls; nth++) {
      for (var fault : List.of(new Fault(nth, 0), new Fault(nth, SPELL_MILLIS))) {
        lives.add(() -> live(call, fault));
      }
    }
    try (var threads = Executors.newFixedThreadPool(LIVES_AT_ONCE)) {
      for (Future<Void> life : threads.invokeAll(lives)) {
        life.get();
      }
    }
  }

  @Test
  void aFirstTermThatCouldNotBeStoredLeavesALogThatOpens() throws IOException {
    Path folder = root.resolve("first");
    var once = new Fault(1, 0);

    try (var _ =
            new FailingFiles(
                folder, Call.WRITE, path -> path.endsWith("raft-meta.tmp") && once.test(path));
        var log = new LoneLog(folder)) {
      log.add(0, SMALL_ENTRY_BYTES);
      assertThat(log.numbers()).isEqualTo(upTo(1));
    }
    assertThat(once.struck).endsWith("raft-meta.tmp");
  }

  /** Linux would serve the unwritten page from memory, and let the next fsync of that file pass. */
  @Test
  void aSegmentWhoseFsyncFailedIsWrittenAnewBeforeItsEntriesCount() throws IOException {
    Path folder = root.resolve("anew");
    var once = new Fault(1, 0);
    Object failedFile;

    try (var log = new LoneLog(folder)) {
      log.add(0, SMALL_ENTRY_BYTES);
      Path open = segments(folder).getLast().path();
      // The link keeps the file's identity from being used again.
      failedFile = identityOf(Files.createLink(root.resolve("link"), open));
      try (var _ =
          new FailingFiles(
              folder, Call.FSYNC, path -> path.equals(open.toString()) && once.test(path))) {
        log.add(1, SMALL_ENTRY_BYTES);
      }
      assertThat(log.numbers()).isEqualTo(upTo(2));
    }

    assertThat(once.struck).contains("log_inprogress");
    for (SegmentFile segment : segments(folder)) {
      assertThat(identityOf(segment.path())).isNotEqualTo(failedFile);
    }
  }

  @Test
  void aReadThatFailsWhileTheLogClosesLeavesItFreeToOpen() throws IOException {
    Path folder = root.resolve("closing");
    // Ratis keeps six segments in memory, and reads older ones again to apply them.
    int count = 30;
    try (var log = new LoneLog(folder)) {
      IntStream.range(0, count).forEach(number -> log.add(number, LARGE_ENTRY_BYTES));
    }
    var applying = new AtomicBoolean();
    Predicate<String> slowAndFailing =
        _ -> {
          if (!Thread.currentThread().getName().endsWith("StateMachineUpdater")) {
            return false;
          }
          applying.set(true);
          LockSupport.parkNanos(MILLISECONDS.toNanos(SPELL_MILLIS));
          return true;
        };

    try (var _ = new FailingFiles(folder, Call.READ, slowAndFailing);
        var _ = new LoneLog(folder)) {
      LiveCluster.eventually("an old entry is read", applying::get);
    }

    try (var log = new LoneLog(folder)) {
      assertThat(log.numbers()).isEqualTo(upTo(count));
    }
  }

  @Test
  void soDoesOneOfAnEntryThatIsCommittedOnlyOnceTheCloseHasBegun() throws Exception {
    Path folder = root.resolve("committing");
    int count = 30;
    try (var log = new LoneLog(folder)) {
      IntStream.range(0, count).forEach(number -> log.add(number, LARGE_ENTRY_BYTES));
    }
    var flushing = new CompletableFuture<Boolean>();
    var closing = new CompletableFuture<Boolean>();
    var applying = new CompletableFuture<Boolean>();
    // The new leader's first entry commits all the old ones.
    Predicate<String> heldUntilClosing =
        _ ->
            Thread.currentThread().getName().contains("LogWorker")
                && flushing.complete(true)
                && !closing.join();
    Predicate<String> slowAndFailing =
        _ -> {
          if (!Thread.currentThread().getName().endsWith("StateMachineUpdater")) {
            return false;
          }
          applying.complete(true);
          LockSupport.parkNanos(MILLISECONDS.toNanos(SPELL_MILLIS));
          return true;
        };
    // Ratis begins to close by taking its bean away.
    NotificationListener holdClose =
        (event, _) -> {
          if (event.getType().equals(UNREGISTRATION_NOTIFICATION) && closing.complete(true)) {
            LiveCluster.eventually("an old entry is read", applying::isDone);
          }
        };
    MBeanServer beans = ManagementFactory.getPlatformMBeanServer();

    try (var _ = new FailingFiles(folder, Call.FSYNC, heldUntilClosing);
        var _ = new FailingFiles(folder, Call.READ, slowAndFailing);
        var _ = new LoneLog(folder)) {
      LiveCluster.eventually("the first entry is flushed", flushing::isDone);
      beans.addNotificationListener(DELEGATE_NAME, holdClose, null, null);
    }
    beans.removeNotificationListener(DELEGATE_NAME, holdClose);

    assertThat(applying).isDone();
    try (var log = new LoneLog(folder)) {
      assertThat(log.numbers()).isEqualTo(upTo(count));
    }
  }

  /** A power cut can take a segment's unsynced entries, and leave the copy that was being made. */
  @Test
  void theCopyOfAnInterruptedOpeningIsNotTakenForASegment() throws IOException {
    Path folder = root.resolve("interrupted");
    try (var log = new LoneLog(folder)) {
      log.add(0, SMALL_ENTRY_BYTES);
    }
    // Its second life begins a segment, with an entry that adds no number.
    try (var log = new LoneLog(folder)) {
      assertThat(log.numbers()).isEqualTo(upTo(1));
    }
    Path open = segments(folder).getLast().path();
    Files.move(open, Path.of(open + ".new"));
    Files.createFile(open);

    for (int number = 1; number <= 2; number++) {
      try (var log = new LoneLog(folder)) {
        log.add(number, SMALL_ENTRY_BYTES);
        assertThat(log.numbers()).isEqualTo(upTo(number + 1));
      }
    }
  }

  @Test
  void damageThatTheSnapshotCoversCostsNothing() throws IOException {
    Path folder = root.resolve("covered");
    LiveCluster.copy(prepared, folder);
    try (var log = new LoneLog(folder)) {
      addAll(log);
    }
    DisksTest.damage(segments(folder).getFirst().path());

    try (var log = new LoneLog(folder)) {
      assertThat(log.numbers()).isEqualTo(upTo(stored + ADDED));
    }
  }

  @Test
  void aDamagedLogIsCutThereAndTheRestIsKeptAsItWas() throws IOException {
    Path folder = root.resolve("damaged");
    LiveCluster.copy(prepared, folder);
    List<SegmentFile> segments = segments(folder);
    SegmentFile damaged = segments.get(segments.size() - 2);
    DisksTest.damage(damaged.path());
    byte[] cut = Files.readAllBytes(damaged.path());
    byte[] later = Files.readAllBytes(segments.getLast().path());

    try (var log = new LoneLog(folder)) {
      BitSet left = log.numbers();
      assertThat(left).isEqualTo(upTo(left.length()));
      assertThat((long) left.length()).isStrictlyBetween(damaged.start(), damaged.end());
    }

    Path aside = folder.resolve("set-aside/1");
    assertThat(aside.resolve(damaged.path().getFileName())).hasBinaryContent(cut);
    assertThat(aside.resolve(segments.getLast().path().getFileName())).hasBinaryContent(later);
  }

  private static Void live(Call call, Fault fault) throws IOException {
    Path folder = root.resolve(call + "-" + fault.nth + "-" + fault.spellMillis);
    LiveCluster.copy(prepared, folder);
    try {
      try (var _ = new FailingFiles(folder, call, fault);
          var log = startAgainUntilItRuns(folder)) {
        addAll(log);
      }
      try (var log = new LoneLog(folder)) {
        assertThat(log.numbers()).isEqualTo(upTo(stored + ADDED));
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(folder.getFileName() + " struck " + fault.struck, e);
    }
    IOUtils.rm(folder);
    return null;
  }

  private static LoneLog startAgainUntilItRuns(Path folder) {
    var started = new ArrayList<LoneLog>();
    LiveCluster.eventually(
        "a start",
        () -> {
          try {
            return started.add(new LoneLog(folder));
          } catch (IOException _) {
            return false;
          }
        });
    return started.getFirst();
  }

  private static void addAll(LoneLog log) {
    assertThat(log.numbers()).isEqualTo(upTo(stored));
    for (int i = 0; i < ADDED; i++) {
      log.add(stored + i, LARGE_ENTRY_BYTES);
    }
  }

  private static List<SegmentFile> segments(Path folder) throws IOException {
    var segments = new ArrayList<SegmentFile>();
    for (Path path : LogFolder.list(folder.resolve("log/" + LogFolder.GROUP + "/current"))) {
      SegmentFile segment = SegmentFile.read(path);
      if (segment != null) {
        segments.add(segment);
      }
    }
    segments.sort((a, b) -> Long.compare(a.start(), b.start()));
    return segments;
  }

  private static Object identityOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  private static BitSet upTo(int end) {
    var numbers = new BitSet();
    numbers.set(0, end);
    return numbers;
  }
}
