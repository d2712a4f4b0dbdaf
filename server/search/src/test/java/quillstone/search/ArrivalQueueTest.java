package quillstone.search;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.search.ScheduledWork.Progress;

/** One thread that can do ten searches in a millisecond, each of which has 200 ms. */
class ArrivalQueueTest {
  private static final int CAPACITY = 10;
  private static final long WAY_BACK_NANOS = MILLISECONDS.toNanos(20);

  private final ArrivalQueue queue = new ArrivalQueue();

  /** When each search arrived whose answer came back in time. */
  private final List<Integer> inTime = new ArrayList<>();

  private int nowMillis;

  @Test
  void underOverloadItCompletesAllThatItCan() {
    run(3_000, 2 * CAPACITY);

    assertThat(inTime).hasSize(3_000 * CAPACITY);
    assertThat(queue.size()).as("waiting").isLessThanOrEqualTo(201 * 2 * CAPACITY);
  }

  @Test
  void everySearchThatComesAfterABurstIsInTime() {
    run(1_000, 3 * CAPACITY);
    run(1_000, CAPACITY / 2);
    run(200, 0);

    assertThat(inTime.stream().filter(arrived -> arrived >= 1_000)).hasSize(1_000 * CAPACITY / 2);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void searchesThatWaitedOutAPauseStillRunIfNoOthersCome() {
    arrive(CAPACITY);
    nowMillis += 170;
    run(1, 0);

    assertThat(inTime).hasSize(CAPACITY);
  }

  private void run(int millis, int arrivalsInEach) {
    for (int end = nowMillis + millis; nowMillis < end; nowMillis++) {
      arrive(arrivalsInEach);
      for (int done = 0; done < CAPACITY && !queue.isEmpty(); ) {
        done += queue.remove().runFor(0) == Progress.ANSWERED ? 1 : 0;
      }
    }
  }

  private void arrive(int count) {
    int arrived = nowMillis;
    for (int i = 0; i < count; i++) {
      queue.add(
          new FakeWork(
              new SearchKind(0, 1, 1, 0),
              () -> remainingNanos(arrived),
              () -> search(arrived),
              () -> {}));
    }
  }

  private Progress search(int arrived) {
    if (remainingNanos(arrived) >= WAY_BACK_NANOS) {
      inTime.add(arrived);
    }
    return remainingNanos(arrived) < 0 ? Progress.DROPPED : Progress.ANSWERED;
  }

  private long remainingNanos(int arrived) {
    return MILLISECONDS.toNanos(arrived + 200 - nowMillis);
  }
}
