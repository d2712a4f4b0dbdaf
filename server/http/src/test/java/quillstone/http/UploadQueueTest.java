package quillstone.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.util.concurrent.Ticker;
import org.junit.jupiter.api.Test;
import quillstone.http.UploadBudget.Share;
import quillstone.model.runtime.HeapAccount;

class UploadQueueTest {
  private final HeapAccount heap = new HeapAccount(1000);
  private final UploadBudget budget =
      new UploadBudget(
          Lane.BULKS,
          100,
          heap,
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
    heap.noteAlive(600, 0);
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

  private Share take(long bytes, long waitedNanos) {
    Share share = budget.open(waitedNanos, () -> {});
    share.growTo(bytes, true);
    return share;
  }
}
