package quillstone.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CombiningQueueTest {
  private final CombiningQueue queue = new CombiningQueue(2);
  private final CountDownLatch release = new CountDownLatch(1);
  private int count;

  @Test
  void laterChoresRunInOrderOnTheFirstCallersThreadWhetherOrNotOneFails() throws Exception {
    Thread first = occupy();
    var ranOn = new ArrayList<Thread>();

    var failing =
        queue.run(
            () -> {
              throw new IOException("no room");
            });
    var last = queue.run(() -> ranOn.add(Thread.currentThread()));
    assertThat(last).isNotDone();
    release.countDown();

    last.join();
    assertThat(failing.exceptionNow()).hasMessage("no room");
    assertThat(ranOn).containsExactly(first);
  }

  @Test
  void aCallerWaitsOnceTooManyChoresAreAhead() throws Exception {
    var _ = occupy();
    var _ = queue.run(() -> {});
    var _ = queue.run(() -> {});
    var doneOnReturn = new CompletableFuture<Boolean>();

    Thread late =
        Thread.ofPlatform().start(() -> doneOnReturn.complete(queue.run(() -> {}).isDone()));
    while (late.isAlive() && late.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    release.countDown();

    assertThat(doneOnReturn.join()).isTrue();
  }

  @Test
  void choresOfManyThreadsAllRunAndNeverOverlap() throws InterruptedException {
    Runnable many =
        () -> {
          for (int i = 0; i < 20_000; i++) {
            var _ = queue.run(() -> count++);
          }
        };
    List<Thread> threads =
        IntStream.range(0, 4).mapToObj(_ -> Thread.ofPlatform().start(many)).toList();
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(count).isEqualTo(80_000);
  }

  /** Has another thread run a chore that lasts until the release. */
  private Thread occupy() throws InterruptedException {
    var running = new CountDownLatch(1);
    Runnable hold =
        () -> {
          var _ =
              queue.run(
                  () -> {
                    running.countDown();
                    release.await();
                  });
        };
    Thread thread = Thread.ofPlatform().start(hold);
    running.await();
    return thread;
  }
}
