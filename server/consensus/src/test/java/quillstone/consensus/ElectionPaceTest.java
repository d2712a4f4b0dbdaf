package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ElectionPaceTest {
  private final AtomicLong writeNanos = new AtomicLong(SECONDS.toNanos(10));
  private final ElectionPace pace = new ElectionPace(writeNanos::get);

  @Test
  void aControllerThatYieldedOnASlowDiskStandsOnceThatHasRecovered() {
    pace.yieldIn(1);
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<Boolean> turn =
          thread.submit(
              () -> {
                pace.awaitTurn();
                return true;
              });
      LiveCluster.eventually("it asks for a new measure", pace::wantsMeasure);
      assertThat(turn).isNotDone();

      writeNanos.set(MILLISECONDS.toNanos(1));

      assertThat(turn).succeedsWithin(Duration.ofSeconds(20));
      assertThat(pace.wantsMeasure()).isFalse();
    }
  }
}
