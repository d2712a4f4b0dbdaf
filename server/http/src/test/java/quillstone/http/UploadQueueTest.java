package quillstone.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.util.concurrent.Ticker;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.http.UploadBudget.Share;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;

class UploadQueueTest {
  private final HeapAccount heap = new HeapAccount(1 << 20);
  private final UploadBudget budget =
      new UploadBudget(
          Lane.BULKS,
          new Allowance(HeapShare.UPLOADS, 100, heap),
          new ServerClock(Ticker.newMockTicker()),
          new SimpleMeterRegistry());
  private final Share running = take(101, 0);

  @Test
  void aBodyThatComesAgainKeepsItsPlace() {
    Share newer = take(60, 0);
    Share again = take(60, 1);

    running.release();

    assertThat(again.mustWait()).isFalse();
    assertThat(newer.mustWait()).isTrue();
    assertThat(newer.takeNews()).isTrue();
  }

  /** Two clients would otherwise keep each other waiting at a node that stores nothing. */
  @Test
  void oneThatLeavesTheQueueIsNoNews() {
    Share leaving = take(60, 0);
    Share staying = take(60, 0);

    leaving.release();
    leaving.release();

    assertThat(staying.takeNews()).isFalse();
  }

  @Test
  void inACrowdedHeapBodiesComeOneAtATimeAndNoneIsRefused() {
    heap.divideAmong(Set.of());
    heap.noteAlive(1 << 20);
    running.release();

    Share first = take(30, 0);
    Share second = take(30, 0);
    Share third = take(30, 0);
    assertThat(first.mustWait()).isFalse();
    assertThat(second.mustWait()).isTrue();

    first.release();
    assertThat(second.mustWait()).isFalse();
    assertThat(third.mustWait()).isTrue();
  }

  @Test
  void butOneThatIsLargerThanItsLaneIsRefusedUntilTheReserveHasRoom() {
    running.release();
    heap.divideAmong(Set.of());
    var searches = new Allowance(HeapShare.SEARCHES, 1, heap);
    searches.take(heap.freeBytes() - 100);
    Share large = take(100, 0);

    assertThatThrownBy(() -> large.growTo(200, true)).hasMessageContaining("no room");
    searches.release(100);
    large.growTo(200, true);
    assertThat(large.mustWait()).isFalse();
  }

  private Share take(long bytes, long waitedNanos) {
    Share share = budget.open(waitedNanos, () -> {});
    share.growTo(bytes, true);
    return share;
  }
}
