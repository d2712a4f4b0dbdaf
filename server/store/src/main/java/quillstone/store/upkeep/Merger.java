package quillstone.store.upkeep;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk.Space;
import quillstone.store.StoreSettings;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.VersionKey;
import quillstone.store.state.IndexSnapshot;
import quillstone.store.state.IndexState;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.Rewrite;

/**
 * Runs merges, on one thread for any size and one for small ones only. That bounds their heap, and
 * keeps a merge of minutes from letting flushes pile up. A third takes the large merges of
 * tombstones, which need no heap, so that no erasure waits behind one. Thread-safe.
 */
public final class Merger implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** While a follower answers for the small segments, so many flushes about fill it. */
  private static final int COVERED_FAN_IN = 8;

  /** In a load, so many flushes wait only if the thread for large merges is far behind. */
  private static final int BEHIND_FAN_IN = 40;

  /** From so many segments that could be merged, merges no longer rest. */
  private static final int URGENT_BACKLOG = 24;

  /** From so many, each further one delays every flush by a step, and so in the end the puts. */
  private static final int SLOWING_BACKLOG = 70;

  private static final long SLOWING_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_SLOWING_STEPS = 20;

  /** Once the node's segments take this part of their heap, any two that are alike are merged. */
  private static final double CROWDED_FILL = 0.5;

  /** From this part on, flushes are delayed, by all the steps once that heap is full. */
  private static final double SLOWING_FILL = 0.75;

  /** A receiver has mostly asked for its next stream by then. */
  private static final long BETWEEN_EXPORTS_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shard lacks a replica meanwhile, and the thread has the lowest priority anyway. */
  private static final double CUT_URGENCY = 0.75;

  /** Carrying one segment costs half of joining several, so those of this size are not joined. */
  static final int REWRITTEN_ALONE = 1 << 14;

  /** Picks among the segments that no other merge has. */
  private interface Choice {
    List<MaskedSource> among(List<MaskedSource> free, MergeRoom room) throws IOException;
  }

  private final IndexState state;
  private final SegmentFiles files;
  private final Inspector inspector;
  private final Pace pace;
  private final DeadTextClock deadText;
  private final Workers anySize = new Workers("index-merge", 1);
  private final Workers smallOnly = new Workers("index-merge-small", 1);
  private final Workers tombstonesOnly = new Workers("index-merge-tombstones", 1);

  /** They write the {@link MergeParts} of what the first thread has claimed. */
  private final Workers helpers;

  private final RewriteHeap heap;
  private final SegmentHeap segmentHeap;
  private final long restingBytes;
  private final Counter versionsWritten;
  private final Counter erasureBytes;
  private final Set<SegmentFile> claimed = new HashSet<>();
  private final MergeFailures failures = new MergeFailures();

  /** Why merges keep failing, as of the last choice of one. */
  private volatile Optional<String> lastingFailure = Optional.empty();

  /** Replicas have the same writes and searches, and should not all rewrite at once. */
  private final double margin =
      MergePayoff.USUAL_MARGIN * ThreadLocalRandom.current().nextDouble(0.8, 1.25);

  private final SegmentSearches searches = new SegmentSearches();
  private final WriteActivity writes = new WriteActivity(System.nanoTime());
  private final SegmentGlut glut = new SegmentGlut(System.nanoTime());

  // For the disk as it was last measured.
  private volatile MergeLimit limit;
  private MergeLimit smallLimit;

  private volatile List<ShardSet> searchedTogether = List.of();

  /** As of the last choice of a merge. */
  private volatile Copysets copysets = Copysets.UNDIVIDED;

  /** That of the pass of erasure which is under way, and may be waiting for any merge. */
  private volatile DoubleSupplier erasureUrgency = () -> 0;

  private long claimedBytes;
  private final AtomicLong writingBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicInteger exports = new AtomicInteger();
  private volatile long exportedNanos = System.nanoTime() - BETWEEN_EXPORTS_NANOS;

  Merger(
      IndexState state,
      SegmentFiles files,
      Inspector inspector,
      Pace pace,
      StoreSettings settings,
      MeterRegistry meters) {
    this.state = state;
    this.files = files;
    this.inspector = inspector;
    this.pace = pace;
    helpers = new Workers("index-merge-part", settings.applyThreads());
    StoreCommons.Share commons = StoreCommons.current();
    heap = commons == null ? new RewriteHeap() : commons.rewriteHeap();
    segmentHeap = commons == null ? new SegmentHeap() : commons.segmentHeap();
    segmentHeap.add(files);
    restingBytes = settings.restingBytes();
    deadText = new DeadTextClock(settings.deadTextAge());
    limit = MergeLimit.large(settings.mergeBytes());
    smallLimit = MergeLimit.small(settings.mergeBytes());
    versionsWritten = meters.counter("quillstone.index.merged.rows");
    erasureBytes = meters.counter("quillstone.erasure.written.bytes");
    // One merge for each turn, so that an erasure gets the thread.
    anySize.repeat(PAUSE, this::mergeByPolicy);
    smallOnly.repeat(
        PAUSE,
        () -> {
          while (merge(rested(small()), sources -> join(sources, this::urgency, () -> false))) {}
        });
  }

  /** Merges now what a quiet node would merge in time. */
  public CompletableFuture<Void> tidy() {
    return anySize.run(
        () -> {
          do {
            awaitMerges();
          } while (merge(
              byPolicy(MergePolicy.QUIET_FAN_IN),
              sources -> joinLarge(sources, () -> 1, () -> false)));
        });
  }

  /**
   * Rewrites the first of these segments if the index still has it, with those of the rest and the
   * other segments that it is cheap to take along. It may instead only wait for a merge that has
   * it, or be given up for an export. It fails if there is no room.
   */
  CompletableFuture<Void> rewrite(List<SegmentFile> wanted, ErasureHaste haste) {
    return anySize.run(() -> rewriteHere(wanted, haste, limit.heapBytes()));
  }

  /**
   * The same on this thread, for a pass that one thread would not finish in good time. So that two
   * of the largest segments fit, it may have {@linkplain MergeLimit#ERASURE_HEAPS more heap}.
   */
  void rewriteBesideOthers(SegmentFile wanted, ErasureHaste haste)
      throws IOException, InterruptedException {
    rewriteHere(List.of(wanted), haste, MergeLimit.ERASURE_HEAPS * limit.heapBytes());
  }

  private void rewriteHere(List<SegmentFile> wanted, ErasureHaste haste, long heapBytes)
      throws IOException, InterruptedException {
    BooleanSupplier unwanted = () -> haste.canWait() && yieldsToExports() && heap.isAwaited();
    if (!merge(
        (free, room) -> firstToRewrite(wanted, free, room),
        sources ->
            heap.lend(
                RewriteHeap.bytesOf(sources),
                heapBytes,
                anySize::isClosed,
                () -> erasureBytes.increment((double) join(sources, haste::urgency, unwanted))))) {
      awaitMerges(wanted.getFirst()::equals);
    }
  }

  /** Has all merges rest no more than a pass of erasure does. */
  void hurryWith(DoubleSupplier urgency) {
    erasureUrgency = urgency;
  }

  /** See {@link quillstone.model.store.ShardStore#noteCopysets}. */
  public void noteCopysets(List<ShardSet> groups) {
    searchedTogether = List.copyOf(groups);
  }

  /** For a node with so much heap for its merges. */
  public CutLimit cutLimit(long mergeBytes) {
    return new CutLimit(limit, mergeBytes);
  }

  /**
   * Runs an export's cuts on this thread, each with the heap of a merge. Large merges that can wait
   * are given up for them, since one may keep that heap for minutes.
   */
  public void runCuts(
      List<List<MaskedSource>> cuts,
      BooleanSupplier unwanted,
      IOConsumer<List<MaskedSource>> cutter)
      throws IOException {
    exports.incrementAndGet();
    try {
      for (List<MaskedSource> sources : cuts) {
        IOSupplier<?> cut =
            () -> {
              cutter.accept(sources);
              return sources;
            };
        heap.lend(
            RewriteHeap.bytesOfCut(sources),
            limit.heapBytes(),
            unwanted,
            () -> {
              var _ = pace.run(() -> CUT_URGENCY, cut);
            });
      }
    } finally {
      exportedNanos = System.nanoTime();
      exports.decrementAndGet();
    }
  }

  /** Waits while exports come first, for as long as the caller can. */
  void awaitExports(BooleanSupplier canWait) throws InterruptedException {
    while (yieldsToExports() && canWait.getAsBoolean()) {
      Thread.sleep(PAUSE);
    }
  }

  /** Waits for the merges that are under way. */
  void awaitMerges() throws InterruptedException {
    awaitMerges(_ -> true);
  }

  /** The sources of the merges that are under way. */
  synchronized Set<SegmentFile> merging() {
    return Set.copyOf(claimed);
  }

  /** Waits for those that have any such source. */
  synchronized void awaitMerges(Predicate<SegmentFile> source) throws InterruptedException {
    List<SegmentFile> merging = claimed.stream().filter(source).toList();
    while (!Collections.disjoint(claimed, merging)) {
      wait();
    }
  }

  /** About the size of what the merges that are under way will have written. It never blocks. */
  long writingBytes() {
    return writingBytes.get();
  }

  /**
   * The room that merges have taken, and give back once their sources have gone. It never blocks.
   */
  long borrowedBytes() {
    return writtenBytes.get() + files.returningBytes();
  }

  /** Why merges keep failing, if they do. It never blocks. */
  public Optional<String> lastingFailure() {
    return lastingFailure;
  }

  /** The greater of {@link DeadTextClock#haste} and {@link SegmentGlut#haste}. It never blocks. */
  public double haste() {
    int surplus = (int) mergeable().filter(MaskedSource::hasIndex).count() - copysets.sets().size();
    // No haste would help segments that cannot be merged, as for want of room.
    return Math.max(
        deadText.haste(System.nanoTime()), writingBytes() > 0 ? glut.haste(surplus) : 0);
  }

  /** Rests a while if merges are far behind. */
  void yieldToBacklog() {
    double crowding = (heapFill() - SLOWING_FILL) / (1 - SLOWING_FILL);
    double steps = Math.max(backlog() - SLOWING_BACKLOG, crowding * MAX_SLOWING_STEPS);
    LockSupport.parkNanos((long) (Math.clamp(steps, 0, MAX_SLOWING_STEPS) * SLOWING_STEP_NANOS));
  }

  @Override
  public void close() {
    anySize.close();
    smallOnly.close();
    tombstonesOnly.close();
    helpers.close();
    segmentHeap.remove(files);
  }

  private double heapFill() {
    return (double) segmentHeap.bytes() / restingBytes;
  }

  private Choice rested(Choice choice) {
    return (free, room) ->
        choice.among(free.stream().filter(each -> !failures.isResting(each.file())).toList(), room);
  }

  private Choice noted(Choice choice) {
    return (free, room) -> {
      List<MaskedSource> chosen = choice.among(free, room);
      deadText.noteChoice(deathsIn(free), deathsIn(chosen));
      return chosen;
    };
  }

  private Choice byPolicy(int fanIn) {
    return (free, room) -> policy(fanIn, limit).choose(free, room);
  }

  private boolean yieldsToExports() {
    return (exports.get() > 0 || System.nanoTime() - exportedNanos < BETWEEN_EXPORTS_NANOS)
        && backlog() < SLOWING_BACKLOG;
  }

  /** Waste and old text are left to the thread that can take any segment. */
  private Choice small() {
    return (free, room) -> {
      // In a load it steps in only if the other thread is behind, or documents would be merged
      // twice.
      int fanIn = fanIn();
      int least = fanIn == MergePolicy.LOADING_FAN_IN ? BEHIND_FAN_IN : fanIn;
      return policy(least, smallLimit).choosePeers(free, room);
    };
  }

  private MergePolicy policy(int fanIn, MergeLimit most) {
    long now = System.currentTimeMillis();
    var payoff =
        new MergePayoff(
            masked -> (long) (searches.of(masked) * copysets.shareOf(masked)),
            masked -> masked.file().isCrowdedOut(),
            margin);
    return new MergePolicy(fanIn, most, payoff, copysets, deadText.expiredBeforeMillis(), now);
  }

  private List<MaskedSource> firstToRewrite(
      List<SegmentFile> wanted, List<MaskedSource> free, MergeRoom room) throws IOException {
    List<MaskedSource> ready =
        wanted.stream()
            .flatMap(file -> free.stream().filter(masked -> masked.file().equals(file)))
            .toList();
    if (ready.isEmpty() || !ready.getFirst().file().equals(wanted.getFirst())) {
      return List.of();
    }
    MaskedSource first = ready.getFirst();
    Predicate<MaskedSource> sound =
        masked -> masked.equals(first) || !failures.hasFailed(masked.file());
    List<MaskedSource> hosted =
        policy(MergePolicy.QUIET_FAN_IN, limit)
            .chooseAround(first, ready::contains, free.stream().filter(sound).toList(), room);
    if (!hosted.isEmpty() && !failures.hasFailed(first.file())) {
      return hosted;
    }
    List<MaskedSource> alike =
        ready.stream()
            .filter(masked -> masked.hasIndex() == first.hasIndex())
            .filter(sound)
            .filter(masked -> masked.equals(first) || masked.file().size() < REWRITTEN_ALONE)
            .toList();
    List<MaskedSource> fitting = room.lendsTo(limit.firstOf(alike));
    // The estimate has a margin, so an erasure is given up only if it cannot fit.
    long lacking = MergeRoom.keptBytes(first) - room.lendableBytes();
    if (fitting.isEmpty() && lacking > 0) {
      throw new IOException(
          "rewriting %s takes at least %d bytes more than the disk has free"
              .formatted(first.file().name(), lacking));
    }
    return fitting.isEmpty() ? List.of(first) : fitting;
  }

  private void mergeByPolicy() throws IOException {
    int fanIn = fanIn();
    boolean onlyDue = yieldsToExports();
    Choice choice =
        onlyDue ? (free, room) -> policy(fanIn, limit).chooseDue(free, room) : byPolicy(fanIn);
    // One that begins in spite of an export is not given up for it.
    boolean mayYield = !onlyDue && exports.get() == 0;
    BooleanSupplier unwanted = () -> mayYield && yieldsToExports();
    List<MaskedSource> sources = claim(noted(rested(choice)), files.folder().space());
    if (sources.isEmpty()) {
      return;
    }
    if (!sources.getFirst().hasIndex()
        && sources.stream().mapToLong(MaskedSource::keptVersions).sum()
            > MergeLimit.SMALL_DOCUMENTS) {
      tombstonesOnly.start(
          () -> {
            try {
              join(sources, this::urgency, () -> false);
            } finally {
              release(sources);
            }
          });
      return;
    }
    // Nobody waits for a merge in a load, or for one of tombstones.
    boolean awaited = fanIn != MergePolicy.LOADING_FAN_IN && sources.getFirst().hasIndex();
    var claims = new ArrayList<>(List.of(sources));
    try {
      // A load leaves each copyset several large segments, and their merges need not take turns.
      while (awaited && claims.size() < helpers.threads() && isLeftByALoad(claims.getLast())) {
        Choice peers = (free, room) -> policy(fanIn, limit).choosePeers(free, room);
        claims.add(claim(rested(peers), files.folder().space()));
      }
      List<List<MaskedSource>> parts = claims.stream().filter(each -> !each.isEmpty()).toList();
      if (awaited && parts.size() == 1) {
        parts = MergeParts.of(sources, MaskedSource::keptVersions, helpers.threads());
      }
      var others =
          parts.stream()
              .skip(1)
              .map(part -> helpers.run(() -> joinLarge(part, this::urgency, unwanted)));
      var written = CompletableFuture.allOf(others.toArray(CompletableFuture<?>[]::new));
      try {
        joinLarge(parts.getFirst(), this::urgency, unwanted);
      } finally {
        written.join();
      }
    } finally {
      claims.forEach(this::release);
    }
  }

  private synchronized boolean isLeftByALoad(List<MaskedSource> sources) {
    return sources.size() >= MergePolicy.SEARCHED_FAN_IN
        && copysets.shareOf(sources.getLast()) < 1
        && copysets.isLarge(sources);
  }

  /** Says whether there was anything to merge. */
  private boolean merge(Choice choice, IOConsumer<List<MaskedSource>> joiner) throws IOException {
    List<MaskedSource> sources = claim(choice, files.folder().space());
    if (sources.isEmpty()) {
      return false;
    }
    try {
      joiner.accept(sources);
      return true;
    } finally {
      release(sources);
    }
  }

  /**
   * Only the thread for small merges has heap of its own. One that is unwanted ends if another
   * waits for that.
   */
  private void joinLarge(
      List<MaskedSource> sources, DoubleSupplier urgency, BooleanSupplier unwanted)
      throws IOException {
    heap.lend(
        RewriteHeap.bytesOf(sources),
        limit.heapBytes(),
        anySize::isClosed,
        () -> join(sources, urgency, () -> unwanted.getAsBoolean() && heap.isAwaited()));
  }

  /** Returns the bytes that it has written. */
  private long join(List<MaskedSource> sources, DoubleSupplier urgency, BooleanSupplier unwanted)
      throws IOException {
    var written = new AtomicLong();
    LongConsumer onWritten =
        bytes -> {
          written.addAndGet(bytes);
          writtenBytes.addAndGet(bytes);
        };
    try {
      // So that damage is found before the work is done, and is reported.
      verify(sources);
      Rewrite rewrite = pace.run(urgency, unwanted, () -> rewrite(sources, onWritten));
      noteResult(sources, rewrite.files());
      var _ = state.installIfCurrent(rewrite);
      versionsWritten.increment(sources.stream().mapToInt(MaskedSource::keptVersions).sum());
      return rewrite.files().stream().mapToLong(SegmentFile::bytes).sum();
    } catch (CancellationException _) {
      // The policy will choose it again.
      return written.get();
    } catch (IOException | RuntimeException e) {
      noteFailure(sources, e);
      throw e;
    } finally {
      writtenBytes.addAndGet(-written.get());
    }
  }

  private synchronized void noteResult(List<MaskedSource> sources, List<SegmentFile> written) {
    if (sources.size() == 1 && written.size() > 1) {
      searches.passOn(sources.getFirst(), written);
    }
  }

  /** If the disk fails to read some of the sources, the others can do without them. */
  private synchronized void noteFailure(List<MaskedSource> sources, Throwable cause) {
    List<SegmentFile> all = sources.stream().map(MaskedSource::file).toList();
    List<String> unreadable = inspector.unreadable();
    List<SegmentFile> blamed = all.stream().filter(f -> unreadable.contains(f.name())).toList();
    failures.note(blamed.isEmpty() ? all : blamed, cause);
  }

  private void verify(List<MaskedSource> sources) throws IOException {
    for (MaskedSource source : sources) {
      inspector.verify(source.file(), 0, source.file().blockCount());
    }
  }

  private boolean isTakenDown(VersionKey key) {
    try (var snapshot = state.pin()) {
      return snapshot.catalog().held().contains(key.shard())
          && snapshot.catalog().versionOf(key).takenDown();
    }
  }

  private Rewrite rewrite(List<MaskedSource> sources, LongConsumer onWritten) throws IOException {
    try {
      return Rewrite.write(
          sources, partsOf(sources, files.folder().space()), files, this::isTakenDown, onWritten);
    } catch (CorruptSectionException | IOException | UncheckedIOException e) {
      verify(sources);
      throw e;
    }
  }

  private synchronized List<Rewrite.Part> partsOf(List<MaskedSource> sources, Space space) {
    long ofOthers = claimedBytes - MergeRoom.neededBytes(sources);
    return policy(MergePolicy.QUIET_FAN_IN, limit)
        .partsOf(sources, MergeRoom.of(space, ofOthers, state.bufferedBytes()));
  }

  private int backlog() {
    return (int) mergeable().count();
  }

  private Stream<MaskedSource> mergeable() {
    return state.peek().maskedFiles().stream().filter(each -> !limit.isFull(each));
  }

  private double urgency() {
    double own = Math.max(deadText.haste(System.nanoTime()), 2.0 * backlog() / URGENT_BACKLOG - 1);
    return Math.max(own, erasureUrgency.getAsDouble());
  }

  private synchronized List<MaskedSource> claim(Choice choice, Space space) throws IOException {
    var atRest = new Space(space.freeBytes() + borrowedBytes(), space.totalBytes());
    limit = limit.on(atRest).in(files.pool());
    smallLimit = smallLimit.on(atRest).in(files.pool());
    try (IndexSnapshot snapshot = state.pin()) {
      List<MaskedSource> free =
          snapshot.catalog().maskedFiles().stream()
              .filter(masked -> !claimed.contains(masked.file()))
              .toList();
      copysets = Copysets.of(searchedTogether, snapshot.catalog().maskedFiles(), limit);
      List<SegmentFile> all = snapshot.catalog().files();
      failures.forgetAllBut(all);
      lastingFailure = failures.lasting(claimed::contains);
      SegmentSearches.Totals searched = pace.searches();
      searches.update(snapshot.catalog().maskedFiles(), searched);
      glut.observe(System.nanoTime(), searched.all(), state.changeCount());
      deadText.update(
          deathsIn(snapshot.catalog().maskedFiles()),
          System.currentTimeMillis(),
          System.nanoTime());
      List<MaskedSource> chosen =
          choice.among(free, MergeRoom.of(space, claimedBytes, state.bufferedBytes()));
      for (MaskedSource source : chosen) {
        source.file().retain();
        claimed.add(source.file());
      }
      claimedBytes += MergeRoom.neededBytes(chosen);
      writingBytes.addAndGet(MergeRoom.keptBytes(chosen));
      return chosen;
    }
  }

  private static Set<Long> deathsIn(List<MaskedSource> segments) {
    return segments.stream()
        .map(MaskedSource::deadSinceMillis)
        .filter(since -> since != 0)
        .collect(Collectors.toSet());
  }

  private synchronized void release(List<MaskedSource> sources) {
    for (MaskedSource source : sources) {
      claimed.remove(source.file());
      source.file().release();
    }
    claimedBytes -= MergeRoom.neededBytes(sources);
    writingBytes.addAndGet(-MergeRoom.keptBytes(sources));
    notifyAll();
  }

  private synchronized int fanIn() {
    boolean quiet = writes.isQuiet(System.nanoTime(), state.changeCount(), state.fill() >= 1);
    if (heapFill() >= CROWDED_FILL) {
      return MergePolicy.QUIET_FAN_IN;
    }
    if (pace.isSearched() && searches.coversAny()) {
      return COVERED_FAN_IN;
    }
    if (quiet) {
      return MergePolicy.QUIET_FAN_IN;
    }
    return pace.isSearched() ? MergePolicy.SEARCHED_FAN_IN : MergePolicy.LOADING_FAN_IN;
  }
}
