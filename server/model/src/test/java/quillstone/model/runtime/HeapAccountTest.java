package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.Role;

class HeapAccountTest {
  private static final long MB = 1 << 20;
  private static final long HEAP = 256 * MB;

  private final HeapAccount account = new HeapAccount(HEAP);
  private final Allowance reads = allowanceOf(HeapShare.READS);
  private final Allowance searches = allowanceOf(HeapShare.SEARCHES);
  private final Allowance uploads = allowanceOf(HeapShare.UPLOADS);
  private final Allowance merges = allowanceOf(HeapShare.MERGES);
  private final Allowance heavyPut = allowanceOf(HeapShare.HEAVY_PUT);
  private long reserve;

  @BeforeEach
  void divide() {
    account.divideAmong(EnumSet.allOf(Role.class));
    reserve = account.freeBytes();
  }

  @Test
  void theLastLargeItemsOfSeveralRowsShareOneReserve() {
    assertThat(searches.tryTake(64 * MB, 0)).isTrue();
    assertThat(reads.tryTake(64 * MB, 0)).isFalse();
    assertThat(account.isCrowded()).isTrue();

    searches.release(64 * MB);
    assertThat(reads.tryTake(64 * MB, 0)).isTrue();
    reads.release(64 * MB);
    assertThat(account.freeBytes()).isEqualTo(reserve);
  }

  @Test
  void smallRequestsLiveOnTheirRowsOwnPart() {
    merges.take(2 * reserve);

    assertThat(reads.tryTake(MB, 0)).isTrue();
    assertThat(reads.tryFit(MB, 0)).isTrue();
    assertThat(reads.tryTake(1, 0)).isFalse();
    assertThat(reads.heldBytes()).isEqualTo(2 * MB);
  }

  @Test
  void evenIfLargeOnesOfThatRowCameFirst() {
    assertThat(reads.tryTake(10 * MB, 0)).isTrue();
    merges.take(2 * reserve);

    assertThat(reads.tryTake(MB, 0)).isTrue();
    assertThat(reads.tryTake(MB, 0)).isTrue();
    assertThat(reads.tryTake(1, 0)).isFalse();
    reads.release(10 * MB);
    assertThat(reads.tryTake(10 * MB, 0)).as("the large one's place is gone").isFalse();
  }

  @Test
  void aLoneItemMayHaveMoreThanTheReserveAndGrow() {
    allowanceOf(HeapShare.REPORTS).take(MB);
    assertThat(searches.tryTake(reserve + 1, 0)).isTrue();
    assertThat(searches.tryTake(MB, reserve + 1)).isTrue();
    assertThat(uploads.tryBorrow(5 * MB, 0)).isFalse();
  }

  @Test
  void whatMappingsAndSegmentsDoNotUseIsLent() {
    account.noteStanding(HeapShare.MAPPINGS, 3 * MB);
    account.noteStanding(HeapShare.SEGMENTS, 0);
    assertThat(account.freeBytes()).isEqualTo(reserve + 86 * MB);

    account.noteStanding(HeapShare.MAPPINGS, 50 * MB);
    assertThat(account.freeBytes()).isEqualTo(reserve + 39 * MB);
  }

  @Test
  void workThatCanBePutOffHasWhatOthersLeaveAndAtLeastItsOwn() {
    assertThat(uploads.roomBytes()).isEqualTo(40 * MB);
    merges.take(reserve - 10 * MB);
    assertThat(uploads.roomBytes()).isEqualTo(14 * MB);
    uploads.take(20 * MB);
    assertThat(uploads.roomBytes()).isEqualTo(14 * MB);
    merges.take(reserve);
    assertThat(uploads.roomBytes()).isEqualTo(4 * MB);
  }

  @Test
  void aMergeWaitsForSearchesAndLetsNoNewOneBorrow() {
    searches.take(reserve - MB);
    var polls = new AtomicInteger();

    merges.await(
        40 * MB,
        0,
        () -> {
          assertThat(reads.tryTake(2 * MB + 1, 0)).isFalse();
          if (polls.incrementAndGet() == 3) {
            searches.release(39 * MB);
          }
          return polls.get() > 10;
        });

    assertThat(polls).hasValue(3);
    assertThat(account.freeBytes()).isZero();
  }

  @Test
  void aHeavyPutWaitsNeitherForTheUploadsThatWaitForItNorForATrifle() {
    uploads.take(reserve);
    allowanceOf(HeapShare.REPORTS).take(MB);
    var polls = new AtomicInteger();

    heavyPut.await(50 * MB, 0, () -> polls.incrementAndGet() > 0);
    heavyPut.await(50 * MB, 50 * MB, () -> polls.incrementAndGet() > 0);

    assertThat(polls).hasValue(0);
  }

  @Test
  void ofTwoThatWaitOneBeginsAndThenTheOther() {
    searches.take(reserve);
    var waiting = IntStream.range(0, 2).mapToObj(_ -> new CompletableFuture<Void>()).toList();
    var merge = awaitElsewhere(merges, waiting.get(0));
    var put = awaitElsewhere(heavyPut, waiting.get(1));
    waiting.forEach(CompletableFuture::join);

    searches.release(reserve);
    var first = (Allowance) CompletableFuture.anyOf(merge, put).join();
    var second = first == merges ? put : merge;

    assertThat(second).isNotDone();
    first.release(reserve);
    assertThat(second.join()).isNotSameAs(first);
  }

  @Test
  void afterAFullCollectionNoMoreIsFreeThanItLeft() {
    account.noteAlive(HEAP / 4 * 3 - 10 * MB);
    assertThat(account.isCrowded()).isTrue();
    assertThat(searches.tryTake(11 * MB, 0)).as("not even a lone item").isFalse();
    assertThat(searches.tryTake(10 * MB, 0)).isTrue();
    searches.release(10 * MB);

    account.noteAlive(HEAP / 8);
    assertThat(account.freeBytes()).isEqualTo(reserve);
  }

  @Test
  void untilThatIsOld() {
    account.noteAlive(HEAP);
    IntStream.range(1, HeapAccount.TICKS_REMEMBERED).forEach(_ -> account.tick());
    assertThat(reads.tryTake(3 * MB, 0)).isFalse();

    account.tick();
    assertThat(reads.tryTake(3 * MB, 0)).isTrue();
  }

  @Test
  void loansAddUpWhenManyThreadsBorrow() {
    IntStream.range(0, 200_000)
        .parallel()
        .forEach(
            i -> {
              if (reads.tryTake(i % 7 * MB, 0)) {
                reads.release(i % 7 * MB);
              }
            });

    assertThat(account.freeBytes()).isEqualTo(reserve);
  }

  private CompletableFuture<Allowance> awaitElsewhere(
      Allowance allowance, CompletableFuture<Void> waits) {
    return CompletableFuture.supplyAsync(
        () -> {
          allowance.await(
              reserve,
              0,
              () -> {
                waits.complete(null);
                return false;
              });
          return allowance;
        },
        Thread::startVirtualThread);
  }

  private Allowance allowanceOf(HeapShare share) {
    return new Allowance(share, account.plan().mostOf(share), account);
  }
}
