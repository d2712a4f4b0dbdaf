package quillstone.store.upkeep;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeadTextClockTest {
  @Test
  void aClockThatIsSetBackDelaysNoRewriteAndHastensNoLaterOne() {
    var clock = new DeadTextClock(Duration.ofHours(20));
    long died = HOURS.toMillis(1000);
    clock.update(Set.of(died), died, 0);
    clock.update(Set.of(died), died + HOURS.toMillis(9), HOURS.toNanos(19));
    assertThat(clock.expiredBeforeMillis()).isLessThan(died);

    clock.update(Set.of(died), died + HOURS.toMillis(11), HOURS.toNanos(21));
    assertThat(clock.expiredBeforeMillis()).isEqualTo(died + 1);
  }
}
