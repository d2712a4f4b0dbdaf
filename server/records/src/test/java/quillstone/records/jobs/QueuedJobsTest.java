package quillstone.records.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quillstone.model.document.Requester;

/** A job's wait for its page counts against its patience, unless those before it get on. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedJobsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final PageRoom ids = new PageRoom(100, nanos::get);
  private final PageRoom sources = new PageRoom(100, nanos::get);
  private final JobProgress job =
      new JobProgress(
          new JobProgress.Limits(false, Long.MAX_VALUE, -1),
          new JobProgress.Means(
              new JobMandate(Requester.INSIDE, () -> false, () -> 0), List.of(), ids, sources));

  @Test
  void allThatWaitBehindAStuckPageEndWithIt() {
    for (PageRoom room : List.of(ids, sources)) {
      List<Future<Long>> waiting;
      try (var _ = room.enter()) {
        waiting = List.of(patienceAfter(room), patienceAfter(room), patienceAfter(room));
        nanos.addAndGet(Retries.PATIENCE_NANOS);
      }

      for (Future<Long> each : waiting) {
        assertThatThrownBy(each::get).hasMessageContaining("waited too long");
      }
    }
  }

  @Test
  void aShorterWaitForRoomLeavesTheRest() throws Exception {
    Future<Long> left;
    try (PageRoom.Lease stuck = sources.enter()) {
      stuck.hold(100);
      left = patienceAfter(sources);
      nanos.addAndGet(SECONDS.toNanos(5));
    }

    assertThat(left.get()).isBetween(1L, SECONDS.toNanos(15));
  }

  @Test
  void noWaitBehindAPageThatGetsDoneIsTooLong() throws Exception {
    Future<Long> left;
    try (PageRoom.Lease slow = sources.enter()) {
      left = patienceAfter(sources);
      nanos.addAndGet(10 * Retries.PATIENCE_NANOS);
      slow.progressed();
    }

    assertThat(left.get()).isPositive();
  }

  /** Returns once another thread is in the queue. */
  private Future<Long> patienceAfter(PageRoom room) {
    var left =
        new FutureTask<Long>(
            () -> {
              try (var _ = room.enter()) {
                return job.retries().leftNanos();
              }
            });
    Thread thread = Thread.ofPlatform().start(left);
    while (thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return left;
  }
}
