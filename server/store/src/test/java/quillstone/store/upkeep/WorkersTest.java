package quillstone.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import quillstone.testkit.Hang;

/** Replication stops the node for an {@link Error}, and makes any other failed call again. */
class WorkersTest {

  @Test
  void anErrorStaysOne() {
    var error = new OutOfMemoryError();

    assertThatThrownBy(() -> failWith(error)).hasCause(error);
  }

  @Test
  void aThreadWithoutWorkEndsThoughAChoreMayBeNeededLater() throws InterruptedException {
    try (var workers = new Workers("test", 1)) {
      var runs = new CountDownLatch(2);
      Runnable begin = workers.repeatOnceNeeded(Duration.ofMillis(1), runs::countDown);

      assertThat(workers.call(Thread::currentThread).join().join(Hang.LIMIT)).isTrue();
      assertThat(runs.getCount()).isEqualTo(2);

      begin.run();
      assertThat(runs.await(Hang.LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
  }

  private static void failWith(Error error) {
    try (var workers = new Workers("test", 1)) {
      workers
          .run(
              () -> {
                throw error;
              })
          .join();
    }
  }
}
