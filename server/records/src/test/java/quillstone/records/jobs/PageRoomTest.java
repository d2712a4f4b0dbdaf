package quillstone.records.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PageRoomTest {
  private final PageRoom room = new PageRoom(100);

  @Test
  void onlyTheLastPagePassesTheLimitAndEachIsGivenBack() {
    var held = new AtomicLong();
    var most = new AtomicLong();
    JobProgress.inParallel(
        2_000,
        part -> {
          try (PageRoom.Lease lease = room.enter()) {
            // The others stand for reads that fail.
            if (part % 3 > 0) {
              most.accumulateAndGet(held.addAndGet(60), Math::max);
              lease.hold(60);
              room.enter().close();
              held.addAndGet(-60);
            }
          }
        });

    assertThat(most.get()).isBetween(60L, 120L);
  }
}
