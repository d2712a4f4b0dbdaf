package quillstone.index.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quillstone.index.io.Section.BLOCK_BYTES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.index.io.ByteSource.Route;
import quillstone.model.runtime.DiskGate;

/** In each section, every long is its own offset plus one. */
class BlockPoolTest {
  private static final long MB = 1 << 20;
  private static final int BLOCKS_PER_MB = (int) (MB / BLOCK_BYTES);

  private final AtomicLong budget = new AtomicLong(4 * MB);
  private final BlockPool pool = new BlockPool(budget.get(), 0, new AnonymousPages());
  private final PoolKeeper keeper = new PoolKeeper(pool, _ -> budget.get());
  private final OwnedSections sections = new OwnedSections(pool);

  @AfterEach
  void closingGivesAllTheRoomBack() {
    sections.close();
    assertThat(pool.usedBytes()).isZero();
    assertThat(pool.pinnedBytes()).isZero();
  }

  @Test
  void whatFitsIsReadInTheBackgroundAndNeverMissed() throws IOException {
    Section section = sections.shared(fileOf(3));
    section.wantFrom(0);
    var _ = tend();

    IntStream.range(0, 3 * BLOCKS_PER_MB).forEach(block -> read(section, block));

    assertThat(pool.misses()).isZero();
    assertThat(section.isCrowdedOut()).isFalse();
  }

  @Test
  void whatDoesNotFitAtFirstStillComesInHugePages() throws IOException {
    var pages = new HugePages();
    var tight = new BlockPool(6 * MB, 0, pages);
    try (var own = new OwnedSections(tight)) {
      Section section = own.shared(fileOf(8));
      section.wantFrom(0);
      section.preload();

      assertThat(pages.huge).hasSize(3);
      assertThat(pages.small).isEmpty();
    }
  }

  @Test
  void aSectionThatLacksNothingEndsInHugePagesHoweverItsBlocksCame() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      var pages = new HugePages();
      var changing = new BlockPool(MB, 0, pages);
      var itsKeeper = new PoolKeeper(changing, _ -> changing.budgetBytes());
      try (var own = new OwnedSections(changing)) {
        Section section = own.shared(fileOf(8));
        section.wantFrom(0);
        for (int round = 0; round < 4; round++) {
          changing.setBudget(random.nextInt(1, 10) * MB);
          while (itsKeeper.followBudget()) {}
          var _ = random.nextBoolean() && itsKeeper.fill();
          changing.setBudget(16 * MB);
          int missed = random.nextBoolean() ? 8 * BLOCKS_PER_MB + 1 : random.nextInt(BLOCKS_PER_MB);
          try (Lease _ = section.lease()) {
            section.check(0, (long) missed * BLOCK_BYTES);
          }
          var _ = itsKeeper.fill();

          assertThat(pages.huge).as("seed %d, round %d", seed, round).hasSize(4);
        }
      }
    }
  }

  @Test
  void aPoolWithoutALimitAlwaysHasRoom() {
    assertThat(new BlockPool(Long.MAX_VALUE).awaitRoom()).isTrue();
  }

  @Test
  void theBusyBlocksStayWhileOthersPassThrough() throws IOException {
    Section section = sections.shared(fileOf(32));
    long busyMisses = 0;
    for (int block = BLOCKS_PER_MB; block < 32 * BLOCKS_PER_MB; block++) {
      read(section, block);
      long before = pool.misses();
      read(section, block % 16);
      busyMisses += pool.misses() - before;
      assertThat(pool.usedBytes()).isLessThan(5 * MB);
    }

    assertThat(busyMisses).isLessThanOrEqualTo(32);
  }

  @Test
  void aLeaseKeepsWhatItHasCheckedAndAPinKeepsItForGood() throws IOException {
    Section section = sections.shared(fileOf(8));
    section.pin(0, 8);
    budget.set(0);
    try (Lease _ = pool.lease()) {
      section.check(MB, 2 * MB);
      tendOften();
      assertThat(section.getLong(MB)).isEqualTo(MB + 1);
    }
    tendOften();

    assertThat(pool.usedBytes()).isEqualTo(BLOCK_BYTES);
    assertThat(section.getLong(0)).isEqualTo(1);
    assertThatThrownBy(() -> section.getLong(MB)).isInstanceOf(AssertionError.class);
  }

  @Test
  void aPausedLeaseThatKeepsTooMuchIsRecalledAndEndsAtOnce() throws IOException {
    Section section = sections.shared(fileOf(44));
    pool.setBudget(64 * MB);
    try (Lease lease = pool.lease()) {
      section.check(0, section.size());
      lease.pause();
      while (tend()) {}

      assertThat(pool.usedBytes()).isLessThanOrEqualTo(budget.get());
      assertThat(lease.resume()).isFalse();
    }
  }

  @Test
  void aReaderThatWillNotLetGoIsRefusedBeforeMemoryRunsOut() throws IOException {
    Section section = sections.shared(fileOf(80));
    try (Lease lease = pool.lease()) {
      assertThatThrownBy(() -> section.check(0, section.size()))
          .isInstanceOf(BlockUnavailableException.class);

      assertThat(lease.isRecalled()).isTrue();
      assertThat(pool.usedBytes()).isLessThan(50 * MB);
      assertThat(section.getLong(0)).isEqualTo(1);
    }
  }

  @Test
  void aReaderThatIsStuckInAReadKeepsNothingFromOthers() throws Exception {
    Section section = sections.shared(fileOf(80));
    var stuck = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    ByteSource bytes = ByteSource.of(MemorySegment.ofArray(bytesOf(1)));
    var stalling =
        new ByteSource() {
          @Override
          public long size() {
            return bytes.size();
          }

          @Override
          public void read(long offset, int length, Route route, Consumer<MemorySegment> action)
              throws IOException {
            if (offset == 0) {
              stuck.complete(null);
              released.join();
            }
            bytes.read(offset, length, route, action);
          }
        };
    Section slow = sections.shared(SectionFile.read(stalling, 0, bytes.size(), Route.CACHED));
    var reader = CompletableFuture.runAsync(() -> read(slow, 0), Thread.ofPlatform()::start);
    stuck.join();

    try {
      pool.setBudget(96 * MB);
      IntStream.range(0, 80 * BLOCKS_PER_MB).forEach(block -> read(section, block));
      while (tend()) {}
      assertThat(pool.usedBytes()).isLessThanOrEqualTo(budget.get());
    } finally {
      released.complete(null);
    }

    assertThatThrownBy(reader::join).hasCauseInstanceOf(BlockUnavailableException.class);
  }

  @Test
  void theResultOfAMergeTakesTheRoomOfItsRetiredSource() throws IOException {
    Section source = sections.shared(fileOf(3));
    Section result = sections.shared(fileOf(3));
    source.wantFrom(0);
    result.wantFrom(0);
    var _ = tend();
    assertThat(result.isCrowdedOut()).isTrue();

    source.retire();
    tendOften();

    assertThat(result.isCrowdedOut()).isFalse();
    assertThat(pool.usedBytes()).isLessThanOrEqualTo(budget.get());
  }

  @Test
  void anExclusiveSectionIsReadThroughInLittleMemory() throws IOException {
    Section section = sections.exclusive(fileOf(32));
    for (int block = 0; block < 32 * BLOCKS_PER_MB; block++) {
      var _ = section.trim();
      read(section, block);
      assertThat(pool.usedBytes()).isLessThan(5 * MB);
    }
  }

  @Test
  void whatAMergeHoldsLeavesSearchesTheirRoom() throws IOException {
    Section copy = sections.exclusive(fileOf(52));
    copy.check(0, copy.size());

    read(sections.shared(fileOf(1)), 0);

    assertThat(pool.pinnedBytes()).isGreaterThan(52 * MB);
  }

  @Test
  void aSectionThatBelongsToNoBudgetIsNeverRefusedABlock() throws IOException {
    read(Section.of(MemorySegment.ofArray(bytesOf(1))), 3);
  }

  @Test
  void aBlockThatChangesInMemoryIsReadAgain() throws IOException {
    Section section = sections.shared(fileOf(1));
    section.pin(0, section.size());
    section.memoryAt(MB / 2, 1).set(ValueLayout.JAVA_BYTE, MB / 2, (byte) 7);

    section.mend(0, section.file().blockCount());

    assertThat(section.getLong(MB / 2)).isEqualTo(MB / 2 + 1);
  }

  @Test
  void nothingOfADamagedBlockReachesMemory() throws IOException {
    byte[] bytes = bytesOf(1);
    System.arraycopy("rubbish".getBytes(UTF_8), 0, bytes, 3 * BLOCK_BYTES, 7);
    Section section = sections.shared(fileOf(bytes));

    assertThatThrownBy(() -> read(section, 3)).isInstanceOf(CorruptSectionException.class);
    assertThat(pool.usedBytes()).isZero();
    read(section, 5);
  }

  @Test
  void readersOnManyThreadsNeverSeeAnEvictedBlock() throws Exception {
    Section section = sections.shared(fileOf(8));
    budget.set(MB / 2);
    section.wantFrom(0);
    var readers =
        IntStream.range(0, 4)
            .<Callable<Boolean>>mapToObj(
                seed ->
                    () -> {
                      var random = new SplittableRandom(seed);
                      for (int i = 0; i < 5000 || pool.misses() <= 5000; i++) {
                        read(section, random.nextInt(8 * BLOCKS_PER_MB));
                        var _ = seed == 0 && tend();
                      }
                      return true;
                    })
            .toList();

    try (var threads = Executors.newFixedThreadPool(readers.size())) {
      for (var done : threads.invokeAll(readers)) {
        assertThat(done.get()).isTrue();
      }
    }
    assertThat(pool.misses()).isGreaterThan(5000);
  }

  @Test
  void onlyWhatNoSegmentNeedsIsLent() throws IOException {
    SpareMemory spare = pool.spare();
    assertThat(spare.tryTake(2 * MB)).isTrue();
    assertThat(spare.tryTake(2 * MB)).isFalse();
    assertThat(spare.isWantedBack()).isFalse();

    sections.shared(fileOf(3)).wantFrom(0);
    assertThat(spare.isWantedBack()).isTrue();

    spare.giveBack(2 * MB);
    assertThat(spare.isWantedBack()).isFalse();
    assertThat(spare.tryTake(MB)).isFalse();
  }

  @Test
  void blocksMakeWayForWhatIsHeld() throws IOException {
    sections.shared(fileOf(3)).wantFrom(0);
    tendOften();
    try (var _ = pool.hold(3 * MB)) {
      tendOften();
      assertThat(pool.usedBytes()).isBetween(3 * MB, budget.get());
    }
  }

  @Test
  void aLongReaderSharesWhatIsInMemoryAndKeepsWhatItHasChecked() throws IOException {
    Section shared = sections.shared(fileOf(3));
    shared.pin(0, MB / 2);
    long pinned = pool.usedBytes();
    Section view = sections.forLongReader(shared);
    view.pin(0, MB / 2);
    assertThat(pool.usedBytes()).isEqualTo(pinned);

    view.check(MB, 2 * MB);
    budget.set(0);
    tendOften();
    assertThat(view.getLong(MB)).isEqualTo(MB + 1);

    assertThat(view.trim()).isTrue();
    tendOften();
    assertThat(pool.usedBytes()).isEqualTo(pinned);
  }

  /** Between two uses of a popular block, more others pass than the pool has room for. */
  @Test
  void whatIsAskedForMostStaysThoughItIsNotTheLatest() throws IOException {
    Section section = sections.shared(fileOf(64));
    section.wantFrom(0);
    int popular = BLOCKS_PER_MB;
    long popularMisses = 0;
    for (int step = 0; step < 40 * popular; step++) {
      for (int other = 0; other < 5; other++) {
        read(section, popular + (5 * step + other) % (63 * BLOCKS_PER_MB));
      }
      long before = pool.misses();
      read(section, step % popular);
      popularMisses += step < 30 * popular ? 0 : pool.misses() - before;
      var _ = keeper.followBudget();
    }

    assertThat(popularMisses).isZero();
  }

  @Test
  void aSlowReaderKeepsItsOwnBlocksAndNoneThatOthersReadMeanwhile() throws IOException {
    Section section = sections.shared(fileOf(64));
    section.wantFrom(0);
    try (Lease slow = pool.lease()) {
      section.check(0, MB);
      Runnable others =
          () -> IntStream.range(0, 64 * BLOCKS_PER_MB).forEach(block -> read(section, block));
      CompletableFuture.runAsync(others, Thread.ofPlatform()::start).join();

      assertThat(pool.usedBytes()).isLessThan(5 * MB);
      assertThat(slow.isRecalled()).isFalse();
      assertThat(section.getLong(MB / 2)).isEqualTo(MB / 2 + 1);
    }
  }

  @Test
  void aRecallTakesWhatAPausedLeaseKeepsByName() throws IOException {
    Section section = sections.shared(fileOf(48));
    section.wantFrom(0);
    pool.setBudget(64 * MB);
    try (Lease lease = pool.lease()) {
      section.check(0, 44 * MB);
      lease.pause();
      while (tend()) {}

      assertThat(pool.usedBytes()).isLessThanOrEqualTo(budget.get());
      assertThat(lease.resume()).isFalse();
    }
  }

  @Test
  void aBatchMakesOneReadOfEachRangeAndLeavesOutADamagedOne(@TempDir Path folder)
      throws IOException {
    byte[] bytes = bytesOf(2);
    bytes[3 * BLOCK_BYTES]++;
    try (var file = new FileSource(Files.write(folder.resolve("file"), bytes), DiskGate.OPEN)) {
      assumeTrue(file.isDelivered(0), "this file system has no direct reads");
      Section one = sections.shared(SectionFile.read(file, 0, bytes.length, Route.CACHED));
      Section other = sections.shared(one.file());
      var prefetcher = new Prefetcher();
      prefetcher.addFromFile(one, MB - 5 * BLOCK_BYTES, MB + 5 * BLOCK_BYTES);
      prefetcher.addFromFile(other, 2 * MB - 1, other.size());
      prefetcher.addFromFile(other, 3 * BLOCK_BYTES, 3 * BLOCK_BYTES + 1);
      prefetcher.load();

      IntStream.range(-5, 5).forEach(block -> read(one, BLOCKS_PER_MB + block));
      read(other, 2 * BLOCKS_PER_MB - 1);
      assertThat(pool.misses()).isEqualTo(3);
      assertThatThrownBy(() -> read(other, 3)).isInstanceOf(CorruptSectionException.class);
    }
  }

  @Test
  void scratchIsTakenNoFasterThanBlocksGoAndOneAtATimeIfTwoDoNotFit() throws Exception {
    var pages = new CountingPages();
    var tight = new BlockPool(64 * MB, 0, pages);
    try (var own = new OwnedSections(tight)) {
      Section section = own.shared(fileOf(60));
      Thread second = new Thread(() -> new PoolScratch(44 * MB, tight).close());
      try (Lease lease = tight.lease()) {
        section.check(0, section.size());
        lease.pause();
        try (var _ = new PoolScratch(44 * MB, tight)) {
          second.start();
          while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
          }
          assertThat(second.isAlive()).isTrue();
          assertThat(tight.pinnedBytes()).isEqualTo(44 * MB);
        }
      }
      second.join();
    }

    assertThat(pages.mostBytes).isBetween(60 * MB, (44 + 32 + 16) * MB);
    assertThat(tight.usedBytes()).isZero();
  }

  @Test
  void scratchFitsEvenASmallBudget() {
    var small = new BlockPool(26 * MB);
    try (var _ = small.hold(15 * MB)) {
      assertThat(PoolScratch.canTake(8 * MB, small)).isTrue();
      assertThat(PoolScratch.canTake(12 * MB, small)).isFalse();
    }
  }

  /** Knows the most that has been resident at once. */
  private static final class CountingPages implements Pages {
    private final List<MemorySegment> taken = new ArrayList<>();
    private long releasedBytes;
    long mostBytes;

    @Override
    public MemorySegment reserve(long bytes, Arena arena) {
      return new AnonymousPages().reserve(bytes, arena);
    }

    @Override
    public synchronized void take(MemorySegment range) {
      taken.add(range);
      taken.removeIf(each -> !each.scope().isAlive());
      mostBytes =
          Math.max(
              mostBytes, taken.stream().mapToLong(MemorySegment::byteSize).sum() - releasedBytes);
    }

    @Override
    public synchronized void release(MemorySegment range) {
      releasedBytes += range.byteSize();
    }
  }

  /** Follows what Linux makes of each whole stretch of 2 MB, by its address. */
  private static final class HugePages implements Pages {
    private final Set<Long> advised = new HashSet<>();
    final Set<Long> huge = new HashSet<>();
    final Set<Long> small = new HashSet<>();

    @Override
    public MemorySegment reserve(long bytes, Arena arena) {
      return new AnonymousPages().reserve(bytes, arena);
    }

    @Override
    public void take(MemorySegment range) {
      long page = range.address() & -HUGE_BYTES;
      if (!huge.contains(page) && !small.contains(page)) {
        (advised.contains(page) ? huge : small).add(page);
      }
    }

    @Override
    public void release(MemorySegment range) {
      long page = range.address() & -HUGE_BYTES;
      if (huge.remove(page)) {
        small.add(page);
      }
    }

    @Override
    public void preferHuge(MemorySegment range, boolean isHuge) {
      var _ = isHuge ? advised.add(range.address()) : advised.remove(range.address());
    }

    @Override
    public void join(MemorySegment stretch) {
      if (advised.contains(stretch.address()) && small.remove(stretch.address())) {
        huge.add(stretch.address());
      }
    }
  }

  private boolean tend() {
    boolean over = keeper.followBudget();
    return keeper.fill() || over;
  }

  private void tendOften() {
    for (int round = 0; round < 10; round++) {
      var _ = tend();
    }
  }

  private static void read(Section section, int block) {
    long start = (long) block * BLOCK_BYTES;
    try (Lease _ = section.lease()) {
      section.check(start, start + BLOCK_BYTES / 2);
      for (long at = start; at < start + BLOCK_BYTES / 2; at += 1024) {
        assertThat(section.getLong(at)).isEqualTo(at + 1);
      }
    }
  }

  private static SectionFile fileOf(int megabytes) throws IOException {
    return fileOf(bytesOf(megabytes));
  }

  private static SectionFile fileOf(byte[] bytes) throws IOException {
    return SectionFile.read(
        ByteSource.of(MemorySegment.ofArray(bytes)), 0, bytes.length, Route.CACHED);
  }

  private static byte[] bytesOf(int megabytes) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new SectionOutput(bytes);
    while (out.position() < megabytes * MB) {
      out.writeLong(out.position() + 1);
    }
    out.finish(0);
    return bytes.toByteArray();
  }
}
